package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/pagebudget"
)

// exchange is one authenticated request and its response.
type exchange struct {
	*gateway
	*caller
	writer  http.ResponseWriter
	request *http.Request
	// ctx ends when the caller disconnects, at cancelWait, or after the gateway's timeout, which starts after the body.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	startedAt  time.Time
	collection string
	parameters url.Values
	body       []byte
	// streamedBody replaces body for a transfer.
	streamedBody *streamedBody
	// Each of these is nil until the request needs it. heldBytes covers the body and the result.
	account              *pagebudget.Account
	heldBytes, fetchSlot *pagebudget.Holder
	// idempotencyKey is empty until it has been validated.
	idempotencyKey string
}

func (g *gateway) newExchange(from *caller, writer http.ResponseWriter, request *http.Request) *exchange {
	e := &exchange{gateway: g, caller: from, writer: writer, request: request, startedAt: time.Now(), collection: request.PathValue("collection")}
	e.ctx, e.cancel = context.WithCancelCause(request.Context())
	return e
}

// close must precede the handler's return, after which an eviction may not use the response.
func (e *exchange) close() {
	e.fetchSlot.Release()
	e.heldBytes.Release()
	e.cancel(nil)
}

func (e *exchange) runRoute(route *route) error {
	if err := cmp.Or(e.parseParameters(route.parameters), checkHeaders(e.request)); err != nil {
		return err
	}
	if allowsStaleReads, err := e.parseBoolean("allow_stale"); err != nil {
		return err
	} else if allowsStaleReads {
		e.ctx = client.WithStaleReads(e.ctx)
	}
	// Package http reports the length 0 for an omitted body, and for any of HTTP/1.0 without this header.
	if e.request.Method == http.MethodPut && e.request.ContentLength == 0 && e.request.Header.Get("Content-Length") == "" {
		return newProblem(codeInvalidRequest,
			"a PUT needs a Content-Length, or HTTP/1.1 and a chunked body; for an empty body, send Content-Length: 0")
	}
	if route.isTransfer() {
		return e.runTransfer(route)
	}
	if err := e.readBody(route.maxBodyBytes); err != nil {
		return err
	}
	var cancel context.CancelFunc
	e.ctx, cancel = context.WithTimeout(e.ctx, e.timeout)
	defer cancel()
	return e.runHandler(route)
}

func (e *exchange) runHandler(route *route) error {
	// Package http does not extend a deadline that has passed, so none is set during the wait for the ledger.
	_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Time{})
	// The server writes an unsent header and a stream's last chunk after the handler has returned.
	defer renewWriteDeadline(e.writer)
	err := route.handle(e)
	if denial, isDenied := errors.AsType[*problem](context.Cause(e.ctx)); isDenied {
		if failure, isProblem := errors.AsType[*problem](err); isProblem && failure.Code == codeUnknownOutcome.name {
			failure.Detail = "the gateway stopped waiting for the receipt: " + denial.Detail + ". It may have applied; an unchanged repetition finds out without applying it twice"
		}
	}
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(e.ctx), err)
	}
	return err
}

// collectionParameters can hold a collection's name, which may have a plus sign and never has a space.
var collectionParameters = []string{"via", "at", "after", "until", "disclose"}

// emptiableParameters have a meaningful empty value: all keys, and the first page.
var emptiableParameters = []string{"prefix", "cursor"}

// parseParameters rejects an unknown parameter, since ignoring a misspelled one would give a wrong answer.
func (e *exchange) parseParameters(accepted []string) (err error) {
	if e.parameters, err = url.ParseQuery(e.request.URL.RawQuery); err != nil {
		return newProblem(codeInvalidRequest, "the query string is invalid; write %% as %%25 and ; as %%3B")
	}
	for _, name := range slices.Sorted(maps.Keys(e.parameters)) {
		values := e.parameters[name]
		switch {
		case slices.Contains(accepted, name+"..."):
		case !slices.Contains(accepted, name) || strings.HasSuffix(name, "..."):
			return newProblem(codeInvalidRequest, "unknown parameter %.32q, expected one of %q", name, accepted)
		case len(values) > 1:
			return newProblem(codeInvalidRequest, "the parameter %s is repeated", name)
		}
		if slices.Contains(values, "") && !slices.Contains(emptiableParameters, name) {
			return newProblem(codeInvalidRequest, "the parameter %s is empty", name)
		}
		if slices.Contains(collectionParameters, name) {
			for index := range values {
				values[index] = strings.ReplaceAll(values[index], " ", "+")
			}
		}
	}
	return nil
}

// parseBoolean returns false for an omitted parameter.
func (e *exchange) parseBoolean(name string) (bool, error) {
	value := e.parameters.Get(name)
	if value != "" && value != "true" && value != "false" {
		return false, newProblem(codeInvalidRequest, "%s is neither true nor false", name)
	}
	return value == "true", nil
}

func (e *exchange) requireParameter(name string) (string, error) {
	if value := e.parameters.Get(name); value != "" {
		return value, nil
	}
	return "", newProblem(codeInvalidRequest, "the parameter %s is missing", name)
}
