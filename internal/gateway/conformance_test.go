package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/gateway/openapitest"
	"pinegate.example/cordon/internal/importer"
	"pinegate.example/cordon/internal/require"
)

// The tests in test/gateway validate the answers of a real ledger. These cover every answer that the code can build.

// findInSources returns the first group of each match of pattern in the package at directory, so that a new constant needs no new test.
func findInSources(t *testing.T, directory, pattern string) (values []string) {
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*.go"))) {
		if !strings.HasSuffix(path, "_test.go") {
			for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(require.Value(os.ReadFile(path)), -1) {
				values = append(values, string(match[1]))
			}
		}
	}
	if len(values) == 0 {
		t.Fatalf("nothing in %s matches %s", directory, pattern)
	}
	return values
}

func listConstants(t *testing.T, typeName string) []string {
	return findInSources(t, "../../client", `\s`+typeName+` += "(\w+)"`)
}

func TestSpecificationListsEveryCodeAndStatus(t *testing.T) {
	v := openapitest.NewValidator(t, bytes.NewReader(specification))
	for property, values := range map[string][]string{
		"Problem/properties/code":   findInSources(t, ".", `problemCode\{"(\w+)"`),
		"Outcome/properties/status": listConstants(t, "Status"),
		"Message/properties/status": listConstants(t, "MessageStatus"),
	} {
		for _, value := range values {
			v.ValidateJSON(t, "/components/schemas/"+property, encodeLine(value))
		}
	}
}

// fillValue gives every exported field below value a nonzero value, so that no property is omitted.
func fillValue(value reflect.Value) {
	samples := []any{
		time.Unix(1, 0), json.RawMessage(`{}`), client.StatusApplied, client.MessageAccepted, client.ID{Collection: "all"},
	}
	if index := slices.IndexFunc(samples, func(sample any) bool { return reflect.TypeOf(sample) == value.Type() }); index >= 0 {
		value.Set(reflect.ValueOf(samples[index]))
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
	case reflect.Struct:
		for index := range value.NumField() {
			if value.Field(index).CanSet() {
				fillValue(value.Field(index))
			}
		}
	case reflect.String:
		value.SetString("text")
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Interface:
	default:
		if value.Type() == reflect.TypeFor[byte]() {
			value.SetUint('1') // Such bytes may be JSON text.
		} else {
			value.Set(reflect.ValueOf(1).Convert(value.Type()))
		}
	}
}

func buildFilled[T any](edits ...func(*T)) (value T) {
	fillValue(reflect.ValueOf(&value).Elem())
	for _, edit := range edits {
		edit(&value)
	}
	return value
}

func TestSpecificationHasEveryPropertyOfEveryDocument(t *testing.T) {
	v := openapitest.NewValidator(t, bytes.NewReader(specification))
	for schema, document := range map[string]any{
		"Problem":      buildFilled(func(p *problem) { p.Code = codeRefused.name }),
		"Evaluation":   buildFilled(func(e *clientjson.Evaluation) { e.Status, e.HasReceipt = "would_apply", false }),
		"File":         buildFilled[attachment.Info](),
		"Load":         buildFilled[importer.LoadReport](),
		"Snapshot":     buildFilled[clientjson.Snapshot](),
		"RecordPage":   buildFilled[pageResponse[clientjson.Record]](),
		"VersionPage":  buildFilled[pageResponse[clientjson.Version]](),
		"ChangePage":   buildFilled[pageResponse[clientjson.Change]](),
		"FeedPosition": buildFilled[feedPosition](),
		"Contract":     buildFilled[clientjson.ContractWithSource](),
		"Approval":     buildFilled[clientjson.Approval](),
	} {
		t.Run(schema, func(t *testing.T) { v.ValidateJSON(t, "/components/schemas/"+schema, encodeLine(document)) })
	}
}

// listLedgerErrors returns each cause and each reason with which the SDK can end a request, also after a timeout.
func listLedgerErrors(t *testing.T) (causes []error, reasons []client.Reason) {
	causes = []error{nil, context.DeadlineExceeded, client.ErrUnreachable, errors.New("unexpected")}
	for _, entry := range causeCodes {
		causes = append(causes, entry.cause)
	}
	for _, reason := range listConstants(t, "Reason") {
		reasons = append(reasons, client.Reason(reason))
	}
	return causes, reasons
}

func TestEveryFailureOfEveryRouteConforms(t *testing.T) {
	v, g := openapitest.NewValidator(t, bytes.NewReader(specification)), newGateway(t.Context(), time.Minute)
	causes, reasons := listLedgerErrors(t)
	explain := func(result client.Result) error {
		outcome := &transactionOutcome{Outcome: clientjson.ConvertResult(result, "key")}
		if result.Receipt != nil {
			outcome.ID = "all:1[]" // Only the SDK can build an ID.
		}
		return explainOutcome(result, outcome, "repeat it")
	}
	// Equal failures are sent once.
	readFailures, writeFailures := map[string]error{}, map[string]error{}
	add := func(failures map[string]error, err error) {
		converted, status := convertError(err), client.Status("")
		if converted.Outcome != nil {
			status = converted.Outcome.Status
		}
		failures[fmt.Sprint(converted.Code, status)] = err
	}
	for _, reason := range reasons {
		add(writeFailures, explain(client.Result{Receipt: &client.Receipt{Status: client.StatusRefused, Reason: reason}}))
		for _, cause := range causes {
			query := &client.QueryError{Reason: reason, Cause: cause}
			add(readFailures, query)
			add(writeFailures, explain(client.Result{Err: &client.NotSentError{Cause: query}}))
			add(writeFailures, explain(client.Result{Err: &client.UnknownError{Reason: reason, Cause: cause}}))
		}
	}
	maps.Copy(writeFailures, readFailures)
	for _, served := range routes {
		target := strings.NewReplacer("{collection}", "maker", "{name}", "stock").Replace(served.path)
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), callerKey{}, newTestCaller(t)), served.method, target, nil)
		request.Header.Set("Content-Length", "0")
		request.Pattern = served.path
		failures := writeFailures
		if g.newExchange(nil, nil, request).changesNothing() {
			failures = readFailures
		}
		for _, failure := range failures {
			recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
			served.handle = func(*exchange) error { return failure }
			g.dispatchMethod([]route{served}, recorder, request)
			v.ValidateResponse(t, &http.Response{Request: request, StatusCode: recorder.Code, Header: recorder.Header()}, recorder.Body.Bytes())
		}
	}
}

// Package http answers oversized headers itself, and the probes and the metrics are no routes.
func TestAnswersOutsideTheRoutesConform(t *testing.T) {
	v, g := openapitest.NewValidator(t, bytes.NewReader(specification)), openTestGateway(t, time.Minute)
	requireConformance := func(handler http.Handler, method, path string, paddingBytes, expectedStatus int) {
		t.Helper()
		caller := startLimitedServer(t, 1, handler)()
		request := require.Value(http.NewRequest(method, "http://localhost"+path, nil))
		request.Header.Set("Padding", strings.Repeat("x", paddingBytes))
		require.NoError(t, request.Write(caller))
		response, err := http.ReadResponse(caller.input, request)
		require.NoError(t, err)
		defer response.Body.Close()
		if v.ValidateResponse(t, response, require.Value(io.ReadAll(response.Body))); response.StatusCode != expectedStatus {
			t.Errorf("%s %s has the status %d, expected %d", method, path, response.StatusCode, expectedStatus)
		}
	}
	requireConformance(g, http.MethodGet, "/healthz", 0, http.StatusOK)
	requireConformance(g, http.MethodGet, "/readyz", 0, http.StatusServiceUnavailable) // The test's cluster answers no query.
	requireConformance(g.buildOwnerHandler(), http.MethodGet, "/metrics", 0, http.StatusOK)
	requireConformance(g, http.MethodGet, "/metrics", 0, http.StatusUnauthorized)
	requireConformance(g.buildOwnerHandler(), http.MethodPatch, "/v1/collections", 0, http.StatusMethodNotAllowed)
	for path := range v.FindNode("/paths") {
		for method := range v.FindNode("/paths/" + strings.ReplaceAll(path, "/", "~1")) {
			requireConformance(g, strings.ToUpper(method), strings.NewReplacer("{", "", "}", "").Replace(path), 2*maxHeaderBytes, http.StatusRequestHeaderFieldsTooLarge)
		}
	}
}
