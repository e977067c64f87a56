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
)

// largeRequests tracks those requests in a route's window whose transactions and reservations exceed
// maxSmallSubmissionBytes. It limits their bytes, so that none expires in the queue of a slow link.
type largeRequests struct {
	entries   map[*request]largeRequest
	byteCount int
	// answeredBytes covers the time since periodStart, and previousAnsweredBytes the period before it.
	periodStart                          time.Time
	answeredBytes, previousAnsweredBytes int
}

type largeRequest struct {
	byteCount int
	// transferTime also covers the requests that were in flight before this one.
	transferTime time.Duration
}

func (l *largeRequests) addRequest(r *request) {
	byteCount := 0
	for _, pending := range r.calls {
		byteCount += len(pending.transaction.Encoded) + pending.reservedBytes
	}
	if byteCount <= maxSmallSubmissionBytes {
		return
	}
	if l.entries == nil {
		l.entries = map[*request]largeRequest{}
	}
	l.byteCount += byteCount
	l.entries[r] = largeRequest{byteCount, min(time.Duration(l.byteCount)*time.Second/minTransferBytesPerSecond, submissionLifetime)}
}

func (l *largeRequests) removeRequest(r *request) {
	l.byteCount -= l.entries[r].byteCount
	delete(l.entries, r)
}

// recordAnswer precedes removeRequest.
func (l *largeRequests) recordAnswer(r *request, now time.Time) {
	if now.Sub(l.periodStart) > largeWindowPeriod {
		l.periodStart, l.previousAnsweredBytes, l.answeredBytes = now, l.answeredBytes, 0
	}
	l.answeredBytes += l.entries[r].byteCount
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
