package testrunner

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestCallsHaveTheSizeLimitsOfACluster(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte(`VALUE = "x" * 262144
def run_keys(counts): return [write(str(index)) for index in range(70)]
def run(ctx, counts):
    for index in range(counts[0]):
        ctx.put(str(index), VALUE)
        ctx.put(str(index), VALUE)
    for index in range(counts[1]):
        ctx.emit("large", VALUE)
`), 0o600))
	require.NoError(t, os.WriteFile("c_test.star", []byte(`def read_records(t, count):
    for index in range(count):
        t.put(str(index), "x" * 262144)
    t.call("run", [0, 0])
def test_writes(t): t.call("run", [8, 0])
def test_excess_writes(t): t.call("run", [9, 0])
def test_events(t): t.call("run", [0, 7])
def test_excess_events(t): t.call("run", [0, 8])
def test_reads(t): read_records(t, 64)
def test_excess_reads(t): read_records(t, 65)
`), 0o600))
	for _, result := range require.Value(RunTests(t.Context(), "c.star", everyTest)) {
		isExcess := strings.Contains(result.Name, "excess")
		if isExcess && !strings.Contains(result.Failure, "result_too_large") || !isExcess && result.Failure != "" {
			t.Errorf("%s has the failure %q", result.Name, result.Failure)
		}
	}
}
