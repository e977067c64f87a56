package gateway

import (
	"cmp"
	"mime"
	"net/http"
	"strconv"
	"strings"
)

var (
	// singleValueHeaders are read with Header.Get, which would drop a second value.
	singleValueHeaders = []string{"Authorization", "Content-Encoding", "Content-Type", "Last-Event-ID"}
	// unsupportedWriteHeaders make a write conditional or partial, so ignoring one would overwrite a record.
	unsupportedWriteHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range"}
)

func isReadRequest(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

func checkHeaders(request *http.Request) error {
	for _, name := range singleValueHeaders {
		if len(request.Header.Values(name)) > 1 {
			return newProblem(codeInvalidRequest, "the header %s is repeated", name)
		}
	}
	for _, name := range unsupportedWriteHeaders {
		if request.Header[name] != nil && !isReadRequest(request) {
			return newProblem(codeInvalidRequest, "the header %s is not supported; "+
				"send whole values, and state conditions as require- operations of a transaction", name)
		}
	}
	return nil
}

// prefersMediaType reports whether the Accept header names mediaType, with a higher quality than JSON has.
// A generated client lists all types with the same quality, and expects JSON.
func (e *exchange) prefersMediaType(mediaType string) bool {
	qualities := map[string]float64{}
	for element := range strings.SplitSeq(strings.Join(e.request.Header.Values("Accept"), ","), ",") {
		if name, parameters, err := mime.ParseMediaType(element); err == nil {
			qualities[name], _ = strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64) // An invalid quality is 0.
		}
	}
	for _, jsonRange := range []string{"application/json", "application/*", "*/*"} {
		if jsonQuality, isListed := qualities[jsonRange]; isListed {
			return qualities[mediaType] > jsonQuality
		}
	}
	return qualities[mediaType] > 0
}
