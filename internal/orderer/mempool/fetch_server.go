package mempool

import (
	"cmp"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

// maxReadBytesPerFetch bounds the blocks that are read for one request, of which it may ask for small parts.
const maxReadBytesPerFetch = 4 * maxFetchedBytes

// maxSharedBodyBytes bounds a body that shares the message of an answer with others.
const maxSharedBodyBytes = 16 << 10

// From maxWaitingDigestBytes, a throttled peer's further requests for offered bodies are dropped.
const maxWaitingDigestBytes = 128 << 10

func (m *Mempool) handleFetch(from ledger.NodeID, request *wire.BatchFetch) error {
	digestBytes := len(request.OfferedDigests)
	for _, block := range request.Blocks {
		digestBytes += len(block.Digests)
	}
	if len(request.Blocks) > maxFetchedBlocks || digestBytes > maxFetchedBytes ||
		len(request.Blocks) > 0 && from.Cluster() != m.Self.Cluster() {
		return errors.New("batch fetch is too large, or asks another cluster for committed batches")
	}
	// The throttle keeps only a peer's last request, but the peer sends one for each offer.
	if waiting := m.waitingDigests[from]; len(waiting) < maxWaitingDigestBytes {
		m.waitingDigests[from] = append(waiting, request.OfferedDigests...)
	}
	m.throttle.ServeAsync(from, func(finish func(int)) {
		request.OfferedDigests = m.waitingDigests[from]
		delete(m.waitingDigests, from)
		m.serveFetch(from, request, func(costBytes int) { finish(digestBytes + costBytes) })
	})
	return nil
}

// serveFetch calls finish with the cost of its response in bytes.
func (m *Mempool) serveFetch(from ledger.NodeID, request *wire.BatchFetch, finish func(costBytes int)) {
	var unordered []*ledger.Batch
	costBytes := 0
	addUnordered := func(digests []byte) {
		for digest := range ledger.SplitDigests(digests) {
			if batch := m.findUnordered(from, digest); batch != nil && costBytes < outboxLimit.byteCount {
				unordered, costBytes = append(unordered, batch), costBytes+batch.ByteCount
			}
		}
	}
	addUnordered(request.OfferedDigests)
	var heights []uint64
	isRequested := map[ledger.Hash]bool{}
	for _, block := range request.Blocks {
		if block.Height == 0 || block.Height > m.log.GetCommitted().Height {
			addUnordered(block.Digests)
			continue
		}
		heights = append(heights, block.Height)
		for digest := range ledger.SplitDigests(block.Digests) {
			isRequested[digest] = true
		}
	}
	if from.Cluster().Company != m.Self.Cluster().Company {
		unordered = m.getResponseQueue(from).addRequests(m, unordered, request.Overdue)
	}
	m.sendBodies(ledger.EncodeBatches(unordered), request.Overdue, from)
	if len(heights) == 0 {
		finish(costBytes)
		return
	}
	m.log.ReadShardBatches(heights, maxReadBytesPerFetch-costBytes, func(batches []*ledger.Batch) {
		var bodies [][]byte
		for _, batch := range batches {
			costBytes += batch.ByteCount
			if isRequested[batch.Digest] {
				bodies = append(bodies, batch.Encoded)
			}
		}
		m.sendBodies(bodies, false, from)
		finish(costBytes + len(heights)*peers.BlockReadCostBytes)
	})
}

// sendBodies sends each large body in a message of its own, which the link drops if it still holds a copy.
func (m *Mempool) sendBodies(bodies [][]byte, isOverdue bool, to ledger.NodeID) {
	bodies = slices.DeleteFunc(bodies, func(body []byte) bool {
		if len(body) > maxSharedBodyBytes {
			m.sendBatches(&wire.Batches{Batches: [][]byte{body}, Overdue: isOverdue}, to)
		}
		return len(body) > maxSharedBodyBytes
	})
	for chunk := range slices.Chunk(bodies, ledger.MaxBatchesPerBlock) {
		m.sendBatches(&wire.Batches{Batches: chunk, Overdue: isOverdue}, to)
	}
}

// findUnordered returns a batch that is not committed here and that requester may have, or nil.
func (m *Mempool) findUnordered(requester ledger.NodeID, digest ledger.Hash) *ledger.Batch {
	batch := cmp.Or(m.outbox.findBody(digest), m.shardPool.findBody(digest))
	if batch == nil && m.pool != nil {
		return m.pool.findBody(digest)
	}
	if batch != nil && m.isRemote(&batch.BatchSummary) && requester.Cluster() != m.Self.Cluster() {
		return nil
	}
	return batch
}
