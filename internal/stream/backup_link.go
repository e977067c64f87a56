package stream

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A batch is large if its submissions average 1/largeBatchDivisor of the checkpoint interval, or 4 KiB by default.
	largeBatchDivisor     = 4096
	maxCountedSubmissions = 32
	// If the first omission after a repetition is repeated too, a backup link carries large batches for a period, which then doubles each time.
	minBackupPeriod = 250 * time.Millisecond
	maxBackupPeriod = 8 * time.Second

	// A receiver allows the other senders minMissTimeout, and missTimePerByte for the block's batches.
	minMissTimeout  = 8 * time.Millisecond
	missTimePerByte = 20 * time.Nanosecond
)

// ComputeMissTimeout returns how long a receiver in shard waits for another sender's copy of a block whose delivery it could not use.
func ComputeMissTimeout(header *ledger.Header, shard int) time.Duration {
	byteCount := uint64(header.Sections[shard].ByteCount) + uint64(header.Sections[len(header.Sections)-1].ByteCount)
	return minMissTimeout + time.Duration(min(byteCount, ledger.MaxBlockBytes))*missTimePerByte
}

// backupLink is the state of a link from a filter to a receiver that gets its large batches from another filter of that row.
// It carries them in repetitions, and while that filter seems to have failed. A nil *backupLink always carries them.
type backupLink struct {
	// sentEnd follows the highest block that the link has carried.
	sentEnd uint64
	// The link carries large batches for period after repeatedAt, the time of the first repetition after an omission.
	repeatedAt time.Time
	period     time.Duration
	// firstOmittedHeight is the first block since repeatedAt whose delivery has omitted a batch, or zero.
	firstOmittedHeight uint64
}

func (b *backupLink) omitsLargeBatches(now time.Time) bool {
	return b != nil && timing.GetRemaining(b.period, b.repeatedAt, now) == 0
}

// noteDelivery reports whether the delivery of the block at height omits its large batches.
func (b *backupLink) noteDelivery(height uint64, hasLargeBatch bool, now time.Time) (omitsLarge bool) {
	switch {
	case b == nil:
	case height >= b.sentEnd:
		if b.sentEnd, omitsLarge = height+1, b.omitsLargeBatches(now); omitsLarge && hasLargeBatch && b.firstOmittedHeight == 0 {
			b.firstOmittedHeight = height
		}
	case b.firstOmittedHeight > 0:
		if b.period = min(max(2*b.period, minBackupPeriod), maxBackupPeriod); height > b.firstOmittedHeight {
			b.period = 0
		}
		b.repeatedAt, b.firstOmittedHeight = now, 0
	}
	return omitsLarge
}
