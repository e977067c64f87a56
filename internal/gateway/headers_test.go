package gateway

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestWriteWithUnsupportedPreconditionIsNotSent(t *testing.T) {
	const sizedBody = "Content-Length: 3\r\n\r\nnew"
	g := openTestGateway(t, time.Minute)
	for index, test := range []struct {
		method, remainder string
		expectedStatus    int
	}{
		{"PUT", "If-None-Match: *\r\n" + sizedBody, 400},
		{"PUT", "If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT\r\n" + sizedBody, 400},
		{"PUT", "Content-Range: bytes 5-7/8\r\n" + sizedBody, 400},
		{"DELETE", "If-Match: \"9\"\r\n\r\n", 400},
		{"PUT", "Content-Length: 0\r\n\r\n", 200},
		{"DELETE", "\r\n", 200},
	} {
		text := fmt.Sprintf("%s /v1/collections/maker/record?key=k HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %d\r\n%s",
			test.method, index, test.remainder)
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		g.buildOwnerHandler().ServeHTTP(recorder, require.Value(http.ReadRequest(bufio.NewReader(strings.NewReader(text)))))
		if recorder.Code != test.expectedStatus {
			t.Errorf("%q got %d %s, expected %d", text, recorder.Code, recorder.Body, test.expectedStatus)
		}
	}
}
