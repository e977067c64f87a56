package testrunner

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestCallsEndAsOnALedger(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte(`VALUE = "x" * 262144
def declare_keys(length): return [write(str(1000 + index) + "x" * (length - 4)) for index in range(2048)]
def declare(ctx, length): pass
def copy_keys(args): return [read("source", "all"), write("copy")]
def copy(ctx, args): ctx.put("copy", ctx.get("source", "all") or "absent")
def receive_keys(message): return [write(str(index)) for index in range(9)] + ([read("key", "a")] if message["data"] == "read" else [])
def receive(ctx, message):
    if message["data"] == "refuse":
        refuse("no")
    for index in range(9):
        ctx.put(str(index), VALUE)
on_message(receive)
`), 0o600))
	require.NoError(t, os.WriteFile("c_test.star", []byte(`def test_key_bytes(t): t.call("declare", 256)
def test_excess_key_bytes(t): t.call("declare", 257)
def test_rejection(t): t.expect_rejection("channel", "refuse")
def test_excess_writes(t): t.expect_rejection("channel", "write")
def test_impossible_read(t): t.expect_rejection("channel", "read", collection = "a+b")
def test_own_name(t):
    t.put("source", "first", collection = "all")
    t.call("copy", collection = "all")
    t.assert_equal([t.get("copy"), t.get("copy", collection = "all")], ["first", "first"])
    t.put("source", "second")
    t.call("copy", collection = "all")
    t.call("copy", collection = "other")
    t.assert_equal([t.get("copy"), t.get("copy", collection = "all")], ["second", "second"])
def test_strings(t):
    t.put_json("text", "é<\x7f\n")
    t.assert_equal(t.get("text"), '"é<\x7f\\u000a"')
def test_alternating_names(t):
    t.put("source", "first")
    t.call("copy", collection = "all")
    t.call("copy")
    t.put("source", "second")
    t.call("copy", collection = "all")
    t.assert_equal(t.get("copy"), "second")
`), 0o600))
	expectedFailures := map[string]string{"test_excess_key_bytes": "exceeds 524288", "test_excess_writes": "stays open", "test_impossible_read": "stays open"}
	for _, result := range require.Value(RunTests(t.Context(), "c.star", everyTest)) {
		if expected := expectedFailures[result.Name]; !strings.Contains(result.Failure, expected) || expected == "" && result.Failure != "" {
			t.Errorf("%s has the failure %q, expected %q", result.Name, result.Failure, expected)
		}
	}
}
