package monitor

import (
	"os/exec"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestAlertRules(t *testing.T) {
	executable, err := exec.LookPath("promtool")
	if err != nil {
		require.SkipUnlessCI(t, "promtool, which is part of Prometheus, is not on the PATH")
	}
	output, err := exec.CommandContext(t.Context(), executable, "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
