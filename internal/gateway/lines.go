package gateway

import (
	"context"
	"iter"
	"net/http"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

const linesContentType = "application/x-ndjson"

// sendLines answers with every item of a query, one per line. Unlike pages, it
// overlaps the ledger's work with encoding and sending; see journal/gateway.md.
func sendLines[T, J any](e *exchange, subject string, iterate func(context.Context, client.Query, string) iter.Seq2[T, error], convertItem func(T) J) error {
	if !e.request.ProtoAtLeast(1, 1) {
		// Without chunked encoding, closing the connection ends a complete response and a failed one alike.
		return newProblem(codeInvalidRequest, "JSON lines need HTTP/1.1, because HTTP/1.0 cannot mark them as incomplete; "+
			"request pages instead, or configure the proxy (in nginx: proxy_http_version 1.1)")
	}
	query, err := e.parseQuery("at")
	if err != nil {
		return err
	}
	output, err := e.openStream(linesContentType, "")
	if err != nil {
		return err
	}
	hasResponded, isComplete := false, false
	defer func() {
		if err := output.close(); hasResponded && (err != nil || !isComplete) {
			// The missing last chunk tells every HTTP client that the answer is incomplete.
			panic(http.ErrAbortHandler)
		}
	}()
	for item, err := range iterate(output.ctx, query, subject) {
		if err != nil && !hasResponded || e.request.Method == http.MethodHead {
			return err
		}
		if hasResponded = true; err == nil {
			err = clientjson.WriteLine(output, convertItem(item))
		}
		if err != nil {
			return nil
		}
	}
	isComplete = true
	return nil
}
