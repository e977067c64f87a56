// Package retry decides when a client sends an unanswered submission again. The SDK and the simulator share it.
package retry

import (
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// ScanInterval is the time between a client's checks of its unanswered submissions.
	ScanInterval = 25 * time.Millisecond
	// InitialTimeout applies until a route has a latency sample.
	InitialTimeout = time.Second
	// MinTimeout leaves time to replace a silent orderer that is also the leader within a second.
	MinTimeout = 300 * time.Millisecond
	maxTimeout = 8 * time.Second
	// MaxSmallBytes bounds the submissions whose timeout doubles only to maxSmallTimeout, so that
	// they are resent soon after an outage. A larger one may need the time to cross a slow link.
	MaxSmallBytes   = 64 << 10
	maxSmallTimeout = time.Second
	// minOrderedBytesPerSecond also gives a larger one time to reach the other members, since each resend adds a copy.
	minOrderedBytesPerSecond = 256 << 10
)

// Policy covers one route, which is one shard of one collection. A cluster that is
// slow or stalled gets one retry per quarter timeout, however many submissions are pending.
type Policy struct {
	latency    timing.LatencyEstimator
	answeredAt time.Time
	probedAt   time.Time
	// newestAnsweredSend is the latest send time of an answered submission. One that was
	// sent before overtakenBefore, its value at the previous scan, was probably lost.
	newestAnsweredSend, overtakenBefore time.Time
}

// RecordAnswer takes the answer to a submission that was sent at sentAt.
func (p *Policy) RecordAnswer(sentAt, now time.Time) {
	p.latency.AddSample(now.Sub(sentAt))
	p.answeredAt = now
	if sentAt.After(p.newestAnsweredSend) {
		p.newestAnsweredSend = sentAt
	}
}

// FinishScan follows the calls of ClaimTimeout for all pending submissions.
func (p *Policy) FinishScan() { p.overtakenBefore = p.newestAnsweredSend }

// GetLatency returns the smoothed time from a send to its answer.
func (p *Policy) GetLatency() time.Duration { return p.latency.GetSmoothed() }

// GetAnsweredAt returns the time of the last answer, or zero.
func (p *Policy) GetAnsweredAt() time.Time { return p.answeredAt }

// GetTimeout returns the age from which a submission's first copy is overdue.
func (p *Policy) GetTimeout() time.Duration {
	if p.answeredAt.IsZero() {
		return InitialTimeout
	}
	return min(max(2*p.latency.GetSmoothed()+4*p.latency.GetDeviation(), MinTimeout), maxTimeout)
}

// ClaimTimeout reports whether a submission that an orderer holds, and that has timed out timeoutCount times, is to be
// sent to another. An overdue one is resent if a later one was answered. Otherwise it may only be queued, so it is
// resent as a probe, whose answer then releases the others.
func (p *Policy) ClaimTimeout(sentAt time.Time, byteCount, timeoutCount int, now time.Time) bool {
	timeout, age, limit := p.GetTimeout(), now.Sub(sentAt), maxTimeout
	if byteCount <= MaxSmallBytes {
		limit = max(timeout, maxSmallTimeout)
	} else {
		age -= time.Duration(byteCount) * time.Second / minOrderedBytesPerSecond
	}
	if age < timing.ComputeBackoff(timeout, limit, timeoutCount) {
		return false
	}
	if sentAt.Before(p.overtakenBefore) {
		return true
	}
	if p.IsDraining(now) && age < maxTimeout || now.Sub(p.probedAt) < timeout/4 {
		return false
	}
	p.probedAt = now
	return true
}

// IsDraining reports whether the route has had an answer within its timeout.
func (p *Policy) IsDraining(now time.Time) bool { return now.Sub(p.answeredAt) < p.GetTimeout() }
