package fleet

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
)

func TestPushContinuesWithoutReplacedNodeThatDoesNotAnswer(t *testing.T) {
	server, updates := httptest.NewServer(nil), t.TempDir()
	server.Close()
	var output strings.Builder
	source := monitor.Source{Node: ledger.ClusterID{Company: 1}.Orderer(0), Company: "a", Client: server.Client(), BaseURL: server.URL}
	options := Options{Sources: []monitor.Source{source}, Timeout: time.Second, Output: &output}
	if _, err := Push(t.Context(), options, updates); err == nil {
		t.Error("a directory without an update or a replacement has no error")
	}
	require.NoError(t, os.Mkdir(filepath.Join(updates, "a-s0-executor0"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(updates, "a-s0-executor0", "a-s0-orderer0.replaced"), nil, 0o600))
	if _, err := Push(t.Context(), options, updates); err != nil || !strings.Contains(output.String(), "without a-s0-orderer0") {
		t.Errorf("the push has the error %v and the output %q, expected that it omits the replaced node", err, output.String())
	}
}
