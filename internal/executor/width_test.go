package executor

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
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
