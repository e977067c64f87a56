package apply

import (
	"crypto/sha256"
	"errors"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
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

// Executors check an outcome before they verify a call's keys, and an outcome of format 1 has no digest without them.
func TestKnownBugCallOfFormat1WithOtherKeysGetsFinalRefusal(t *testing.T) {
	run, stored := buildRunWithVersions(1), []repeatRecord{buildFormat1Outcome(buildPayCall(1, "declared"), 2)}
	var violation error
	if !require.Value(run.answerRepetition(&plan.Transaction{Body: buildPayCall(1, "other")}, stored)).Result.Provisional {
		violation = errors.New("a call that was applied gets a final refusal")
	}
	require.ExpectFailure(t, violation, "a call that was applied gets a final refusal")
}

// A final refusal needs one encoding with the contract versions of every outcome of format 1 under the idempotency key.
func TestKnownBugCallThatReusesKeyOfFormat1StaysUnknown(t *testing.T) {
	checkFinalRefusal := func(run *Run, stored ...repeatRecord) error {
		for version := range uint64(3) {
			if !require.Value(run.answerRepetition(&plan.Transaction{Body: buildPayCall(version, "other")}, stored)).Result.Provisional {
				return nil
			}
		}
		return errors.New("the refusal is provisional under every version")
	}
	first, second := buildFormat1Outcome(buildPayCall(1, "first"), 2), buildFormat1Outcome(buildPayCall(2, "second"), 4)
	require.NoError(t, checkFinalRefusal(buildRunWithVersions(1, 2), first))
	require.NoError(t, checkFinalRefusal(buildRunWithVersions(2), second))
	t.Run("outcomes under two versions", func(t *testing.T) {
		require.ExpectFailure(t, checkFinalRefusal(buildRunWithVersions(1, 2), first, second), "the refusal is provisional under every version")
	})
	t.Run("expired version", func(t *testing.T) {
		require.ExpectFailure(t, checkFinalRefusal(buildRunWithVersions(2), first), "the refusal is provisional under every version")
	})
}
