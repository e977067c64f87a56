package compatibility

import (
	"io"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/require"
)

// No running node loads its update within 1 ns, just as one of v0.1.0 does not within any timeout.
func TestStartTimeoutLimitsFormatChange(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	executor := f.listExecutors()[0]
	f.LaunchNodes(executor)
	f.GetCollectionStatuses(executor)
	options := console.UpOptions{Directory: f.Directory, Timeout: time.Nanosecond}
	err := console.StartDeployment(t.Context(), io.Discard, io.Discard, options)
	if err == nil || !strings.Contains(err.Error(), "for the format change") || !strings.Contains(err.Error(), "cordon dev down") {
		t.Fatalf("the error is %v, expected a timeout of the format change that names cordon dev down", err)
	}
	f.KillNodes(executor)
	if !require.Value(f.UpgradeFormat(t.Context())) {
		t.Error("UpgradeFormat did not resume after the timeout")
	}
}
