package executor

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/wire"
)

func TestKeyLimitDependsOnTheFormat(t *testing.T) {
	for maxKeyCount, f := range map[int]*fixture{ledger.MaxFormat2Keys: getFormat2Fixture(), ledger.MaxKeysPerTransaction: getFixture()} {
		w := newWorld(t, f, 1, maker)
		for _, keyCount := range []int{ledger.MaxFormat2Keys, ledger.MaxFormat2Keys + 1, ledger.MaxKeysPerTransaction} {
			var puts []*wire.Operation
			for index := range keyCount {
				puts = append(puts, newPut(formatDocumentKey(index), []byte("1")))
			}
			expected := reasonApplied
			if keyCount > maxKeyCount {
				expected = wire.Reason_REASON_MALFORMED
			}
			if actual := w.executeBlock(w.private, w.private.newRequest(puts...))[0].Reason; actual != expected {
				t.Errorf("%d keys under a limit of %d end with %v, expected %v", keyCount, maxKeyCount, actual, expected)
			}
		}
	}
}

// The values of the conditions exceed what a section reads and discards, and its reserve.
func TestConditionsOnManyLargeValuesApply(t *testing.T) {
	require.SkipIfShort(t)
	const blockCount, keysPerBlock = 43, 7
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, 1<<30, 0), 1, maker)
	var conditions []*wire.Operation
	for range blockCount {
		var keys [][]byte
		for range keysPerBlock {
			keys = append(keys, formatDocumentKey(len(conditions)))
			condition := &wire.Require{Key: keys[len(keys)-1], Condition: wire.Condition_CONDITION_EXISTS}
			conditions = append(conditions, &wire.Operation{Kind: &wire.Operation_Require{Require: condition}})
		}
		w.commitBlock(w.private, w.private.newRequest(newPut(keys[0], make([]byte, ledger.MaxValueBytes)), newCopy(0, keys[0], keys[1:]...)))
	}
	if reason := w.executeBlock(w.private, w.private.newRequest(conditions...))[0].Reason; reason != reasonApplied {
		t.Errorf("%d conditions end with %v", len(conditions), reason)
	}
}
