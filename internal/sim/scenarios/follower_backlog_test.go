package scenarios

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (s *scenario) listOrdererHosts(cluster ledger.ClusterID) (hosts []*simnet.Host) {
	for _, id := range s.Parameters.ListOrderers(cluster) {
		hosts = append(hosts, s.Network.FindHost(id))
	}
	return hosts
}

// observeActiveSources returns a set that tracks the orderers of votingCluster that follower has not paused.
func (s *scenario) observeActiveSources(follower ledger.NodeID, votingCluster ledger.ClusterID) map[ledger.NodeID]bool {
	activeSources := map[ledger.NodeID]bool{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		switch ack := message.GetAck(); {
		case ack == nil || from != follower || to.Cluster() != votingCluster:
		case ack.Paused:
			delete(activeSources, to)
		default:
			activeSources[to] = true
		}
	})
	return activeSources
}

// followerBacklog is a load of cross-shard transactions. One copy of each block for each follower takes about 60%
// of link, so two copies exceed it.
type followerBacklog struct {
	*rawClient
	link             *simnet.Bottleneck
	followers        []*simnet.Host
	transactionCount int
}

// runFollowerBacklog runs steps at the end of a partition of 5 s between two shards.
func runFollowerBacklog(t *testing.T, steps func(*followerBacklog)) {
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	runScenario(t, topology, func(s *scenario) {
		s.startNodes()
		voters := s.listOrdererHosts(s.Collections[0].Committee[0])
		followers := s.listOrdererHosts(s.getRemoteCluster(s.Collections[0]))
		link := s.Network.LimitBandwidth(voters, followers, 10*bytesPerMegabit)
		b := &followerBacklog{rawClient: s.newRawClient(1, 0), link: link, followers: followers}
		b.runLoad(time.Second)
		s.Network.Partition(voters, followers, simnet.PartitionNoticed)
		b.runLoad(5 * time.Second)
		s.Network.Heal()
		steps(b)
	})
}

func (b *followerBacklog) runLoad(duration time.Duration) {
	var puts []*wire.Operation
	for index := range 9 {
		put := &wire.Put{Key: fmt.Append(nil, "document", index), Value: make([]byte, 2<<10)}
		puts = append(puts, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
	}
	for end := b.Network.GetElapsed() + duration; b.Network.GetElapsed() < end; b.transactionCount++ {
		b.sendDraft(b.Collections[0], b.newDraft(fmt.Sprint("put ", b.transactionCount), puts...))
		b.runFor(100 * time.Millisecond)
	}
}

func (b *followerBacklog) requireCaughtUp() {
	b.t.Helper()
	tipHeight := b.getTip(b.Collections[0]).Height
	b.requireTrue(tipHeight > 300, "only %d blocks are delivered", tipHeight)
	for _, follower := range b.followers {
		height := b.getStatus(follower.GetID(), b.Collections[0]).Height
		b.requireTrue(height+15 > tipHeight, "%s is at height %d of %d", follower.GetID(), height, tipHeight)
	}
}

func TestFollowersCatchUpOverSlowLinkAfterPartition(t *testing.T) {
	require.SkipIfShort(t)
	runFollowerBacklog(t, func(b *followerBacklog) {
		b.runLoad(40 * time.Second)
		b.requireCaughtUp()
	})
}

func TestFollowerLeavesSlowExclusiveSource(t *testing.T) {
	require.SkipIfShort(t)
	for _, blocksPerSecond := range []float64{0, 2} {
		t.Run(fmt.Sprint(blocksPerSecond, " blocks per second"), func(t *testing.T) {
			runFollowerBacklog(t, func(b *followerBacklog) {
				collection, follower := b.Collections[0], b.followers[0].GetID()
				activeSources := b.observeActiveSources(follower, collection.Committee[0])
				b.runLoad(17 * time.Second)
				b.requireTrue(len(activeSources) == 1, "the active sources are %v, expected one", activeSources)
				slowSources, slowedAt := maps.Clone(activeSources), b.Network.GetElapsed()
				firstHeight := b.getStatus(follower, collection).Height
				original := b.Network.OnDeliver
				b.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
					maxHeight := firstHeight + uint64((b.Network.GetElapsed()-slowedAt).Seconds()*blocksPerSecond)
					return to.GetID() != follower || !slowSources[from.GetID()] || message.GetDelivery() == nil ||
						require.Value(b.Parameters.ParseHeader(collection, message.GetDelivery().Header)).Height <= maxHeight
				}
				b.link.SetBandwidth(1000 * bytesPerMegabit)
				b.runLoad(8 * time.Second)
				b.requireCaughtUp()
				b.Network.OnDeliver = original
			})
		})
	}
}
