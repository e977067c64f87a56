package consensus

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A voter times one batch of each sender at a time, and starts at most one per minSamplePeriod.
	minSamplePeriod = 120 * time.Millisecond
	// sampleTimeout abandons a batch. The leader timeout covers one that is never ordered.
	sampleTimeout = 2 * time.Second
	// A leader is slow if it was late with minLateCount of a sender's last 8 samples.
	minLateCount       = 5
	latencySampleCount = 13
	// A block's votes take at most this many round trips, and as many syncs or other jobs.
	nodeDelaysPerRound = 3
	// A batch may take allowedRoundCount times the expected time of a block's votes: to reach the
	// leader and return in a proposal, for the previous block's votes, and for those of its own.
	allowedRoundCount = 3
	turnaroundMargin  = 10 * time.Millisecond
	// A block of more than 1/largeBlockDivisor of either limit explains a delay by itself.
	largeBlockDivisor = 4
)

// latencyBaseline is a time from a vote to its commit, with the result of getNodeDelay when it was measured.
type latencyBaseline struct{ commitLatency, nodeDelay time.Duration }

var unknownBaseline = latencyBaseline{commitLatency: math.MaxInt64 / 2}

func (b latencyBaseline) predictCommitLatency(nodeDelay time.Duration) time.Duration {
	return b.commitLatency + nodeDelaysPerRound*max(nodeDelay-b.nodeDelay, 0)
}

// batchSampler times the batches of one sender in one term. Senders are kept apart,
// so that a leader cannot hide a delay by ordering its accomplices' batches promptly.
type batchSampler struct {
	sender ledger.NodeID
	// The batch that is being timed, if isTiming is set.
	isTiming      bool
	digest        ledger.Hash
	sentAt        time.Time
	blockInterval time.Duration
	// lateSamples has a bit for each recent sample, which is set if that exceeded its allowance.
	lateSamples uint8
}

// turnaroundMonitor compares the time from sending the leader a batch to its commit with an allowance that
// the leader cannot raise. It finds a faulty leader, which may answer every ping promptly.
type turnaroundMonitor struct {
	samplers []*batchSampler
	// isSlow is set by each sample that shows the leader to be slow.
	isSlow bool

	// votedHeight is the block whose votes are being timed since votedAt, or zero.
	votedHeight uint64
	votedAt     time.Time
	// commitLatencies holds this term's times from a notarize vote to the commit.
	commitLatencies, syncLatencies *timing.MedianWindow
	// The lowest median of commitLatencies in this term, and in the last term that had one.
	baseline, previousBaseline latencyBaseline
}

func newTurnaroundMonitor() turnaroundMonitor {
	return turnaroundMonitor{
		commitLatencies: timing.NewMedianWindow(latencySampleCount),
		syncLatencies:   timing.NewMedianWindow(latencySampleCount),
		baseline:        unknownBaseline, previousBaseline: unknownBaseline,
	}
}

func (m *turnaroundMonitor) startTerm() {
	if m.baseline != unknownBaseline {
		m.previousBaseline, m.baseline = m.baseline, unknownBaseline
	}
	m.samplers, m.isSlow, m.votedHeight = nil, false, 0
	m.commitLatencies.Reset()
}

func (m *turnaroundMonitor) startSample(sender ledger.NodeID, digest ledger.Hash, blockInterval time.Duration, now time.Time) {
	index := slices.IndexFunc(m.samplers, func(s *batchSampler) bool { return s.sender == sender })
	if index < 0 {
		index = len(m.samplers)
		m.samplers = append(m.samplers, &batchSampler{sender: sender})
	}
	s, period := m.samplers[index], minSamplePeriod
	if s.isTiming {
		period = sampleTimeout
	}
	if timing.GetRemaining(period, s.sentAt, now) == 0 {
		s.isTiming, s.digest, s.sentAt, s.blockInterval = true, digest, now, blockInterval
	}
}

func (m *turnaroundMonitor) noteVote(height uint64, now time.Time) {
	if m.votedHeight == 0 {
		m.votedHeight, m.votedAt = height, now
	}
}

// noteCommit takes a committed block, and the current round trip within this voter's cluster.
func (m *turnaroundMonitor) noteCommit(block *Block, roundTrip time.Duration, now time.Time) {
	header := block.Header
	if m.votedHeight != 0 && header.Height >= m.votedHeight {
		m.votedHeight = 0
		m.commitLatencies.AddSample(max(now.Sub(m.votedAt), 0))
		if median := m.commitLatencies.GetMedian(); m.commitLatencies.IsFull() && median < m.baseline.commitLatency {
			m.baseline = latencyBaseline{median, m.getNodeDelay(roundTrip)}
		}
	}
	isLarge := header.CountBytes() > ledger.MaxBlockBytes/largeBlockDivisor ||
		header.CountTransactions() > ledger.MaxTransactionsPerBlock/largeBlockDivisor
	for _, s := range m.samplers {
		s.isTiming = s.isTiming && !isLarge
		if s.isTiming && block.containsBatch(s.digest) {
			s.isTiming = false
			allowance := s.blockInterval + allowedRoundCount*m.getRoundDuration(roundTrip) + turnaroundMargin
			s.lateSamples <<= 1
			if now.Sub(s.sentAt) > allowance {
				s.lateSamples |= 1
			}
			m.isSlow = m.isSlow || bits.OnesCount8(s.lateSamples) >= minLateCount
		}
	}
}

// areVotesSlow reports whether votes take far longer than they have, although this cluster's nodes are no slower.
func (m *turnaroundMonitor) areVotesSlow(roundTrip time.Duration) bool {
	return m.commitLatencies.IsFull() && m.commitLatencies.GetMedian() > 2*m.getRoundDuration(roundTrip)+turnaroundMargin
}

// getNodeDelay rises when every node becomes slow. No leader or relay affects it.
func (m *turnaroundMonitor) getNodeDelay(roundTrip time.Duration) time.Duration {
	return roundTrip + m.syncLatencies.GetMedian()
}

// getRoundDuration returns the time that a block's votes may take.
func (m *turnaroundMonitor) getRoundDuration(roundTrip time.Duration) time.Duration {
	nodeDelay := m.getNodeDelay(roundTrip)
	predicted := min(m.baseline.predictCommitLatency(nodeDelay), m.previousBaseline.predictCommitLatency(nodeDelay))
	return min(m.commitLatencies.GetMedian(), predicted) + nodeDelay
}
