package testrunner

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

var everyTest = regexp.MustCompile("")

func TestExampleContractsPass(t *testing.T) {
	for _, path := range require.Value(FindContracts([]string{"../../../examples/contracts"})) {
		for _, result := range require.Value(RunTests(t.Context(), path, everyTest)) {
			if result.Failure != "" || result.MaxSteps == 0 {
				t.Errorf("got %+v", result)
			}
		}
	}
}

func TestFailuresNameTheirLines(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte(`def run_keys(args): return [write("k")]
def run(ctx, args):
    ctx.put_json("k", args)
    print(ctx.role, ctx.time)
    return refuse("no") if args == "refuse" else 1 // len(args)
`), 0o600))
	require.NoError(t, os.WriteFile("c_test.star", []byte(`def test_wrong_value(t): t.assert_equal(t.call("run", "a").value, 2)
def test_refused(t): t.call("run", "refuse")
def test_failed(t): t.expect_refusal("run", "")
def test_applied(t): t.expect_failure("run", "a")
def test_wrong_message(t): t.assert_contains(t.expect_refusal("run", "refuse"), "yes")
def test_rollback(t):
    t.assert_equal(t.get("k"), None)
    t.call("run", {"b": [1], "a": None}, role = "clerk", time = 5)
    t.assert_contains(t.expect_failure("run", ""), "c.star:5")
    t.assert_equal(t.get("k"), '{"b":[1],"a":null}')
`), 0o600))
	results := require.Value(RunTests(t.Context(), "c.star", everyTest))
	var failures []string
	for _, result := range results {
		failures = append(failures, result.Failure)
	}
	if expected := []string{
		"c_test.star:1:40: got 1, expected 2",
		"c_test.star:2:28: run refused: no",
		"c_test.star:3:37: run failed: c.star:5:52: in run: floored division by zero",
		"c_test.star:4:38: expect_failure: run applied and returned 1",
		`c_test.star:5:45: got "no", expected it to contain "yes"`,
		"",
	}; !slices.Equal(failures, expected) {
		t.Errorf("got failures\n%s", strings.Join(failures, "\n"))
	}
	if output := results[5].Output; !slices.Equal(output, []string{"clerk 5", " 1893456000"}) {
		t.Errorf("got output %q", output)
	}
	if paths := require.Value(FindContracts([]string{".", "c.star", "c_test.star"})); !slices.Equal(paths, []string{"c.star"}) {
		t.Errorf("got contracts %q", paths)
	}
	if _, err := FindContracts([]string{t.TempDir()}); err == nil {
		t.Error("a directory without tests is accepted")
	}
}

func TestDiscoveryFunctionIsChecked(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte(`def run_keys(args): return [write("k"), write_under("lot/")]
def run_discover(records, args): return [write(key) for key, _ in records.scan(args["prefix"], 2)] + [read(key) for key in args["reads"]]
def run(ctx, args): ctx.delete(args["key"])
`), 0o600))
	require.NoError(t, os.WriteFile("c_test.star", []byte(`def test_discovery(t):
    [t.put("lot/" + name, "") for name in ["c", "b", "a"]]
    args = {"prefix": "lot/", "reads": [], "key": "lot/c"}
    t.assert_contains(t.expect_failure("run", args), "run_discover does not return")
    t.assert_contains(t.expect_failure("run", dict(args, reads = ["lot/c"])), "run_discover does not return")
    t.assert_contains(t.expect_failure("run", dict(args, reads = ["other"])), "permits no prefix")
    t.assert_contains(t.expect_failure("run", dict(args, prefix = "l")), "does not permit the prefix")
    t.call("run", dict(args, key = "lot/b"))
    t.call("run", args)
    t.assert_equal([t.get("lot/a"), t.get("lot/b"), t.get("lot/c")], ["", None, None])
`), 0o600))
	if results := require.Value(RunTests(t.Context(), "c.star", everyTest)); len(results) != 1 || results[0].Failure != "" {
		t.Errorf("got %+v", results)
	}
}
