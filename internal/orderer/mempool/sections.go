package mempool

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
)

// ResolveSection calls onComplete, now or later, with the batches of this shard's remote section of a committed block.
// It fetches those that this orderer lacks from the others of its cluster.
func (m *Mempool) ResolveSection(header *ledger.Header, digests []byte, onComplete func([]*ledger.Batch)) {
	var batches []*ledger.Batch
	for digest := range ledger.SplitDigests(digests) {
		batches = append(batches, m.shardPool.findBody(digest))
	}
	if !slices.Contains(batches, nil) {
		onComplete(batches)
		return
	}
	var demand *bodies.Demand
	completeSection := func([]*ledger.Batch) {
		if demand.MissingCount == 0 {
			demand.Close()
			onComplete(demand.Batches)
		}
	}
	demand = m.Bodies.OpenDemand(bodies.Request{
		Digests: slices.Collect(ledger.SplitDigests(digests)), ByteCount: int(header.Sections[m.Self.Cluster().Shard].ByteCount),
		FindBatch: func(index int) *ledger.Batch { return batches[index] }, Height: header.Height, IsFinal: true,
		Sources: m.clusterPeers, Priority: fetch.SelectPriority(m.log.GetCommitted().Height, header.Height), HandleArrival: completeSection,
	})
	completeSection(nil)
}
