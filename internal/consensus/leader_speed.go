package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A voter complains about speed only once a term has lasted for its minimum duration. That doubles
	// with each term, and resets once a leader has been fast for stablePeriod.
	minTermDuration = 500 * time.Millisecond
	maxTermDuration = time.Minute
	stablePeriod    = 10 * time.Second
	// A leader change costs as much as several blocks, so a leader whose round trip is slow stays until it has
	// delayed minDelayedBlockCount in a row. One busy orderer then does not lose all of its idle collections at once.
	minDelayedBlockCount = 5
	// A block interval above maxOutlierInterval means that a member is overloaded. Round trips then differ by
	// chance, and each leader change adds load. The turnaround still reveals a leader that delays batches.
	maxOutlierInterval = 125 * time.Millisecond
	// leadingMargin is added to twice the excess that the work of leading has caused.
	leadingMargin = 5 * time.Millisecond
	// Within jitterOnsetTime of a term's start, most samples of its leader's jitter precede the work of leading.
	jitterOnsetTime = 2 * time.Second
	// A complaint about speed is repeated with a backoff between these periods.
	minSpeedComplaintPeriod = 250 * time.Millisecond
	maxSpeedComplaintPeriod = complaintLifetime / 2
)

// leaderSpeedState decides when a leader that still commits blocks is too slow. See journal/leader-speed.md.
type leaderSpeedState struct {
	turnaround   turnaroundMonitor
	termDuration timing.Backoff
	repetition   timing.Backoff
	// slowAt is when the leader was last found slow, or when its term started.
	termStartedAt, slowAt time.Time
	// outlierTerm is the last term with a commit whose leader was an outlier, at outlierAt.
	outlierTerm uint64
	outlierAt   time.Time
	// delayedBlockCount is the number of consecutive blocks that committed while this leader's round trip was slow.
	delayedBlockCount int
	// toleratedExcess is positive if the work of leading explains that much of this leader's round trip.
	toleratedExcess time.Duration
}

func (r *Replica) initializeLeaderSpeed() {
	r.speed = leaderSpeedState{
		turnaround:   newTurnaroundMonitor(),
		termDuration: timing.Backoff{Initial: minTermDuration, Max: maxTermDuration},
		repetition:   timing.Backoff{Initial: minSpeedComplaintPeriod, Max: maxSpeedComplaintPeriod},
	}
}

func (s *leaderSpeedState) resetTermDurationIfStable(now time.Time) {
	if timing.GetRemaining(stablePeriod, s.slowAt, now) == 0 {
		s.termDuration.Reset()
	}
}

// startTerm counts every term that had a commit, whatever ended it, so that all voters back off together.
func (s *leaderSpeedState) startTerm(now time.Time, hadCommit bool) {
	s.resetTermDurationIfStable(now)
	if hadCommit {
		s.termDuration.IncreaseDelay()
	}
	s.termStartedAt, s.slowAt, s.toleratedExcess, s.delayedBlockCount = now, now, 0, 0
	s.repetition.Reset()
	s.turnaround.startTerm()
}

// TimeBatch may measure how long the leader takes to commit a batch that this voter got from sender. The voter
// must just have sent the leader all that it needs to order the batch. blockInterval is the pacing that an
// honest leader may be applying.
func (r *Replica) TimeBatch(sender ledger.NodeID, digest ledger.Hash, blockInterval time.Duration) {
	if r.IsVoting() && r.GetLeader() != r.Self {
		r.speed.turnaround.startSample(sender, digest, blockInterval+r.GetTimeoutExtension(), r.env.Now())
	}
}

// measureCommit takes each committed block.
func (r *Replica) measureCommit(block *Block) {
	r.speed.turnaround.noteCommit(block, r.Speeds.GetRoundTrip(), r.env.Now())
	if r.speed.delayedBlockCount++; !r.Speeds.IsSlow(r.GetLeader()) {
		r.speed.delayedBlockCount = 0
	}
}

// isLeaderOutlier reports whether the leader's round trip is slow, and another orderer would do better. If
// a leader becomes slow just after it has replaced a slow one, the cause is the work of leading.
func (r *Replica) isLeaderOutlier() bool {
	s, leader := &r.speed, r.GetLeader()
	if r.GetBlockInterval != nil && r.GetBlockInterval() > maxOutlierInterval {
		return false
	}
	if isSlow := r.Speeds.IsSlow(leader); !isSlow || r.rules.Term > r.getCommittedTerm() {
		return isSlow
	}
	if s.delayedBlockCount < minDelayedBlockCount {
		return false
	}
	now, excess := r.env.Now(), r.Speeds.GetExcess(leader)
	followsOutlier := s.outlierTerm < r.rules.Term && timing.GetRemaining(stablePeriod, s.outlierAt, now) > 0
	wasSlowBeforeTerm := r.Speeds.HasHighJitter(leader) && timing.GetRemaining(jitterOnsetTime, s.termStartedAt, now) > 0
	if followsOutlier && s.toleratedExcess == 0 && !wasSlowBeforeTerm {
		s.toleratedExcess = 2*excess + leadingMargin
	}
	// The tolerance expires, since the cause may have been the machine after all.
	if s.toleratedExcess > 0 && timing.GetRemaining(maxTermDuration, s.termStartedAt, now) > 0 && excess <= s.toleratedExcess+r.Speeds.GetRoundTrip() {
		return false
	}
	s.outlierTerm, s.outlierAt = r.rules.Term, now
	return true
}

// checkLeaderSpeed complains about a leader that is slower than its cluster's other orderers, or that delays batches.
func (r *Replica) checkLeaderSpeed() {
	s := &r.speed
	isOutlier := r.isLeaderOutlier()
	if !isOutlier && !s.turnaround.isSlow {
		return
	}
	s.turnaround.isSlow = false
	now := r.env.Now()
	s.resetTermDurationIfStable(now)
	s.slowAt = now
	// A slow successor is skipped at once. Of more successors than may be faulty, each gets its timeout.
	failedTermCount := r.rules.Term - r.getCommittedTerm()
	switch {
	case failedTermCount > uint64(r.committee.countSeats()*r.committee.faults):
	case failedTermCount == 0 && timing.GetRemaining(s.termDuration.GetDelay(), s.termStartedAt, now) > 0:
	case timing.GetRemaining(s.repetition.GetDelay(), r.complainedAt, now) > 0:
	default:
		if r.complainedAt.IsZero() {
			r.env.Logger().Info("slow leader", "collection", r.Collection.Name,
				"leader", r.Directory.FormatNodeName(r.GetLeader()), "by_round_trip", isOutlier)
		}
		s.repetition.IncreaseDelay()
		r.Complain()
	}
}
