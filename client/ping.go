package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// A client compares the orderers of a cluster by pinging all of them at once. See journal/client-orderer-choice.md.
const (
	// A round of pings needs both minPingInterval and some submissions since the last one, so that
	// pings are a small part of any client's traffic. While an answer is late, overduePingInterval suffices.
	minPingInterval     = 2 * scanInterval
	overduePingInterval = 8 * scanInterval
	// An orderer is avoided if it answers half as late again as the f+1 fastest, by a margin within these limits.
	minSlowMargin, maxSlowMargin = 4 * time.Millisecond, 15 * time.Millisecond
	// silenceTimeout is how long an orderer that owes an answer may send nothing.
	silenceTimeout = 150 * time.Millisecond
	// silentConnectionTimeout is the silence after which the connection is replaced. TCP
	// cannot detect a proxy that acknowledges the data and no longer forwards it.
	silentConnectionTimeout = 10 * time.Second
	// A delay estimate moves by these fractions of its error. It falls slowly,
	// so that an orderer which stalls repeatedly is avoided between its stalls too.
	delayIncreaseDivisor = 2
	delayDecreaseDivisor = 24
	// maxDelaySample bounds the time for which one stall is remembered to about 100 rounds.
	maxDelaySample = 500 * time.Millisecond
)

// submissionsPerRound varies from round to round, so that rounds do not keep falling between an orderer's periodic stalls.
var submissionsPerRound = [...]int64{24, 13, 31, 18, 37, 16, 27}

var pingMessage = &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}

// delayMeter measures how fast the orderer of one connection answers. At most one ping is unanswered.
type delayMeter struct {
	// hasReceived is set by every message, and cleared by each scan.
	hasReceived atomic.Bool

	mutex sync.Mutex
	// pingSentAt is zero unless a ping is unanswered. The orderer has sent nothing since silentSince.
	pingSentAt, silentSince time.Time
	estimate                time.Duration
	hasSample               bool
}

func (m *delayMeter) resetEstimate() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pingSentAt, m.estimate, m.hasSample = time.Time{}, 0, false
}

// startPing reports whether a ping is to be sent.
func (m *delayMeter) startPing(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.pingSentAt.IsZero() {
		return false
	}
	m.pingSentAt, m.silentSince = now, now
	return true
}

func (m *delayMeter) finishPing(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pingSentAt.IsZero() {
		return
	}
	switch sample := min(now.Sub(m.pingSentAt), maxDelaySample); {
	case !m.hasSample:
		m.estimate = sample
	case sample > m.estimate:
		m.estimate += (sample - m.estimate) / delayIncreaseDivisor
	default:
		m.estimate -= (m.estimate - sample) / delayDecreaseDivisor
	}
	m.pingSentAt, m.hasSample = time.Time{}, true
}

// measureDelay returns the estimate, or the age of the unanswered ping if that is higher.
func (m *delayMeter) measureDelay(now time.Time) (delay time.Duration, isMeasured, isSilent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasReceived.Swap(false) {
		m.silentSince = now
	}
	if m.pingSentAt.IsZero() {
		return m.estimate, m.hasSample, false
	}
	return max(m.estimate, now.Sub(m.pingSentAt)), m.hasSample, now.Sub(m.silentSince) >= silenceTimeout+2*m.estimate
}

// getSilence returns for how long an orderer that owes an answer has sent nothing, as of the last measureDelay.
func (m *delayMeter) getSilence(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pingSentAt.IsZero() {
		return 0
	}
	return now.Sub(m.silentSince)
}

// closeIfSilent ends a connection that has carried neither a message nor a part of one for silentConnectionTimeout.
func (l *link) closeIfSilent(now time.Time) {
	current := l.state.Load().connection
	if current == nil || l.meter.getSilence(now) < silentConnectionTimeout {
		return
	}
	if reporter, canReport := current.(transferReporter); !canReport || now.Sub(reporter.GetLastTransferTime()) >= silentConnectionTimeout {
		_ = current.Close() // maintainConnection then dials again.
	}
}

// pingState is a cluster's comparison of its orderers.
type pingState struct {
	// The routes report their submissions since the last round, and an answer that is late.
	submissionCount atomic.Int64
	isAnswerOverdue atomic.Bool
	// slow and silent each hold an ordererSet.
	slow, silent atomic.Uint32
	// These belong to the scanning goroutine.
	lastRoundAt time.Time
	roundCount  int
}

func (p *pingState) isSlow(l *link) bool   { return ordererSet(p.slow.Load())&l.bit != 0 }
func (p *pingState) isSilent(l *link) bool { return ordererSet(p.silent.Load())&l.bit != 0 }

// compareOrderers updates the slow and the silent orderers. The reference is the delay of the
// orderer of rank f+1, so faulty orderers cannot make every honest one look slow.
func (c *cluster) compareOrderers(now time.Time) {
	var delays, measured []time.Duration
	var slow, silent ordererSet
	for _, l := range c.links {
		delay, isMeasured, isSilent := l.meter.measureDelay(now)
		if delays = append(delays, delay); isMeasured {
			measured = append(measured, delay)
		}
		if isSilent {
			silent |= l.bit
			l.closeIfSilent(now)
		}
	}
	slices.Sort(measured)
	for index, l := range c.links {
		if len(measured) > c.faultBound && delays[index] > addSlowMargin(measured[c.faultBound]) {
			slow |= l.bit
		}
	}
	c.pings.slow.Store(uint32(slow))
	c.pings.silent.Store(uint32(silent))
}

func addSlowMargin(reference time.Duration) time.Duration {
	return reference + min(max(reference/2, minSlowMargin), maxSlowMargin)
}

// pingOrderers starts a round if one is due.
func (c *cluster) pingOrderers(now time.Time) {
	p := &c.pings
	elapsed, isOverdue := now.Sub(p.lastRoundAt), p.isAnswerOverdue.Swap(false)
	hasEnoughTraffic := p.submissionCount.Load() >= submissionsPerRound[p.roundCount%len(submissionsPerRound)]
	isDue := elapsed >= minPingInterval && hasEnoughTraffic || elapsed >= overduePingInterval && isOverdue
	if !isDue {
		return
	}
	p.lastRoundAt = now
	p.roundCount++
	p.submissionCount.Store(0)
	for _, l := range c.links {
		if l.requestConnection(now).connection != nil && l.meter.startPing(now) && l.sendMessage(pingMessage, 0) != nil {
			// A full send queue counts as the longest delay.
			l.meter.finishPing(now.Add(maxDelaySample))
		}
	}
}
