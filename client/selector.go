package client

import (
	"math/bits"
	"time"

	"pinegate.example/cordon/internal/timing"
)

// How long an orderer is avoided while another is available.
const (
	rejectionPenalty   = time.Second
	minTimeoutPenalty  = 30 * time.Second
	maxTimeoutPenalty  = 8 * time.Minute
	misbehaviorPenalty = 10 * time.Minute
	// An orderer that has reconnected may be catching up. It is avoided for one to two times recoveryPenalty.
	recoveryPenalty = 10 * time.Second
)

// spreadCount is how many transactions of a route an orderer gets before the next one shares the load. Below it, the
// cost of a further connection and of further batches would exceed that of admitting the transactions.
const spreadCount = 2048

// ordererSet holds one bit per orderer index.
type ordererSet uint32

func (s ordererSet) countMembers() int { return bits.OnesCount32(uint32(s)) }

// suspicion is one route's record of one orderer. Timeouts count per route,
// because a stalled collection says nothing about the orderer's others.
type suspicion struct {
	since, until time.Time
	timeoutCount int
	// silentSince is when the orderer's silence on abandoned requests began, or zero.
	silentSince time.Time
}

// ordererSelector chooses the orderer of one route. It returns to the preferred
// one when a penalty ends, so that failovers do not erode the spread of the load.
type ordererSelector struct {
	links          []*link
	pings          *pingState
	preferredIndex int
	// suspicions and heldCounts are indexed like links. heldCounts has the transactions in flight at each orderer.
	suspicions []suspicion
	heldCounts []int
}

// selectLink returns the connected orderer outside excluded with the lowest penalty. Among equals it takes the one whose
// suspicion ends first, or that holds the fewest multiples of spreadCount, and then the first in order of preference.
// It returns nil if there is none, or if a better one is about to connect.
func (s *ordererSelector) selectLink(now time.Time, excluded ordererSet) *link {
	var best *link
	var bestPenalty int
	for offset := range s.links {
		candidate := s.links[(s.preferredIndex+offset)%len(s.links)]
		if excluded&candidate.bit != 0 {
			continue
		}
		state := candidate.requestConnection(now)
		if state.isDialing(now) && (best == nil || bestPenalty > 0) {
			return nil
		}
		if state.connection == nil {
			continue
		}
		penalty := s.computePenalty(candidate, state, now)
		if penalty == 0 && s.heldCounts[candidate.index] < spreadCount {
			return candidate
		}
		if best == nil || penalty < bestPenalty || penalty == bestPenalty && s.isPreferable(candidate, best, penalty) {
			best, bestPenalty = candidate, penalty
		}
	}
	return best
}

// isPreferable compares two orderers that both have the given penalty.
func (s *ordererSelector) isPreferable(candidate, best *link, penalty int) bool {
	if penalty == 0 {
		return s.heldCounts[candidate.index]/spreadCount < s.heldCounts[best.index]/spreadCount
	}
	return s.suspicions[candidate.index].until.Before(s.suspicions[best.index].until)
}

// computePenalty has one bit for each reason to avoid candidate. A reason outweighs all later ones.
func (s *ordererSelector) computePenalty(candidate *link, state *linkState, now time.Time) (penalty int) {
	record := &s.suspicions[candidate.index]
	isSuspected := record.until.After(now)
	for _, applies := range [...]bool{
		state.avoidUntil.After(now),
		s.hasStopped(candidate),
		isSuspected && record.timeoutCount > 0,
		s.pings.isSlow(candidate),
		isSuspected,
		state.recoveringUntil.After(now),
	} {
		if penalty *= 2; applies {
			penalty++
		}
	}
	return penalty
}

// isFailing reports whether candidate has recently misbehaved, stopped or left a request unanswered.
func (s *ordererSelector) isFailing(candidate *link, now time.Time) bool {
	record, state := &s.suspicions[candidate.index], candidate.state.Load()
	return state != nil && state.avoidUntil.After(now) || s.hasStopped(candidate) || record.until.After(now) && record.timeoutCount > 0
}

// hasStopped reports whether candidate sends nothing while other orderers answer pings.
func (s *ordererSelector) hasStopped(candidate *link) bool {
	return s.pings.isSilent(candidate) && s.pings.isSlow(candidate)
}

// isExhausted reports whether every orderer outside excluded has failed to connect.
func (s *ordererSelector) isExhausted(excluded ordererSet) bool {
	for _, candidate := range s.links {
		if excluded&candidate.bit == 0 && candidate.getError() == nil {
			return false
		}
	}
	return true
}

func (s *ordererSelector) recordRejection(from *link, now time.Time) {
	if record := &s.suspicions[from.index]; !record.until.After(now) {
		record.since, record.until = now, now.Add(rejectionPenalty)
	}
}

// recordTimeout counts the requests that were pending together as one timeout.
func (s *ordererSelector) recordTimeout(silent *link, sentAt, now time.Time) {
	if record := &s.suspicions[silent.index]; sentAt.After(record.since) || record.timeoutCount == 0 {
		penalty := timing.ComputeBackoff(minTimeoutPenalty, maxTimeoutPenalty, record.timeoutCount)
		record.since, record.until = now, now.Add(penalty)
		record.timeoutCount++
	}
}

// recordAbandonment takes a request that its callers gave up after a silence from silentSince on. Their deadlines may
// all precede the timeout, so the silence adds up over such requests, and counts as a timeout from minTimeout on.
func (s *ordererSelector) recordAbandonment(silent *link, silentSince, now time.Time) {
	record := &s.suspicions[silent.index]
	if record.silentSince.IsZero() {
		record.silentSince = silentSince
	}
	if now.Sub(record.silentSince) >= minTimeout {
		record.silentSince = time.Time{}
		s.recordTimeout(silent, silentSince, now)
	}
}

// recordAnswer clears a suspicion that is older than the answered request. It also
// clears that of an orderer that answered before its replacement: the log had
// stalled, and the replacement may be the silent leader.
func (s *ordererSelector) recordAnswer(from *link, sentAt time.Time, wasReplaced bool) {
	s.suspicions[from.index].silentSince = time.Time{}
	if record := &s.suspicions[from.index]; wasReplaced || sentAt.After(record.since) {
		*record = suspicion{}
	}
}
