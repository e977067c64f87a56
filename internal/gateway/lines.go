package gateway

import (
	"bufio"
	"bytes"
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
	lines, hasResponded, isComplete := &lineWriter{stream: output}, false, false
	defer func() {
		if err := output.close(); hasResponded && (err != nil || !isComplete) {
			_ = output.writer.flushResponse() // The server's buffer may start at any byte, so it must not be dropped.
			// The missing last chunk tells every HTTP client that the answer is incomplete.
			panic(http.ErrAbortHandler)
		}
	}()
	for item, err := range iterate(output.ctx, query, subject) {
		if err != nil && !hasResponded || e.request.Method == http.MethodHead {
			return err
		}
		if hasResponded = true; err == nil {
			err = clientjson.WriteLine(lines, convertItem(item))
		}
		if err != nil {
			return nil
		}
	}
	isComplete = !lines.isLineOpen || lines.writeItem(func(output *bufio.Writer) { _, _ = output.WriteString(lineEnd) }) == nil
	return nil
}

// lineEnd ends every item, since each is a JSON object.
const lineEnd = "}\n"

// lineWriter sends the end of a line only with the next line, so that a stream which breaks off ends with invalid JSON.
// A proxy cannot show the missing last chunk to a client that speaks HTTP/1.0.
type lineWriter struct {
	*stream
	isLineOpen bool
}

// Write takes one whole line.
func (w *lineWriter) Write(line []byte) (int, error) {
	length := len(line)
	return length, w.writeItem(func(output *bufio.Writer) {
		if w.isLineOpen {
			_, _ = output.WriteString(lineEnd)
		}
		line, w.isLineOpen = bytes.CutSuffix(line, []byte(lineEnd))
		_, _ = output.Write(line)
	})
}
