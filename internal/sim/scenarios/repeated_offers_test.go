package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

func (s *scenario) setOrdererEventCost(cluster ledger.ClusterID, cost time.Duration) {
	for _, id := range s.Parameters.ListOrderers(cluster) {
		s.GetNode(id).Host.SetCPU(simnet.CPU{EventCost: cost})
	}
}

// requireBacklogDrains requires that over a third of transactions have no receipt yet, and that all have one within timeout.
func (s *scenario) requireBacklogDrains(transactions []*sim.Transaction, timeout time.Duration) {
	s.t.Helper()
	totalCount, startedAt := len(transactions), s.Network.GetElapsed()
	countOpen := func() int {
		transactions = slices.DeleteFunc(transactions, func(each *sim.Transaction) bool { return each.Receipt != nil })
		return len(transactions)
	}
	backlogCount := countOpen()
	s.requireTrue(3*backlogCount > totalCount, "only %d of %d transactions are open, which is no overload", backlogCount, totalCount)
	for countOpen() > 0 && s.Network.GetElapsed()-startedAt < timeout {
		s.runFor(100 * time.Millisecond)
	}
	s.requireTrue(countOpen() == 0, "%d of a backlog of %d transactions are still open %v after the load", countOpen(), backlogCount, timeout)
	s.t.Logf("a backlog of %d transactions drained in %v", backlogCount, s.Network.GetElapsed()-startedAt)
}

// The hub's orderers need 1 ms for each event, and 15 collections get 100 writes per second for 3 s.
// See journal/bugs/overload/repeated-messages-prolong-overload.md.
func TestRepeatedMessagesDoNotProlongOrdererOverload(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const writeCount, writePeriod, drainTime = 300, 10 * time.Millisecond, 6 * time.Second
	s := newScenario(t, 0, newSpeedTopology(1, listHubCollections("c", "d", "e", "f")...))
	s.startOnVirtualMachines()
	s.setOrdererEventCost(ledger.ClusterID{Company: s.Topology.GetCompanyID("a")}, time.Millisecond)
	var writes []*sim.Transaction
	for index := range writeCount {
		collection := s.Collections[index%len(s.Collections)]
		writes = append(writes, s.submitAdd(collection.Committee[1].Company, collection, 0))
		s.runFor(writePeriod)
	}
	s.requireBacklogDrains(writes, drainTime)
}
