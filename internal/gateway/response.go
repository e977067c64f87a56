package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/clientjson"
)

const (
	writeChunkBytes   = 64 << 10
	binaryContentType = "application/octet-stream"
)

// deadlineWriter fails once its reader has taken writeTimeout for one chunk.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	controller, writtenCount := http.NewResponseController(w.ResponseWriter), 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return writtenCount, err
		}
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// sendBytes ignores a failed write: the caller has disconnected, or sees a short body.
func sendBytes(writer http.ResponseWriter, status int, contentType string, body []byte) {
	sendHeader(writer, status, contentType, len(body))
	_, _ = deadlineWriter{writer}.Write(body)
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

func sendValue(writer http.ResponseWriter, status int, contentType string, value any) {
	sendBytes(writer, status, contentType, encodeLine(value))
}

func encodeLine(value any) []byte {
	var body bytes.Buffer
	if err := clientjson.WriteLine(&body, value); err != nil {
		// The server recovers and closes the connection, which claims no outcome.
		panic(fmt.Sprintf("%T cannot be encoded as JSON", value))
	}
	return body.Bytes()
}

func (e *exchange) sendJSON(value any) error {
	sendValue(e.writer, http.StatusOK, "application/json", value)
	return nil
}

func sendProblem(writer http.ResponseWriter, failure *problem) {
	switch failure.Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	sendValue(writer, failure.Status, "application/problem+json", failure)
}

func (e *exchange) sendSpecification() error {
	sendBytes(e.writer, http.StatusOK, "application/yaml", specification)
	return nil
}
