package apply

import (
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestRetryOfFencedCallNamesTheRefusedClient(t *testing.T) {
	operations := []*wire.Operation{{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: "pay", Function: "run"}}}}
	body := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("payment-1"), Operations: operations})))
	buildCopy := func(clientKey string) *plan.Transaction {
		return &plan.Transaction{Opened: &submission.Opened{ClientKey: []byte(clientKey), Submission: &ledger.Submission{}}, Body: body}
	}
	for format, expectedKeys := range map[ledger.Format]map[string]string{
		ledger.Format3: {"approver": "", "clerk": "approver"},
		ledger.Format2: {"approver": "", "clerk": ""},
	} {
		run := buildRunWithVersions(1)
		run.environment.Rules, run.Block = format.GetRules(), &plan.Block{Header: &ledger.Header{}, Scope: plan.Scope{Shard: 1}}
		section := &sectionRun{Section: &plan.Section{Keys: []plan.Key{{IsShared: true}}}, values: []*wire.Value{{}}}
		run.writeFences(section, buildCopy("approver"), buildRefusal(wire.Reason_REASON_CONTRACT_UPGRADED))
		for sender, expected := range expectedKeys {
			result := require.Value(run.answerRepetition(buildCopy(sender), []repeatRecord{{Value: section.values[0]}})).Result
			if result.Reason != wire.Reason_REASON_CONTRACT_UPGRADED || string(result.ClientKey) != expected {
				t.Errorf("format %d: the retry of %s has the result %v, expected the client key %q", format, sender, result, expected)
			}
		}
	}
}
