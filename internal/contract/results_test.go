package contract

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// describeFailure returns the message of the approval or of the call of a contract whose entry point has body.
func describeFailure(t *testing.T, body string, format ledger.Format) string {
	c := newTestChain()
	c.env.Rules = format.GetRules()
	result := c.install("c", "def run_keys(args): return []\ndef run(ctx, args):\n  "+body+"\n")
	if result.Verdict == wire.Verdict_VERDICT_APPLIED {
		call := &wire.Call{Contract: "c", Version: 1, Function: "run", Arguments: []byte("0")}
		result, _ = parseOperations(t, operations{{Kind: &wire.Operation_Call{Call: call}}}).Execute(&c.env, nil)
	}
	return result.Message
}

func TestResultsHaveLibraryTextOnlyInFormat1(t *testing.T) {
	const generic = "invalid operand, index or call; cordon contract test shows the cause"
	for _, c := range []struct{ body, location, expected, expectedInFormat1 string }{
		{"return [1][1]", "c.star:3:13: in run: ", generic, "list index 1 out of range [-1:0]"},
		{"a, b = [1]", "c.star:3:8: in run: ", generic, "too few values to unpack (got 1, want 2)"},
		{"sorted([1], key = run)", "c.star:2:1: in run: ", generic, "function run missing 1 argument (args)"},
		{"return 1 << -1", "c.star:3:12: in run: ", generic, "negative shift count: -1"},
		{"return 1 % args", "c.star:3:12: in run: ", "modulo by zero", "integer modulo by zero"},
		{"return (", "c.star:4:1: ", "invalid syntax", "got outdent, want primary expression"},
		{"break", "c.star:3:3: ", "invalid use of a name or a statement", "break not in a loop"},
		{"return {}['k']", "c.star:3:12: in run: ", `key "k" not in dict`, `key "k" not in dict`},
		{"fail('cause')", "c.star:3:7: in run: ", "fail: cause", "fail: cause"},
	} {
		for format, expected := range map[ledger.Format]string{ledger.Format2: c.expected, ledger.Format1: c.expectedInFormat1} {
			if actual := describeFailure(t, c.body, format); actual != c.location+expected {
				t.Errorf("%s with format %d: got %q, expected %q", c.body, format, actual, c.location+expected)
			}
		}
	}
}

func TestInterpreterErrorRecommendsADryRunFromFormat5(t *testing.T) {
	requirePrefix(t, describeFailure(t, "return [1][1]", ledger.Format4), "c.star:3:13: in run: invalid operand, index or call; cordon contract test shows")
	requirePrefix(t, describeFailure(t, "return [1][1]", ledger.Format5), "c.star:3:13: in run: invalid operand, index or call; cordon contract call --dry-run shows")
}

func TestDecimalsAreRoundedOnlyInFormat1(t *testing.T) {
	const inexact = "json.decode('12345678901234567.89')"
	requirePrefix(t, describeFailure(t, inexact, ledger.Format2), "c.star:3:14: in run: json.decode: a float cannot hold")
	if message := describeFailure(t, inexact, ledger.Format1) + describeFailure(t, "json.decode('0.10')", ledger.Format2); message != "" {
		t.Errorf("got the failure %q, expected none", message)
	}
	c := newTestChain()
	c.env.Rules = ledger.Format1.GetRules()
	c.install("c", "x = "+inexact)
	if loaded, err := newTestChain().env.Registry.Reload(c.loadRecord); err != nil || len(loaded.installed) != 1 {
		t.Errorf("a contract of format 1 whose top level rounds does not load: %v", err)
	}
}

func TestSourceWithNULIsRefused(t *testing.T) {
	requirePrefix(t, newTestChain().install("c", "x = 1\n\x00y = 2").Message, "c.star:2: the source has a NUL character")
}

func TestUnpairedSurrogateIsReplacedOnlyInFormat1(t *testing.T) {
	const unpaired, paired = `json.decode(r'"\ud800"')`, `json.decode(r'"\ud83d\ude00"')`
	requirePrefix(t, describeFailure(t, unpaired, ledger.Format2), "c.star:3:14: in run: json.decode: a JSON string has")
	if message := describeFailure(t, unpaired, ledger.Format1) + describeFailure(t, paired, ledger.Format2); message != "" {
		t.Errorf("got the failure %q, expected none", message)
	}
}
