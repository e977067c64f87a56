package apply

import (
	"crypto/sha256"
	"errors"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// Executors check an outcome before they verify a call's keys, and an outcome of format 1 has no digest without them.
func TestKnownBugCallOfFormat1WithOtherKeysGetsFinalRefusal(t *testing.T) {
	sourceDigest := sha256.Sum256(nil)
	manifest := wire.Encode(&wire.ContractManifest{Contracts: []*wire.ContractEntry{
		{Name: "pay", Versions: []*wire.ContractVersion{{Number: 1, Position: 1, SourceDigest: sourceDigest[:]}}},
	}})
	registry := require.Value(contract.NewRegistry(nil, nil).Reload(func(key []byte) ([]byte, bool, error) {
		return map[string][]byte{"c": manifest}[string(key)], true, nil
	}))
	buildCall := func(key string) *contract.Transaction {
		call := &wire.Call{Contract: "pay", Version: 1, Function: "run", Keys: [][]byte{[]byte(key)}, Written: []bool{true}}
		operations := []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}
		return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("payment-1"), Operations: operations})))
	}
	outcome := wire.Encode(&wire.Outcome{TransactionDigest: buildCall("declared").Digest[:], Result: &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}})
	run := &Run{environment: contract.Environment{Registry: registry}}
	stored := []repeatRecord{{&wire.Value{Exists: true, Data: outcome, Position: 2}, true}}
	var violation error
	if !require.Value(run.answerRepetition(&plan.Transaction{Body: buildCall("other")}, stored)).Result.Provisional {
		violation = errors.New("a call that was applied gets a final refusal")
	}
	require.ExpectFailure(t, violation)
}
