package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// The hub's orderers need 1 ms for each event, and 15 collections get 100 writes per second for 3 s.
// See journal/bugs/overload/repeated-messages-prolong-overload.md.
func TestKnownBugRepeatedMessagesProlongOrdererOverload(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const writeCount, writePeriod, drainTime = 300, 10 * time.Millisecond, 6 * time.Second
	s := newScenario(t, 0, newSpeedTopology(1, listHubCollections("c", "d", "e", "f")...))
	s.startOnVirtualMachines()
	for _, id := range s.Parameters.ListOrderers(ledger.ClusterID{Company: s.Topology.GetCompanyID("a")}) {
		s.GetNode(id).Host.SetEventCost(time.Millisecond)
	}
	var writes []*sim.Transaction
	countOpenWrites := func() int {
		writes = slices.DeleteFunc(writes, func(write *sim.Transaction) bool { return write.Receipt != nil })
		return len(writes)
	}
	for index := range writeCount {
		collection := s.Collections[index%len(s.Collections)]
		writes = append(writes, s.submitAdd(collection.Committee[1].Company, collection, 0))
		s.runFor(writePeriod)
	}
	answeredCount := writeCount - countOpenWrites()
	s.runFor(drainTime)
	// In twice the time and without new writes, the orderers should answer at least as many as under the load.
	var violation error
	if openCount := countOpenWrites(); openCount > 0 && writeCount-answeredCount-openCount < answeredCount {
		violation = fmt.Errorf("%d writes were answered under the load, and %d are still open %v after it", answeredCount, openCount, drainTime)
	}
	require.ExpectFailure(t, violation, "are still open")
}
