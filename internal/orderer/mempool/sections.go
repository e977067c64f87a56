package mempool

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
)

// ResolveSection calls onComplete, now or later, with all batches of this shard's section of a certified block. It fetches those
// that this orderer lacks from the others of its cluster or, in a lane, from any holder. It returns that demand, or nil.
func (m *Mempool) ResolveSection(header *ledger.Header, section ledger.PartialSection, onComplete func([]*ledger.Batch)) *bodies.Demand {
	shard, batches := m.Self.Cluster().Shard, slices.Clone(section.Batches)
	for index, digest := range section.Digests {
		batches[index] = cmp.Or(batches[index], m.shardPool.findBody(digest))
	}
	if !slices.Contains(batches, nil) {
		onComplete(batches)
		return nil
	}
	sources := m.clusterPeers
	if header.HasLanes() {
		committee := m.log.GetCommittee()
		seat := m.Directory.ListOrderers(committee.GetCluster(m.Self.Cluster().Company))
		sources = consensus.ListBodySources(m.Directory.Parameters, m.Self, shard, slices.Concat(seat, committee.Voters))
	}
	var demand *bodies.Demand
	completeSection := func([]*ledger.Batch) {
		if demand.MissingCount == 0 {
			demand.Close()
			onComplete(demand.Batches)
		}
	}
	demand = m.Bodies.OpenDemand(bodies.Request{
		Digests: section.Digests, ByteCount: int(header.Sections[shard].ByteCount), IsShared: header.HasLanes(),
		FindBatch: func(index int) *ledger.Batch { return batches[index] }, Height: header.Height, IsFinal: true,
		Sources: sources, Priority: fetch.SelectPriority(m.log.GetCommitted().Height, header.Height), HandleArrival: completeSection,
	})
	completeSection(nil)
	return demand
}
