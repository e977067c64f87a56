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

func buildDocumentPuts() (puts []*wire.Operation) {
	for index := range 9 {
		put := &wire.Put{Key: fmt.Append(nil, "document", index), Value: make([]byte, 20<<10)}
		puts = append(puts, &wire.Operation{Kind: &wire.Operation_Put{Put: put}})
	}
	return puts
}

// checkFollowersKeepUp returns an error if a follower lags after blockCount blocks of 180 KiB, one per interval.
// One copy of a block for each follower takes 6 Mbit.
func (s *scenario) checkFollowersKeepUp(megabitsPerSecond, blockCount int, interval time.Duration) error {
	s.startNodes()
	collection, client := s.Collections[0], s.newRawClient(1, 0)
	followers := s.listOrdererHosts(s.getRemoteCluster(collection))
	link := s.Network.LimitBandwidth(s.listOrdererHosts(collection.Committee[0]), followers, megabitsPerSecond*bytesPerMegabit)
	defer link.SetBandwidth(1000 * bytesPerMegabit)
	puts := buildDocumentPuts()
	for index := range blockCount {
		client.sendDraft(collection, client.newDraft(fmt.Sprint("put ", index), puts...))
		s.runFor(interval)
	}
	tipHeight := s.getTip(collection).Height
	s.requireTrue(tipHeight >= uint64(blockCount), "only %d blocks are delivered", tipHeight)
	for _, follower := range followers {
		if height := s.getStatus(follower.GetID(), collection).Height; height+10 < tipHeight {
			return fmt.Errorf("%s is at height %d of %d", follower.GetID(), height, tipHeight)
		}
	}
	return nil
}

func TestFollowersKeepUpWithLargeBlocksOverSlowLink(t *testing.T) {
	require.SkipIfShort(t)
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	t.Run("bandwidth for one copy", func(t *testing.T) {
		runScenario(t, topology, func(s *scenario) { require.NoError(s.t, s.checkFollowersKeepUp(10, 60, time.Second)) })
	})
	t.Run("bandwidth for four copies", func(t *testing.T) {
		runScenario(t, topology, func(s *scenario) { require.NoError(s.t, s.checkFollowersKeepUp(25, 60, time.Second)) })
	})
}

func TestFollowerLeavesSlowExclusiveSourceOfLargeBlocks(t *testing.T) {
	require.SkipIfShort(t)
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	for _, blocksPerSecond := range []float64{0, 0.1} {
		t.Run(fmt.Sprint(blocksPerSecond, " blocks per second"), func(t *testing.T) {
			runScenario(t, topology, func(s *scenario) {
				collection, original := s.Collections[0], s.Network.OnDeliver
				follower := s.getRemoteCluster(collection).Orderer(0)
				activeSources := s.observeActiveSources(follower, collection.Committee[0])
				var slowSources map[ledger.NodeID]bool
				var firstHeight, laterHeight uint64
				s.Network.Schedule(20*time.Second, func() {
					slowSources, firstHeight = maps.Clone(activeSources), s.getTip(collection).Height
					slowedAt := s.Network.GetElapsed()
					s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
						if to.GetID() != follower || message.GetDelivery() == nil || from.GetID().Cluster() != collection.Committee[0] {
							return true
						}
						elapsed := s.Network.GetElapsed() - slowedAt
						height := require.Value(s.Parameters.ParseHeader(collection, message.GetDelivery().Header)).Height
						if slowSources[from.GetID()] {
							return height <= firstHeight+uint64(elapsed.Seconds()*blocksPerSecond)
						}
						if elapsed < 8*time.Second {
							laterHeight = max(laterHeight, height)
						}
						return true
					}
				})
				require.NoError(s.t, s.checkFollowersKeepUp(10, 60, time.Second))
				s.requireTrue(len(slowSources) == 1, "the active sources were %v, expected one", slowSources)
				s.requireTrue(laterHeight > firstHeight, "no other source has sent block %d within 8 s", firstHeight+1)
				s.Network.OnDeliver = original
			})
		})
	}
}

// The primary source and another voter become silent after a large block that followed idle time.
func TestFollowerRotatesSourcesAfterLargeBlock(t *testing.T) {
	for otherIndex := 1; otherIndex < 4; otherIndex++ {
		t.Run(fmt.Sprint("sources 0 and ", otherIndex), func(t *testing.T) {
			runScenario(t, sim.NewTopology(2, 1, 0, 0, "a"), func(s *scenario) {
				s.startNodes()
				collection, client, original := s.Collections[0], s.newRawClient(1, 0), s.Network.OnDeliver
				follower := s.getRemoteCluster(collection).Orderer(0)
				s.runFor(10 * time.Second)
				client.sendDraft(collection, client.newDraft("first", buildDocumentPuts()...))
				s.runFor(time.Second)
				s.Network.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool {
					isSilent := from.GetID().Index() == 0 || from.GetID().Index() == otherIndex
					return !isSilent || to.GetID() != follower || from.GetID().Cluster() != collection.Committee[0]
				}
				firstHeight := s.getTip(collection).Height
				client.sendDraft(collection, client.newDraft("second", buildDocumentPuts()...))
				s.runFor(20 * time.Second)
				s.requireTrue(s.getStatus(follower, collection).Height > firstHeight, "%s has no block after %d", follower, firstHeight)
				s.Network.OnDeliver = original
			})
		})
	}
}

// Single copies take 85% of the link.
func TestFollowersKeepUpOnNearlyFullLink(t *testing.T) {
	require.SkipIfShort(t)
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = ledger.DefaultCheckpointBytes
	runScenario(t, topology, func(s *scenario) {
		require.NoError(s.t, s.checkFollowersKeepUp(2, 200, 3500*time.Millisecond))
	})
}
