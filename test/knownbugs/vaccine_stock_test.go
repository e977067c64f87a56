package knownbugs

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"pinegate.example/cordon/examples/vaccine/contracts"
	"pinegate.example/cordon/internal/contract/testrunner"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runScenario runs the Starlark function body against the contract name, with the functions of that contract's
// test file, and returns the printed lines.
func runScenario(t *testing.T, name, body string) []string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	testsPath := harness.GetRepositoryPath(t, "examples/vaccine/contracts/"+name+"_test.star")
	tests := append(require.Value(os.ReadFile(testsPath)), "\ndef test_scenario(t):"+body...)
	require.NoError(t, os.WriteFile(path+".star", require.Value(contracts.ReadSource(name)), 0o600))
	require.NoError(t, os.WriteFile(path+"_test.star", tests, 0o600))
	results := require.Value(testrunner.RunTests(t.Context(), path+".star", regexp.MustCompile("scenario$")))
	if len(results) != 1 || results[0].Failure != "" {
		t.Fatalf("the results are %+v, expected one without a failure", results)
	}
	return results[0].Output
}

func TestKnownBugForgedDispatchDigestDoublesStock(t *testing.T) {
	// ship_case computes the digest itself. ship cannot read the sender's private collection, and so writes this record.
	shipment := runScenario(t, "shipping", `
    ship_case(t)
    print(t.get("shipment/C1"))
`)[0]
	statuses := runScenario(t, "inventory", `
    pack_case(t)
    t.call("cancel_case", OUTGOING, company = "maker")
    t.assert_contains(t.expect_refusal("dispatch_case", OUTGOING, company = "maker"), "cancelled")
    t.put("shipment/C1", '`+shipment+`', collection = "maker+distributor-a")
    print(t.get_json("pack/P1")["status"])
    print(t.get_json("shipment/C1", collection = "maker+distributor-a")["status"])
`)
	var violation error
	if slices.Equal(statuses, []string{"in_stock", "in_transit"}) {
		violation = errors.New("pack P1 is both in the sender's stock and in transit")
	}
	require.ExpectFailure(t, violation, "pack P1 is both in the sender's stock and in transit")
}
