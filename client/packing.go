package client

import (
	"container/heap"
	"maps"
	"time"
)

// A signature costs the client and the orderers more than all else that they do for a small transaction. If many identities
// of a route submit often, each of them therefore collects its calls for a packing interval. See journal/client-cost.md.
const (
	// packingIntervalPerSender keeps the frequent senders of a route near 4,000 submissions per second together.
	packingIntervalPerSender = 250 * time.Microsecond
	// The interval is at most 1/packingIntervalDivisor of the route's latency, and at most maxPackingInterval.
	packingIntervalDivisor = 6
	maxPackingInterval     = 32 * time.Millisecond
	// The interval is also at most packedGapCount of the sender's mean gaps, since further calls would save little each.
	packedGapCount = 5
	// gapSmoothing is the number of recent calls that a sender's mean gap mostly depends on.
	gapSmoothing = 8
	// senderLifetime is how long a route remembers a sender without calls.
	senderLifetime = time.Second
)

// sender is a route's state for one batchKey.
type sender struct {
	// open is the unsigned request that takes further calls, or nil.
	open       *request
	lastCallAt time.Time
	meanGap    time.Duration
	// isFrequent is set if a further call is expected within the longest packing interval.
	isFrequent bool
}

// packer holds back the requests of frequent senders. Any other sender waits for nothing.
type packer struct {
	senders       map[batchKey]*sender
	frequentCount int
	prunedAt      time.Time
	// collecting holds the requests that join the sendQueue's waiting ones at their readyAt, oldest first.
	collecting []*request
}

// recordCall returns the sender of key, and the time for which a new request of it is to collect calls.
func (p *packer) recordCall(key batchKey, latency time.Duration, now time.Time) (*sender, time.Duration) {
	const maxGap = 4 * maxPackingInterval
	s := p.senders[key]
	if s == nil {
		s = &sender{meanGap: maxGap}
		p.senders[key] = s
	}
	s.meanGap += (min(now.Sub(s.lastCallAt), maxGap) - s.meanGap) / gapSmoothing
	s.lastCallAt = now
	maxInterval := min(latency/packingIntervalDivisor, maxPackingInterval)
	p.setFrequent(s, s.meanGap < maxInterval)
	interval := min(time.Duration(p.frequentCount)*packingIntervalPerSender, packedGapCount*s.meanGap, maxInterval)
	if interval <= max(s.meanGap, minFlushInterval) {
		return s, 0
	}
	return s, interval
}

func (p *packer) setFrequent(s *sender, isFrequent bool) {
	if s.isFrequent {
		p.frequentCount--
	}
	if s.isFrequent = isFrequent; isFrequent {
		p.frequentCount++
	}
}

func (p *packer) pruneSenders(now time.Time) {
	if now.Sub(p.prunedAt) < senderLifetime {
		return
	}
	p.prunedAt = now
	maps.DeleteFunc(p.senders, func(_ batchKey, s *sender) bool {
		isIdle := s.open == nil && now.Sub(s.lastCallAt) >= senderLifetime
		p.setFrequent(s, s.isFrequent && !isIdle)
		return isIdle
	})
}

// releaseCollected moves the requests whose packing interval has ended to waiting.
func (p *packer) releaseCollected(waiting *requestHeap, now time.Time) {
	for len(p.collecting) > 0 && !now.Before(p.collecting[0].readyAt) {
		heap.Push(waiting, p.collecting[0])
		p.collecting[0], p.collecting = nil, p.collecting[1:]
	}
}
