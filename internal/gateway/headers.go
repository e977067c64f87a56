package gateway

import "net/http"

// unsupportedWriteHeaders make a write conditional or partial, so ignoring one would overwrite a record.
var unsupportedWriteHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range"}

func checkWriteHeaders(request *http.Request) error {
	if request.Method == http.MethodGet {
		return nil
	}
	for _, name := range unsupportedWriteHeaders {
		if request.Header[name] != nil {
			return newProblem(codeInvalidRequest, "the header %s is not supported; "+
				"send whole values, and state conditions as require- operations of a transaction", name)
		}
	}
	return nil
}
