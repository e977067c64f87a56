package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// runFlood has one client offer a collection 10,000 submissions a
// second, which fill its window, while another client submits to each of collections.
// It returns that client's transactions, by collection.
func (s *scenario) runFlood(company ledger.CompanyID, flooded *ledger.Collection, collections ...*ledger.Collection) [][]*sim.Transaction {
	const floodCount, stepCount, interval = 100, 150, 10 * time.Millisecond
	// A block takes an executor about 25 ms, whatever its size.
	s.Network.MaxJobDelay = 50 * time.Millisecond
	client, send, err := s.NewFaultyClient(company, floodCount)
	s.requireNoError(err)
	flooding := byzantine.ClientVariants[slices.IndexFunc(byzantine.ClientVariants, func(v byzantine.ClientVariant) bool { return v.Name == "flooding" })]
	ownRejectionCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
		return message.GetRejection() != nil && to == s.getClient(company).Host.GetID()
	})
	transactions := make([][]*sim.Transaction, len(collections))
	for step := range stepCount {
		for _, addressed := range client.BuildMessages(flooding, flooded, s.Network.Now()) {
			send(addressed)
		}
		for index, collection := range collections {
			if step%5 == 0 && step >= 30 && step < 80 {
				transactions[index] = append(transactions[index], s.submitAdd(company, collection, 0))
			}
		}
		s.runFor(interval)
	}
	orderedCount := s.getTip(flooded).GetLastPosition()
	s.requireTrue(orderedCount < floodCount*stepCount*3/4, "the flood did not overload the collection: %d transactions were ordered", orderedCount)
	s.requireTrue(*ownRejectionCount == 0, "the other client got %d rejections", *ownRejectionCount)
	return transactions
}

func (s *scenario) requireReceipts(transactions []*sim.Transaction) {
	s.t.Helper()
	missing := slices.DeleteFunc(slices.Clone(transactions), func(t *sim.Transaction) bool { return t.Receipt != nil })
	s.requireTrue(len(missing) == 0, "%d of %d transactions have no receipt while the flood lasts", len(missing), len(transactions))
}

func newFloodTopology(collections ...string) sim.Topology {
	topology := newTopology(1, collections...)
	topology.CheckpointBytes = 64 << 10
	return topology
}

func TestFloodingClientDoesNotStarveOtherClients(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newFloodTopology("a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.requireReceipts(s.runFlood(1, collection, collection)[0])
	})
}

func TestFloodedCollectionDoesNotStarveOtherCollections(t *testing.T) {
	require.SkipIfShort(t)
	for _, names := range [][2]string{{"a+b", "a"}, {"a", "a+b"}} {
		t.Run(names[0]+" is flooded", func(t *testing.T) {
			runScenario(t, newFloodTopology("a+b", "a"), func(s *scenario) {
				s.startNodes()
				other := s.FindCollection(names[1])
				transactions := s.runFlood(1, s.FindCollection(names[0]), other)[0]
				s.requireReceipts(transactions)
				latency := s.awaitMaxLatency(transactions)
				s.requireTrue(latency < 600*time.Millisecond && s.getTip(other).Term == 1, "latency %v, term %d", latency, s.getTip(other).Term)
			})
		})
	}
}
