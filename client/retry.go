package client

import (
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// initialTimeout applies until a route has a latency sample.
	initialTimeout = time.Second
	// minTimeout leaves time to replace a silent orderer that is also the leader within a second.
	minTimeout = 300 * time.Millisecond
	maxTimeout = 8 * time.Second
	// The timeout of a submission up to maxSmallSubmissionBytes doubles only to maxSmallTimeout, so that
	// it is resent soon after an outage. A larger one may need the time to cross a slow link.
	maxSmallTimeout         = time.Second
	maxSmallSubmissionBytes = 64 << 10
	// minOrderedBytesPerSecond also gives a larger one time to reach the other members, since each resend adds a copy.
	minOrderedBytesPerSecond = 256 << 10
	// maxTransferTime bounds how long transfers extend the timeout of a request that has timed out before.
	maxTransferTime = 8 * submissionLifetime

	minBackoff = 10 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// retryPolicy decides when one route's unanswered requests are sent again. A cluster that is
// slow or stalled gets one retry per quarter timeout, however many are pending.
type retryPolicy struct {
	latency    timing.LatencyEstimator
	answeredAt time.Time
	probedAt   time.Time
	// newestAnsweredSend is the latest send time of an answered request. A request
	// sent before overtakenBefore, its value at the previous scan, was probably lost.
	newestAnsweredSend, overtakenBefore time.Time
}

func (p *retryPolicy) recordAnswer(sentAt, now time.Time) {
	p.latency.AddSample(now.Sub(sentAt))
	p.answeredAt = now
	if sentAt.After(p.newestAnsweredSend) {
		p.newestAnsweredSend = sentAt
	}
}

func (p *retryPolicy) finishScan() { p.overtakenBefore = p.newestAnsweredSend }

func (p *retryPolicy) getTimeout() time.Duration {
	if p.answeredAt.IsZero() {
		return initialTimeout
	}
	return min(max(2*p.latency.GetSmoothed()+4*p.latency.GetDeviation(), minTimeout), maxTimeout)
}

// claimTimeout reports whether r, which an orderer holds, is to be sent to another.
// An overdue request is resent if a later one was answered. Otherwise it may only be
// queued, so it is resent as a probe, whose answer then releases the others.
func (p *retryPolicy) claimTimeout(r *request, now time.Time) bool {
	timeout := p.getTimeout()
	age := now.Sub(r.sentAt)
	limit := maxTimeout
	if len(r.sealed.Encoded) <= maxSmallSubmissionBytes {
		limit = max(timeout, maxSmallTimeout)
	} else {
		age -= time.Duration(len(r.sealed.Encoded)) * time.Second / minOrderedBytesPerSecond
	}
	if age < timing.ComputeBackoff(timeout, limit, r.timeoutCount) {
		return false
	}
	if r.sentAt.Before(p.overtakenBefore) {
		return true
	}
	if p.isDraining(now) && age < maxTimeout || now.Sub(p.probedAt) < timeout/4 {
		return false
	}
	p.probedAt = now
	return true
}

// isDraining reports whether the route has had an answer within its timeout.
func (p *retryPolicy) isDraining(now time.Time) bool { return now.Sub(p.answeredAt) < p.getTimeout() }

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
