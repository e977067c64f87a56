package mempool

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/lanes"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Each batch enters a member through one relay, so a block would wait for the slowest of that member's orderers. A follower
// therefore fetches the batches that its voters miss in a recent block, and treats them as if it were their relay.

// maxDemandsPerHeight bounds the fetches for one height. A voter sends one request for each block, and only a change of leaders repeats a height.
const maxDemandsPerHeight = 8

// fetchedSender stands for the sender of the fetched batches, which share one quota.
const fetchedSender ledger.NodeID = 0

// laneFetcher serves the fetch requests of this follower's voters.
type laneFetcher struct {
	*laneStore
	requests        lanes.RequestTable
	demandsByHeight map[uint64][]*bodies.Demand
}

// RequestLaneFetch implements consensus.Lanes.
func (m *Mempool) RequestLaneFetch(shard int, height uint64, digests []ledger.Hash) {
	m.sendFetchRequest(shard, digests, &wire.LaneFetchRequest{Height: height})
	m.notePartialReports(digests)
}

// RequestLaneBacklog implements consensus.Lanes.
func (m *Mempool) RequestLaneBacklog(shard int, height uint64, digests []ledger.Hash) {
	m.sendFetchRequest(shard, digests, &wire.LaneFetchRequest{Height: height, IsBacklog: true})
}

func (m *Mempool) sendFetchRequest(shard int, digests []ledger.Hash, request *wire.LaneFetchRequest) {
	request.Digests = ledger.PartialSection{Digests: digests}.JoinDigests()
	lane := m.Directory.ListOrderers(ledger.ClusterID{Company: m.Self.Cluster().Company, Shard: shard})
	m.sendLaneMessage(&wire.LaneMessage{Body: &wire.LaneMessage_FetchRequest{FetchRequest: request}}, lane...)
}

func (f *laneFetcher) handleRequest(voter ledger.NodeID, request *wire.LaneFetchRequest) error {
	digests, err := ledger.ParseDigests(request.GetDigests())
	height, deliveredHeight := request.GetHeight(), f.log.GetDelivered().Height
	maxLead := uint64(lanes.MaxRequestLeadBlocks)
	if request.GetIsBacklog() {
		maxLead = lanes.MaxBacklogLeadBlocks
	}
	if err != nil || !f.isReporting() || voter.Cluster() != f.log.GetCommittee().GetCluster(f.Self.Cluster().Company) ||
		height <= deliveredHeight || height > deliveredHeight+maxLead {
		return err
	}
	missing := slices.DeleteFunc(f.requests.AddRequest(voter.Index(), height, digests, f.Directory.Parameters), func(digest ledger.Hash) bool {
		return f.heldByDigest[digest] != nil || f.ordered.digests[digest]
	})
	if len(missing) > 0 && len(f.demandsByHeight[height]) < maxDemandsPerHeight {
		f.fetchBatches(height, missing, request.IsBacklog)
	}
	return nil
}

// fetchBatches asks the leader's member, which held the batches when it proposed them. For a backlog, the cluster shares one fetch from any member.
func (f *laneFetcher) fetchBatches(height uint64, digests []ledger.Hash, isBacklog bool) {
	var demand *bodies.Demand
	leader, shard, byteCount := f.log.GetLeader(), f.Self.Cluster().Shard, 0
	takeBatches := func(arrived []*ledger.Batch) {
		for _, batch := range arrived {
			byteCount += batch.ByteCount
		}
		if demand.MissingCount == 0 || byteCount > ledger.MaxBlockBytes {
			demand.Close()
		}
		// A faulty leader could otherwise fill an honest origin's quota with batches that no block can hold for a long time.
		arrived = slices.DeleteFunc(slices.Clone(arrived), func(batch *ledger.Batch) bool { return batch.BaseHeight >= height })
		if isBacklog {
			f.storeBatches(offer{sender: fetchedSender, batches: arrived, isInLane: true}, true)
			return
		}
		f.noteMissedBatches(arrived)
		f.addFetchedBatches(arrived)
	}
	request := bodies.Request{Digests: digests, Height: height, HandleArrival: takeBatches}
	if isBacklog {
		partners := slices.DeleteFunc(slices.Clone(f.log.GetCommittee().Voters), func(voter ledger.NodeID) bool {
			return voter.Cluster().Company == f.Self.Cluster().Company
		})
		request.Sources = consensus.ListBodySources(f.Directory.Parameters, f.Self, shard, partners)
		request.IsFinal, request.IsShared, request.Priority = true, true, fetch.PriorityCatchUp
	} else {
		request.Sources = consensus.ListBodySources(f.Directory.Parameters, f.Self, shard, []ledger.NodeID{leader})
		request.MayBePushed, request.HandleFailure = true, func() {}
		request.PreferredSource = consensus.SelectBodySource(f.Directory.Parameters, f.Self, shard, leader)
	}
	demand = f.Bodies.OpenDemand(request)
	f.demandsByHeight[height] = append(f.demandsByHeight[height], demand)
	takeBatches(slices.DeleteFunc(slices.Clone(demand.Batches), func(batch *ledger.Batch) bool { return batch == nil }))
}

func (f *laneFetcher) closeHeight(height uint64) {
	for _, demand := range f.demandsByHeight[height] {
		demand.Close()
	}
	delete(f.demandsByHeight, height)
	f.requests.RemoveHeight(height)
}
