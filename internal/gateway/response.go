package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/clientjson"
)

const (
	writeChunkBytes   = 64 << 10
	binaryContentType = "application/octet-stream"
)

// sendBytes ignores a failed write: the caller has disconnected, or sees a short body.
func sendBytes(writer http.ResponseWriter, status int, contentType string, body []byte) {
	sendHeader(writer, status, contentType, len(body))
	_, _ = (&deadlineWriter{response: writer}).Write(body)
	renewWriteDeadline(writer) // The server flushes after the handler has returned.
}

// renewWriteDeadline follows a wait for the ledger, during which the response has no deadline.
func renewWriteDeadline(writer http.ResponseWriter) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// setContentType states the charset of every text, because common clients otherwise assume Latin-1 or guess.
func setContentType(writer http.ResponseWriter, mediaType string) {
	if mediaType != binaryContentType {
		mediaType += "; charset=utf-8"
	}
	writer.Header().Set("Content-Type", mediaType)
}

func sendHeader(writer http.ResponseWriter, status int, contentType string, contentLength int) {
	renewWriteDeadline(writer)
	setContentType(writer, contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(contentLength))
	writer.WriteHeader(status)
}

func encodeLine(value any) []byte {
	var body bytes.Buffer
	if err := clientjson.WriteLine(&body, value); err != nil {
		// The server recovers and closes the connection, which claims no outcome.
		panic(fmt.Sprintf("%T cannot be encoded as JSON", value))
	}
	return body.Bytes()
}

// sendResult is sendBytes with status 200 and chargeResult.
func (e *exchange) sendResult(contentType string, body []byte) error {
	writer, err := e.chargeResult(len(body))
	if err == nil {
		sendHeader(e.writer, http.StatusOK, contentType, len(body))
		_, _ = writer.Write(body)
	}
	return err
}

func (e *exchange) sendJSON(value any) error {
	return e.sendResult("application/json", encodeLine(value))
}

func (g *gateway) sendProblem(writer http.ResponseWriter, failure *problem) {
	switch g.metrics.countProblem(failure).Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	sendBytes(writer, failure.Status, "application/problem+json", encodeLine(failure))
}

func (e *exchange) sendSpecification() error {
	sendBytes(e.writer, http.StatusOK, "application/yaml", specification)
	return nil
}
