package mempool

import (
	"slices"

	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// An offer of another member is split into at most maxDemandsPerOffer demands. It states no sizes,
	// but the bodies of a long offer are small, and each large one then has a transfer of its own.
	maxDemandsPerOffer = 64
	// From maxDemandsPerOfferer open demands, an orderer's further offers are dropped. An honest one repeats them.
	maxDemandsPerOfferer = 2 * maxDemandsPerOffer
)

// offeredBodies holds what one orderer has offered by digest, and this one is fetching.
type offeredBodies struct {
	// isOverdue has a key for each digest, and is true if any offer of it was overdue.
	isOverdue   map[ledger.Hash]bool
	demandCount int
}

// fetchOfferedBodies fetches the batches with missingDigests, and then takes them as if offerer had sent them.
func (m *Mempool) fetchOfferedBodies(offerer ledger.NodeID, missingDigests []byte, isOverdue bool) {
	if len(missingDigests) == 0 {
		return
	}
	offered := getOrCreate(&m.offeredByPeer, offerer, func() *offeredBodies { return &offeredBodies{isOverdue: map[ledger.Hash]bool{}} })
	var added []ledger.Hash
	for digest := range ledger.SplitDigests(missingDigests) {
		if wasOverdue, isKnown := offered.isOverdue[digest]; isKnown {
			offered.isOverdue[digest] = wasOverdue || isOverdue
		} else if offered.demandCount < maxDemandsPerOfferer && len(offered.isOverdue) < senderQuota.batchCount {
			offered.isOverdue[digest], added = isOverdue, append(added, digest)
		}
	}
	request := bodies.Request{Sources: []ledger.NodeID{offerer}, IsShared: offerer.Cluster().Company != m.Self.Cluster().Company}
	digestsPerDemand := len(added)
	if request.IsShared {
		request.Sources, digestsPerDemand = append(m.Fetcher.ListSharingPeers(), offerer), (len(added)+maxDemandsPerOffer-1)/maxDemandsPerOffer
	}
	// Neither a silent offerer nor a silent peer with a claim may have the leader blamed for a batch.
	if m.log.GetLeader() == m.Self {
		request.PreferredSource = offerer
	}
	for request.Digests = range slices.Chunk(added, max(digestsPerDemand, 1)) {
		m.openOfferDemand(offerer, offered, request)
	}
}

func (m *Mempool) openOfferDemand(offerer ledger.NodeID, offered *offeredBodies, request bodies.Request) {
	var demand *bodies.Demand
	closeDemand := func() {
		demand.Close()
		offered.demandCount--
		for _, digest := range request.Digests {
			delete(offered.isOverdue, digest)
		}
	}
	// The demand ends with its first batches, so that it holds none beyond the offerer's quota in the pool.
	request.HandleFailure, request.HandleArrival = closeDemand, func([]*ledger.Batch) {
		received := offer{sender: offerer}
		for index, digest := range request.Digests {
			if received.isOverdue = received.isOverdue || offered.isOverdue[digest]; demand.Batches[index] != nil {
				received.batches = append(received.batches, demand.Batches[index])
			} else {
				received.digests = append(received.digests, digest)
			}
		}
		closeDemand()
		m.fetchOfferedBodies(offerer, m.addOffer(received), received.isOverdue)
	}
	demand = m.Bodies.OpenDemand(request)
	if offered.demandCount++; demand.MissingCount < len(request.Digests) {
		request.HandleArrival(nil)
	}
}
