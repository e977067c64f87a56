package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

// sendRequest takes a method and a target below the collection maker, and pairs of a header's name and value.
func sendRequest(g *gateway, method, target string, headers ...string) *httptest.ResponseRecorder {
	if !strings.HasPrefix(target, "/") {
		target = collectionPath + "/" + target
	}
	request := httptest.NewRequest(method, strings.NewReplacer("{collection}", "maker", "{name}", "stock").Replace(target), nil)
	for pair := range slices.Chunk(append(headers, "Content-Length", "0"), 2) {
		request.Header.Add(pair[0], pair[1])
	}
	recorder := &unblockedRecorder{httptest.NewRecorder()}
	g.buildOwnerHandler().ServeHTTP(recorder, request)
	return recorder.ResponseRecorder
}

func TestEveryRouteRejectsInputThatItWouldIgnore(t *testing.T) {
	g := openTestGateway(t, time.Minute)
	for _, route := range routes {
		expectRejection := func(query, expected string, headers ...string) {
			t.Helper()
			response := sendRequest(g, route.method, route.path+"?"+query, headers...)
			if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), expected) {
				t.Errorf("%s %s?%s with %q got %d %s, expected %q", route.method, route.path, query, headers, response.Code, response.Body, expected)
			}
		}
		expectRejection("misspelled=1", "unknown parameter")
		for _, parameter := range route.parameters {
			name, isList := strings.CutSuffix(parameter, "...")
			expectRejection(strings.ToUpper(name)+"=1", "unknown parameter")
			if !isList {
				expectRejection(name+"=1&"+name+"=2", name+" is repeated")
			}
			if name != "prefix" && name != "cursor" {
				expectRejection(name+"=", name+" is empty")
			}
		}
		for _, name := range []string{"Authorization", "Content-Encoding", "Content-Type", "Last-Event-ID"} {
			expectRejection("", name+" is repeated", name, "", name, "2")
		}
	}
}

func TestEmptyPutRetiresNoContract(t *testing.T) {
	response := sendRequest(openTestGateway(t, time.Minute), http.MethodPut, "contracts/stock/approval")
	if body := response.Body.String(); response.Code != http.StatusBadRequest || !strings.Contains(body, "the source is empty") {
		t.Errorf("got %d %s, expected 400 for the empty source", response.Code, body)
	}
}

func TestAcceptSelectsLinesByQuality(t *testing.T) {
	for accept, expected := range map[string]bool{
		"application/x-ndjson": true, "Application/X-NDJSON; charset=utf-8": true, "application/json;q=0.5, application/x-ndjson": true,
		"application/x-ndjson, */*;q=0.1": true, "": false, "*/*": false, "application/x-ndjson, application/json": false, "application/x-ndjson;q=0": false,
	} {
		e := &exchange{request: &http.Request{Header: http.Header{"Accept": {accept}}}}
		if e.prefersMediaType(linesContentType) != expected {
			t.Errorf("Accept %q selects lines: %t, expected %t", accept, !expected, expected)
		}
	}
}

func TestUnavailableFeedKeepsEventSourceReconnecting(t *testing.T) {
	g := openTestGateway(t, time.Minute)
	g.closeClient()
	response := sendRequest(g, http.MethodGet, "feed", "Accept", eventsContentType, "Last-Event-ID", "7")
	const expectedPrefix = "retry: 1000\nevent: problem\nid: 7\ndata: {\"status\":503"
	if body := response.Body.String(); response.Code != http.StatusOK || !strings.HasPrefix(body, expectedPrefix) || !strings.HasSuffix(body, "}\n\n") {
		t.Errorf("an EventSource got %d %q, expected 200 and a problem event", response.Code, body)
	}
	if response := sendRequest(g, http.MethodGet, "feed"); response.Code != http.StatusServiceUnavailable {
		t.Errorf("another caller got %d, expected 503", response.Code)
	}
	if response := sendRequest(g, http.MethodGet, "feed?after=x", "Accept", eventsContentType); response.Code != http.StatusBadRequest {
		t.Errorf("an invalid request got %d, expected 400", response.Code)
	}
}

// expiringRecorder follows the documentation of SetWriteDeadline: a deadline that has passed cannot be extended.
type expiringRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *expiringRecorder) SetWriteDeadline(deadline time.Time) error {
	if !r.deadline.IsZero() && !r.deadline.After(time.Now()) {
		return os.ErrDeadlineExceeded
	}
	r.deadline = deadline
	return nil
}

func TestStreamHasNoDeadlineBetweenWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := &deadlineWriter{response: &expiringRecorder{ResponseRecorder: httptest.NewRecorder()}}
		for range 2 {
			_, err := writer.Write([]byte("event"))
			require.NoError(t, err)
			require.NoError(t, writer.flushResponse())
			time.Sleep(2 * writeTimeout)
		}
		if writer.interruptWrites(); writer.flushResponse() == nil {
			t.Error("an eviction between writes had no effect")
		}
	})
}
