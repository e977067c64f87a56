package promises

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/test/harness"
)

func buildCallRequest(owner *credential, collection, function string) *request {
	return &request{
		Credential: owner, Collection: collection, IdempotencyKey: function,
		Operations: []operation{{Kind: "call", Function: function, Amount: 1, Key: "x", To: []string{"y"}}},
	}
}

func TestCheckerExcusesOnlyProvedUncallableRequest(t *testing.T) {
	for _, test := range []struct {
		name, function, problemCode string
		installedGenerations        []int64
		editCalls                   func(timeout, retry *call)
		isExcused                   bool
	}{
		{name: "no contract", problemCode: codeUnknownContract, isExcused: true},
		{
			name: "function in no generation", function: optionalFunction, problemCode: codeInvalidRequest,
			installedGenerations: []int64{2}, isExcused: true,
		},
		{
			name: "removed function", function: optionalFunction, problemCode: codeInvalidRequest,
			installedGenerations: []int64{1, 2},
		},
		{name: "installed function", problemCode: codeUnknownContract, installedGenerations: []int64{1}},
		{name: "installed function without a code", installedGenerations: []int64{1}},
		{name: "another problem", problemCode: "unavailable"},
		{name: "refusal before the timeout", problemCode: codeUnknownContract, editCalls: func(timeout, _ *call) {
			timeout.End = time.Hour
		}},
		{name: "sent by the gateway", problemCode: codeUnknownContract, editCalls: func(timeout, _ *call) {
			timeout.Reason = client.ReasonNoReply
		}},
		{name: "no call", problemCode: codeUnknownContract, editCalls: func(timeout, _ *call) {
			timeout.Request.Operations = []operation{{Kind: "add", Key: "x"}}
		}},
	} {
		owner := &credential{Name: "a/0", Company: "a"}
		r := buildCallRequest(owner, "a", cmp.Or(test.function, "move"))
		timeout := &call{Request: r, End: 1, result: result{Status: client.StatusUnknown, Reason: reasonNoResponse}}
		retry := &call{Request: r, Start: 2, End: 3, result: result{Status: client.StatusNotSent}, ProblemCode: test.problemCode}
		if test.editCalls != nil {
			test.editCalls(timeout, retry)
		}
		calls := []*call{timeout, retry}
		for index, generation := range test.installedGenerations {
			calls = append(calls, &call{
				Request: buildApproval(owner, "a", generation), Position: uint64(index + 1),
				result: result{Status: client.StatusApplied},
			})
		}
		t.Run(test.name, func(t *testing.T) { requireResolved(t, history{Calls: calls}, test.isExcused) })
	}
}

var singleCompanyLayout = layout{ShardCount: 1, Members: map[string][]string{"a": {"a"}}}

// requireResolved requires that h has no violation or, unless isResolved, exactly one unresolved request.
func requireResolved(t *testing.T, h history, isResolved bool) {
	t.Helper()
	var actual, expected []string
	if !isResolved {
		expected = []string{promiseResolved}
	}
	violations := checkHistory(singleCompanyLayout, h)
	for _, each := range violations {
		actual = append(actual, each.promise)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the violations are %v, expected %q", violations, expected)
	}
}

// This produces the excused histories with a real gateway, and shows that their requests had no effect.
func TestGatewayRefusesUncallableRequestAfterTimeout(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 1}))
	ld := newLoad(singleCompanyLayout)
	owner, profilePath := &credential{Name: "a/0", Company: "a"}, d.GetClientProfilePath("a", 0)
	direct := ld.openSession(t, owner, profilePath)
	gateway := ld.startGateway(t, owner, profilePath)

	// Generation 2 adds the contract, and generation 3 its optional function.
	for index, function := range []string{"move", optionalFunction} {
		timeout := ld.submitRequest(gateway, buildCallRequest(owner, "a", function), 0)
		requireResolved(t, ld.history, false)
		if retry := ld.resolveAttempt(timeout, finalTimeout); retry.Status != client.StatusNotSent {
			t.Fatalf("the retry is %s, expected the status %s", retry, client.StatusNotSent)
		}
		requireResolved(t, ld.history, true)

		ld.submitRequest(direct, buildApproval(owner, "a", int64(2+index)), finalTimeout)
		if retry := ld.resolveAttempt(timeout, finalTimeout); retry.Status != client.StatusApplied {
			t.Fatalf("the retry after the installation is %s, expected the status %s", retry, client.StatusApplied)
		}
		requireResolved(t, ld.history, true)
	}
}
