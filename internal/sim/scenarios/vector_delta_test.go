package scenarios

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

func TestReplyOmitsDependencyPositionsThatTheClientHas(t *testing.T) {
	topology := sim.NewTopology(1, 0, 0, 0, append(listHubCollections("b", "c", "d", "e", "f"), "a")...)
	topology.CheckpointBytes = 16 << 10
	runSeed(t, 0, topology, func(s *scenario) {
		private, pair := s.FindCollection("a"), s.FindCollection("a+b")
		s.startNodes()
		for _, collection := range s.Collections {
			if private.HasSuperset(collection.ID) {
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				s.awaitReceipt(s.submitCopy(1, private, collection))
			}
		}
		var replyBytes int
		s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
			if receipts := message.GetReceipts(); receipts != nil {
				replyBytes = len(receipts.Replies[0])
			}
		})
		c, sizes := s.newRawClient(1, 0), []int{}
		for index := range byte(40) {
			s.awaitReceipt(s.submitAdd(1, pair, 0))
			s.awaitReceipt(s.submitCopy(1, private, pair))
			receipt := c.awaitApplied(c.sendDraft(private, c.newDraft(string(index+'A'), newRead(0, c.findKey(0)))), 0)
			sizes = append(sizes, replyBytes)
			s.requireTrue(slices.Equal(receipt.DependencyPositions, s.getTip(private).DependencyPositions), "the receipt has the vector %v", receipt.Vector)
		}
		shortCount := len(slices.DeleteFunc(slices.Clone(sizes), func(size int) bool { return size > sizes[0]-len(private.Supersets) }))
		s.requireTrue(shortCount >= 30 && shortCount < 39, "the replies have %v bytes, expected a long one only after each checkpoint", sizes)
	})
}
