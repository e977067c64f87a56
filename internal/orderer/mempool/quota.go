package mempool

import "pinegate.example/cordon/internal/ledger"

// maxSmallReadBytes is the size up to which a batch with reads may use the part of readQuota above largeReadQuota.
const maxSmallReadBytes = 64 << 10

var (
	// forwardQuota bounds the batches that a voter times, and that one retransmission names.
	forwardQuota = usage{batchCount: 256, byteCount: ledger.MaxBlockBytes}
	// An origin admits only light clients past outboxQuota, and none past outboxLimit.
	outboxQuota = usage{batchCount: 1024, byteCount: 2 * ledger.MaxBlockBytes}
	outboxLimit = usage{batchCount: 1536, byteCount: 3 * ledger.MaxBlockBytes}
	// Batches with reads stay below outboxQuota, even with one batch of ledger.MaxBatchBytes past largeReadQuota.
	readQuota      = usage{batchCount: 768, byteCount: 7 * ledger.MaxBlockBytes / 4}
	largeReadQuota = usage{batchCount: 768, byteCount: ledger.MaxBlockBytes}
	// originQuota bounds one origin's batches in a shard pool. It has room for those of a lost outbox.
	originQuota = usage{batchCount: 2048, byteCount: 6 * ledger.MaxBlockBytes}
	// A relay in a lane can name any origin. Past relayQuota in all, each origin has only an equal part of that.
	relayQuota = usage{batchCount: 8192, byteCount: 24 * ledger.MaxBlockBytes}
	// senderQuota covers a sender's own unordered batches and those that it forwards,
	// so a leader never drops a batch that an honest voter is timing.
	senderQuota = usage{batchCount: 2560, byteCount: 6 * ledger.MaxBlockBytes}
)

// usage is an amount of queued batches, or a limit on it.
type usage struct{ batchCount, byteCount int }

func (u usage) add(summary *ledger.BatchSummary) usage {
	return usage{u.batchCount + 1, u.byteCount + summary.ByteCount}
}

func (u usage) subtract(summary *ledger.BatchSummary) usage {
	return usage{u.batchCount - 1, u.byteCount - summary.ByteCount}
}

func (u usage) divide(partCount int) usage {
	return usage{u.batchCount / partCount, u.byteCount / partCount}
}

func (u usage) hasReached(limit usage) bool {
	return u.batchCount >= limit.batchCount || u.byteCount >= limit.byteCount
}
