package apply

import (
	"crypto/sha256"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// buildRunWithVersions returns a run whose manifest lists these versions of the contract pay. Version N has position 2N-1.
func buildRunWithVersions(numbers ...uint64) *Run {
	sourceDigest, entry := sha256.Sum256(nil), &wire.ContractEntry{Name: "pay"}
	for _, number := range numbers {
		entry.Versions = append(entry.Versions, &wire.ContractVersion{Number: number, Position: 2*number - 1, SourceDigest: sourceDigest[:]})
	}
	manifest := wire.Encode(&wire.ContractManifest{Contracts: []*wire.ContractEntry{entry}})
	registry := require.Value(contract.NewRegistry(nil, nil).Reload(func(key []byte) ([]byte, bool, error) {
		return map[string][]byte{"c": manifest}[string(key)], true, nil
	}))
	return &Run{environment: contract.Environment{Rules: ledger.CurrentFormat.GetRules(), Registry: registry}}
}

func buildPayCall(version uint64, key string) *contract.Transaction {
	call := &wire.Call{Contract: "pay", Version: version, Function: "run", Keys: [][]byte{[]byte(key)}, Written: []bool{true}}
	operations := []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}
	return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("payment-1"), Operations: operations})))
}

func buildFormat1Outcome(applied *contract.Transaction, position uint64) repeatRecord {
	outcome := wire.Encode(&wire.Outcome{TransactionDigest: applied.Digest[:], Result: &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}})
	return repeatRecord{Value: &wire.Value{Exists: true, Data: outcome, Position: position}, isFormat1: true}
}

// An outcome of format 1 has the digest of one encoding, so a call with other keys or versions may be the applied one.
func TestMismatchWithOutcomeOfFormat1IsNoRefusal(t *testing.T) {
	applied := buildPayCall(1, "first")
	first, second := buildFormat1Outcome(applied, 2), buildFormat1Outcome(buildPayCall(2, "second"), 4)
	for name, test := range map[string]struct {
		run    *Run
		stored []repeatRecord
	}{
		"other declared keys":         {buildRunWithVersions(1), []repeatRecord{first}},
		"outcomes under two versions": {buildRunWithVersions(1, 2), []repeatRecord{second, first}},
		"expired version":             {buildRunWithVersions(2), []repeatRecord{first}},
	} {
		getResult := func(body *contract.Transaction) *wire.Result {
			return require.Value(test.run.answerRepetition(&plan.Transaction{Opened: &submission.Opened{}, Body: body}, test.stored)).Result
		}
		for version := range uint64(3) {
			result := getResult(buildPayCall(version, "other"))
			if result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED || result.Reason != wire.Reason_REASON_KEY_USED_BEFORE_UPGRADE {
				t.Errorf("%s: version %d has the result %v", name, version, result)
			}
		}
		if result := getResult(applied); result.Verdict != wire.Verdict_VERDICT_APPLIED {
			t.Errorf("%s: the applied encoding has the result %v", name, result)
		}
		fence := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: applied.IdempotencyKey, FenceShard: new(uint32(0))})))
		if result := getResult(fence); result.Verdict != wire.Verdict_VERDICT_REFUSED {
			t.Errorf("%s: a fence has the result %v", name, result)
		}
		test.run.environment.Rules = ledger.Format2.GetRules()
		if result := getResult(buildPayCall(1, "other")); result.Reason != wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED || result.Provisional == (name == "other declared keys") {
			t.Errorf("%s: the result in format 2 has changed to %v", name, result)
		}
	}
}
