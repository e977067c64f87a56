package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// commitLargestBlock lets a backlog of 4 MiB for each shard build up, and returns the largest block that orders it.
func (s *scenario) commitLargestBlock(collection *ledger.Collection, isDropped func(*wire.Message) bool) *ledger.Header {
	load := s.newLargeValueLoad(collection)
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
		return message.GetProposal() != nil || isDropped(message)
	}
	load.sendPuts(16*s.Parameters.ShardCount, 1000)
	s.runFor(50 * time.Millisecond)
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return isDropped(message) }
	load.awaitAnswers()
	s.requireTrue(load.rejectionCount == 0, "%d puts were rejected", load.rejectionCount)
	return slices.MaxFunc(s.delivered[collection.ID], func(a, b *ledger.Header) int { return int(a.CountBytes()) - int(b.CountBytes()) })
}

// Without reports, the voters fetch and store every shard's bodies. An emptied voter and a returning member then fetch that block.
func TestBlockLimitAppliesToEachShard(t *testing.T) {
	require.SkipIfShort(t)
	for name, test := range map[string]struct {
		collection         string
		format             ledger.Format
		dropsReports       bool
		minBytes, maxBytes uint64
	}{
		"private":         {collection: "a", minBytes: 3 * ledger.MaxBlockBytes, maxBytes: ledger.MaxTotalBlockBytes},
		"shared":          {collection: "a+b+c+d", minBytes: 3 * ledger.MaxBlockBytes, maxBytes: ledger.MaxTotalBlockBytes},
		"without reports": {collection: "a+b+c+d", dropsReports: true, minBytes: 2 * ledger.MaxBlockBytes, maxBytes: ledger.MaxTotalBlockBytes},
		"format 4":        {collection: "a", format: ledger.Format4, minBytes: ledger.MaxBlockBytes / 2, maxBytes: ledger.MaxBlockBytes},
	} {
		t.Run(name, func(t *testing.T) {
			topology := sim.NewTopology(5, 1, 0, 0, test.collection)
			topology.CheckpointBytes, topology.Format = ledger.DefaultCheckpointBytes, test.format
			runSeed(t, 0, topology, func(s *scenario) {
				collection := s.Collections[0]
				s.startNodes()
				absent := collection.Committee[len(collection.Committee)-1]
				if len(collection.Committee) > 1 {
					s.stopCluster(absent)
					s.awaitReceipt(s.submitAdd(1, collection, 0))
				}
				largest := s.commitLargestBlock(collection, func(message *wire.Message) bool { return test.dropsReports && message.GetLane().GetReport() != nil })
				s.requireTrue(largest.CountBytes() > test.minBytes && largest.CountBytes() <= test.maxBytes,
					"the largest block has %d bytes, expected %d to %d", largest.CountBytes(), test.minBytes, test.maxBytes)
				if len(collection.Committee) > 1 {
					for _, id := range s.Parameters.ListOrderers(absent) {
						s.GetNode(id).Restart()
					}
				}
				emptied := s.GetNode(collection.Committee[0].Orderer(1))
				s.restartOnStore(emptied.ID, memorykv.New())
				s.runUntil("readiness", func() bool { return emptied.GetStatus().Ready })
			})
		})
	}
}
