package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// An offer of another member is split into at most maxDemandsPerOffer demands. It states no sizes,
	// but the bodies of a long offer are small, and each large one then has a transfer of its own.
	maxDemandsPerOffer = 64
	// An orderer's further offers are dropped while maxDemandsPerOfferer demands are open, or
	// have failed within failurePeriod. An honest one repeats its offers.
	maxDemandsPerOfferer = 2 * maxDemandsPerOffer
	failurePeriod        = time.Second
)

// offeredBodies holds what one orderer has offered by digest, and this one is fetching.
type offeredBodies struct {
	// isOverdue has a key for each digest, and is true if any offer of it was overdue.
	isOverdue map[ledger.Hash]bool
	// The open demands hold batches of heldBytes.
	demandCount, heldBytes int
	// failedCount demands have failed since countedSince.
	failedCount  int
	countedSince time.Time
}

// fetchOfferedBodies fetches the batches with missingDigests, and then takes them as if they had been in received.
func (m *Mempool) fetchOfferedBodies(received offer, missingDigests []byte) {
	if len(missingDigests) == 0 {
		return
	}
	offerer, isOverdue := received.sender, received.isOverdue
	offered := getOrCreate(&m.offeredByPeer, offerer, func() *offeredBodies { return &offeredBodies{isOverdue: map[ledger.Hash]bool{}} })
	if now := m.env.Now(); timing.GetRemaining(failurePeriod, offered.countedSince, now) == 0 {
		offered.failedCount, offered.countedSince = 0, now
	}
	var added []ledger.Hash
	for digest := range ledger.SplitDigests(missingDigests) {
		if wasOverdue, isKnown := offered.isOverdue[digest]; isKnown {
			offered.isOverdue[digest] = wasOverdue || isOverdue
		} else if offered.demandCount+offered.failedCount < maxDemandsPerOfferer && len(offered.isOverdue) < senderQuota.batchCount {
			offered.isOverdue[digest], added = isOverdue, append(added, digest)
		}
	}
	request := bodies.Request{Sources: []ledger.NodeID{offerer}, IsShared: offerer.Cluster().Company != m.Self.Cluster().Company}
	digestsPerDemand := len(added)
	if request.IsShared {
		request.Sources = append(m.Fetcher.ListSharingPeers(), offerer)
		digestsPerDemand = (len(added) + maxDemandsPerOffer - 1) / maxDemandsPerOffer
	}
	// A voter may hold a batch only through its lane. An orderer of that lane has the body.
	holder := offerer
	if received.isInLane && received.laneSection < m.Directory.ShardCount && offerer.Cluster().Shard != received.laneSection {
		if holder = (ledger.ClusterID{Company: offerer.Cluster().Company, Shard: received.laneSection}).Orderer(offerer.Index()); holder == m.Self {
			holder = offerer
		}
		request.Sources = consensus.ListBodySources(m.Directory.Parameters, m.Self, received.laneSection, []ledger.NodeID{offerer})
	}
	// Neither a silent offerer nor a silent peer with a claim may have the leader blamed for a batch.
	if m.log.GetLeader() == m.Self {
		request.PreferredSource = holder
	}
	for request.Digests = range slices.Chunk(added, max(digestsPerDemand, 1)) {
		m.openOfferDemand(offerer, offered, request, received.isInLane)
	}
}

func (m *Mempool) openOfferDemand(offerer ledger.NodeID, offered *offeredBodies, request bodies.Request, isInLane bool) {
	var demand *bodies.Demand
	heldBytes, isClosed := 0, false
	closeDemand := func() {
		demand.Close()
		isClosed = true
		offered.demandCount, offered.heldBytes = offered.demandCount-1, offered.heldBytes-heldBytes
		for _, digest := range request.Digests {
			delete(offered.isOverdue, digest)
		}
	}
	request.HandleFailure = func() {
		closeDemand()
		offered.failedCount++
	}
	request.HandleArrival = func(arrived []*ledger.Batch) {
		received := offer{sender: offerer, batches: arrived, isInLane: isInLane}
		if isInLane {
			m.NoteFetchedBatches(arrived)
		}
		for _, batch := range arrived {
			received.isOverdue = received.isOverdue || offered.isOverdue[batch.Digest]
			heldBytes, offered.heldBytes = heldBytes+batch.ByteCount, offered.heldBytes+batch.ByteCount
		}
		if demand.MissingCount == 0 || offered.heldBytes > senderQuota.byteCount {
			closeDemand()
		}
		m.addOffer(received)
	}
	demand = m.Bodies.OpenDemand(request)
	if isInLane {
		m.laneFetches = append(m.laneFetches, func(ancestors chain) bool {
			if isClosed {
				return true
			}
			reported := offer{sender: offerer, isInLane: true}
			for index, digest := range request.Digests {
				if demand.Batches[index] != nil || m.ordered.digests[digest] {
					continue
				}
				if !m.isReported(digest, ancestors) {
					return false
				}
				reported.digests, reported.isOverdue = append(reported.digests, digest), reported.isOverdue || offered.isOverdue[digest]
			}
			closeDemand()
			m.addOffer(reported)
			return true
		})
	}
	if offered.demandCount++; demand.MissingCount < len(request.Digests) {
		request.HandleArrival(slices.DeleteFunc(slices.Clone(demand.Batches), func(batch *ledger.Batch) bool { return batch == nil }))
	}
}
