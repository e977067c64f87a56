package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

// An empty body would empty the record.
func TestPutWithoutBodyLengthSendsNothing(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	c := startCaller(t, cluster.WriteProfile(), filepath.Join(t.TempDir(), "token"))
	for _, path := range []string{"record?key=k", "contracts/stock/approval"} {
		for _, framing := range []string{"HTTP/1.1", "HTTP/1.0", "HTTP/1.0\r\nTransfer-Encoding: chunked"} {
			connection := require.Value(new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(c.URL, "http://")))
			require.Value(fmt.Fprintf(connection, "PUT /v1/collections/maker/%s %s\r\nHost: localhost\r\n"+
				"Authorization: Bearer %s\r\nIdempotency-Key: k\r\n\r\n", path, framing, c.Token))
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.NoError(t, connection.Close())
			if count := cluster.SubmissionCount.Load(); response.StatusCode != http.StatusBadRequest || count > 0 {
				t.Errorf("%s with %q: got the status %d and %d submissions", path, framing, response.StatusCode, count)
			}
		}
	}
	c.expect(t, http.StatusOK, "applied", "PUT maker/record?key=k", "")
}
