package client

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// The large requests in flight may take minLargeWindowBytes, or what was answered in one largeWindowPeriod.
	minLargeWindowBytes = 2 << 20
	largeWindowPeriod   = 4 * time.Second
	// A faulty orderer can feign a transfer, so a transfer extends a timeout only by what it takes at
	// minTransferBytesPerSecond, up to submissionLifetime. Each timeout of a request doubles its extension.
	minTransferBytesPerSecond = 64 << 10
	maxTransferTime           = 8 * submissionLifetime
	// latencyMargin multiplies an estimated latency, since later requests on other connections share the link.
	latencyMargin = 1.5
	// Each answer takes 1/sampleDecayDivisor off the weight of the earlier ones.
	sampleDecayDivisor = 8
	// overloadIdleTime bounds how long an estimate that is too high can leave the link idle.
	overloadIdleTime = 500 * time.Millisecond
	// maxOverloadTime bounds how long such an estimate can delay calls after the last missed deadline.
	maxOverloadTime = time.Minute
)

// largeRequests tracks those requests in a route's window whose transactions and reservations exceed
// maxSmallSubmissionBytes. It limits their bytes, so that none expires in the queue of a slow link.
type largeRequests struct {
	entries   map[*request]largeRequest
	byteCount int
	// answeredBytes covers the time since periodStart, and previousAnsweredBytes the period before it.
	periodStart                          time.Time
	answeredBytes, previousAnsweredBytes int
	// missedDeadlineAt is when a call of an entry last timed out. It is reset once entries was empty for overloadIdleTime.
	missedDeadlineAt  time.Time
	removedAt         time.Time
	lastAnsweredBytes int
	// Entries of sampledBytes were answered in sampledTime, which ends at sampledAt and omits the times without an entry.
	sampledBytes int
	sampledTime  time.Duration
	sampledAt    time.Time
}

type largeRequest struct {
	byteCount int
	// transferTime also covers the requests that were in flight before this one.
	transferTime time.Duration
}

func countTransferBytes(calls ...*call) (byteCount int) {
	for _, pending := range calls {
		byteCount += len(pending.transaction.Encoded) + pending.reservedBytes
	}
	return byteCount
}

func (l *largeRequests) addRequest(r *request) {
	byteCount := countTransferBytes(r.calls...)
	if byteCount <= maxSmallSubmissionBytes {
		return
	}
	if l.entries == nil {
		l.entries = map[*request]largeRequest{}
	}
	if l.byteCount == 0 {
		if l.sampledAt = time.Now(); l.sampledAt.Sub(l.removedAt) >= overloadIdleTime {
			l.missedDeadlineAt, l.sampledBytes, l.sampledTime = time.Time{}, 0, 0
		}
	}
	l.byteCount += byteCount
	l.entries[r] = largeRequest{byteCount, min(time.Duration(l.byteCount)*time.Second/minTransferBytesPerSecond, submissionLifetime)}
}

func (l *largeRequests) removeRequest(r *request) {
	if entry, isLarge := l.entries[r]; isLarge {
		l.byteCount, l.removedAt = l.byteCount-entry.byteCount, time.Now()
		delete(l.entries, r)
	}
}

// recordAnswer precedes removeRequest.
func (l *largeRequests) recordAnswer(r *request, now time.Time) {
	if now.Sub(l.periodStart) > largeWindowPeriod {
		l.periodStart, l.previousAnsweredBytes, l.answeredBytes = now, l.answeredBytes, 0
	}
	if entry, isLarge := l.entries[r]; isLarge {
		l.answeredBytes += entry.byteCount
		l.sampledBytes += entry.byteCount - l.sampledBytes/sampleDecayDivisor
		l.sampledTime += now.Sub(l.sampledAt) - l.sampledTime/sampleDecayDivisor
		l.sampledAt, l.lastAnsweredBytes = now, entry.byteCount
	}
}

func (l *largeRequests) recordMissedDeadline(r *request, now time.Time) {
	if _, isLarge := l.entries[r]; isLarge {
		l.missedDeadlineAt = now
	}
}

func (l *largeRequests) isOverloaded(now time.Time) bool {
	return now.Sub(l.missedDeadlineAt) < maxOverloadTime && (l.byteCount > 0 || now.Sub(l.removedAt) < overloadIdleTime)
}

// estimateLatency returns the time until a further request of byteCount would be answered.
func (l *largeRequests) estimateLatency(byteCount int) time.Duration {
	return time.Duration(latencyMargin * float64(l.sampledTime) * float64(l.byteCount+byteCount) / float64(max(l.sampledBytes, 1)))
}

func (l *largeRequests) hasRoom() bool {
	return l.byteCount < max(minLargeWindowBytes, l.answeredBytes, l.previousAnsweredBytes)
}

// isInTransit reports whether r or its reply may be among the bytes that its connection is transferring.
func (l *largeRequests) isInTransit(r *request, now time.Time) bool {
	entry, isLarge := l.entries[r]
	return isLarge && now.Sub(r.sentAt) < timing.ComputeBackoff(entry.transferTime, maxTransferTime, r.timeoutCount) &&
		r.link.isTransferring(now)
}
