package delivery

import "time"

const (
	// The interval between two blocks may include idle time, or a faulty source's delay. It counts as transfer time
	// only up to the block's size at minTransferBytesPerSecond, and up to maxTransferTime.
	minTransferBytesPerSecond = 16 << 10
	maxTransferTime           = 8 * time.Second
)

// transferTimeEstimator keeps a decaying maximum of the transfer times of accepted blocks.
type transferTimeEstimator struct {
	acceptedAt time.Time
	estimate   time.Duration
}

func (e *transferTimeEstimator) recordBlock(now time.Time, byteCount int) {
	sizeLimit := time.Duration(byteCount) * time.Second / minTransferBytesPerSecond
	e.estimate = max(e.estimate*3/4, min(now.Sub(e.acceptedAt), sizeLimit, maxTransferTime))
	e.acceptedAt = now
}

// extendTimeout returns timeout, or the transfer time of two blocks if that is longer.
func (e *transferTimeEstimator) extendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, 2*e.estimate)
}
