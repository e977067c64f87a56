package client

import (
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/retry"
	"pinegate.example/cordon/internal/timing"
)

const (
	initialTimeout, minTimeout = retry.InitialTimeout, retry.MinTimeout
	maxSmallSubmissionBytes    = retry.MaxSmallBytes
	// maxTransferTime bounds how long transfers extend the timeout of a request that has timed out before.
	maxTransferTime = 8 * submissionLifetime

	minBackoff = 10 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// computeMaxTransferTime returns how long r and the bytes ahead of it take at minTransferBytesPerSecond.
func (r *request) computeMaxTransferTime() time.Duration {
	return min(time.Duration(r.entry.bytesAhead+r.entry.byteCount)*time.Second/minTransferBytesPerSecond, submissionLifetime)
}

// isInTransit reports whether r or its reply may be the large message that its connection is transferring, or behind it.
// A faulty orderer can feign a transfer, so one counts only for as long as it takes at minTransferBytesPerSecond.
// Each timeout of r doubles that time.
func (r *request) isInTransit(now time.Time) bool {
	if r.entry.byteCount <= maxSmallSubmissionBytes {
		return false
	}
	return now.Sub(r.sentAt) < timing.ComputeBackoff(r.computeMaxTransferTime(), maxTransferTime, r.timeoutCount) && r.link.isTransferring(now)
}

// computeBackoff returns an exponential delay with jitter.
func computeBackoff(retryCount int) time.Duration {
	return addJitter(timing.ComputeBackoff(minBackoff, maxBackoff, retryCount))
}

func addJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }
