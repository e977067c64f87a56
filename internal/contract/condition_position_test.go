package contract

import (
	"math"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestUnreachedPositionIsRefusedSinceFormat3(t *testing.T) {
	const dependency = 7
	for _, format := range []ledger.Format{ledger.Format1, ledger.Format2, ledger.Format3} {
		env := newEnvironment()
		env.Rules, env.Vector = format.GetRules(), ledger.Vector{Dependencies: []ledger.CollectionID{6, dependency}, DependencyPositions: []uint64{99, 20}}
		for collection, lastPosition := range map[uint64]uint64{0: env.Position - 1, dependency: 20} {
			for _, position := range []uint64{lastPosition, lastPosition + 1, math.MaxUint64} {
				condition := buildRequire("ten", wire.Condition_CONDITION_UNCHANGED_SINCE, "", position)
				condition.GetRequire().Collection = collection
				transaction := parseOperations(t, operations{buildPut("a", "1"), condition})
				result, writes := transaction.Execute(env, loadValues(transaction))
				isRefused := result.Reason == wire.Reason_REASON_POSITION_NOT_REACHED && result.OperationIndex == 1 && IsRecorded(result, env.Rules)
				if isRefused != (format == ledger.Format3 && position > lastPosition) || isRefused != (len(writes) == 0) {
					t.Errorf("format %d, position %d of collection %d: got %v and %d writes", format, position, collection, result, len(writes))
				}
			}
		}
	}
}
