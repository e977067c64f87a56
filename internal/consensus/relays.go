package consensus

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// The times between the votes that bypass a relay on suspicion. Each costs a message to every voter.
const (
	minBypassPeriod = 500 * time.Millisecond
	maxBypassPeriod = 30 * time.Second
)

// For a committee of two members, socket writes matter more than one hop per vote from either of these. See journal/orderer-writes.md.
const (
	// minRelayedInterval is the block interval of a collection with about 7 small blocks per second.
	minRelayedInterval = 8500 * time.Microsecond
	// minRelayedLatency is a time from a vote to its commit that only distant or overloaded members need.
	minRelayedLatency = 16 * time.Millisecond
)

// usesRelays need not agree among the voters. A direct vote reaches the relays too, and a relay
// that has counted any other vote sends the certificate to its cluster.
func (r *Replica) usesRelays() bool {
	if r.committee.countSeats() != 2 || r.committee.IsLarge() || r.GetBlockInterval == nil {
		return r.committee.IsLarge()
	}
	return r.GetBlockInterval() >= minRelayedInterval || r.voting.commitLatency.GetSmoothed() >= minRelayedLatency
}

// listVoteCollectors returns the other voters that get a relayed vote. Only the relays of a large committee forward votes to each other.
func (r *Replica) listVoteCollectors() (relays []ledger.NodeID) {
	if !r.committee.IsLarge() {
		relays = r.listOtherRelays()
	}
	if own := r.getRelay(r.seat); own != r.Self {
		relays = append(relays, own)
	}
	return relays
}

// bypassState limits how often a voter bypasses a connected relay.
type bypassState struct {
	// The last bypass was of relay, for the votes of round, and began at startedAt.
	relay     ledger.NodeID
	round     Round
	startedAt time.Time
	period    timing.Backoff
}

// shouldBypassRelay decides whether a vote goes to every voter, which also asks the leader for another relay.
// The leader remembers that request, and a voter that is alone with its suspicion gains nothing by repeating it.
func (r *Replica) shouldBypassRelay(relay ledger.NodeID, round Round) bool {
	if r.env.IsLinkDown(relay) {
		return true
	}
	// A faulty relay may answer pings promptly. No voter can tell which relay delays the votes, so all are replaced.
	isOutlier := r.Speeds.IsSlow(relay)
	if !isOutlier && !r.speed.turnaround.areVotesSlow(r.Speeds.GetRoundTrip()) {
		return false
	}
	s, now := &r.voting.bypass, r.env.Now()
	if isOutlier && s.round == round {
		return true
	}
	isNewOutlier := isOutlier && (s.relay != relay || s.round.Term != round.Term)
	if !isNewOutlier && timing.GetRemaining(s.period.GetDelay(), s.startedAt, now) > 0 {
		return false
	}
	s.period.IncreaseDelay()
	if timing.GetRemaining(2*maxBypassPeriod, s.startedAt, now) == 0 {
		s.period.Reset()
	}
	s.relay, s.round, s.startedAt = relay, round, now
	return true
}

func (r *Replica) getRelay(seat int) ledger.NodeID {
	return r.committee.getVoter(seat, int(r.voting.relays[seat]))
}

func (r *Replica) listOtherRelays() []ledger.NodeID {
	var relays []ledger.NodeID
	for seat := range r.voting.relays {
		if seat != r.seat {
			relays = append(relays, r.getRelay(seat))
		}
	}
	return relays
}

// resetRelays selects, in every cluster, the orderer with the leader's index.
func (r *Replica) resetRelays() {
	r.voting.relays = slices.Repeat([]uint32{uint32(r.GetLeader().Index())}, r.committee.countSeats())
	r.voting.directVoters = r.committee.NewVoterSet()
}

func (r *Replica) setRelays(relays []uint32) error {
	if len(relays) != r.committee.countSeats() || int(slices.Max(relays)) >= r.committee.getClusterSize() {
		return fmt.Errorf("proposal does not name a relay for each of %d seats", r.committee.countSeats())
	}
	copy(r.voting.relays, relays)
	return nil
}

func (r *Replica) noteDirectVote(voter ledger.NodeID) {
	seat, _ := r.committee.FindSeat(voter)
	r.voting.directVoters.Add(seat, voter.Index())
}

// rotateRelays replaces each other cluster's relay if it is disconnected, if f+1
// voters of that cluster have bypassed it, or if it has not reported for the term
// that this proposal opens. It prefers voters that have just been heard from,
// since a silent one stays connected. The leader is its own cluster's relay.
func (r *Replica) rotateRelays(isOpening bool) {
	size := r.committee.getClusterSize()
	for seat := range r.voting.relays {
		if seat == r.seat {
			continue
		}
		var responsive VoterSet
		firstOffset := 0
		if r.voting.directVoters.countSeat(seat) > r.committee.faults {
			responsive, firstOffset = r.voting.directVoters, 1
		} else if isOpening && r.leading.reporters.countSeat(seat) > 0 {
			responsive = r.leading.reporters
		}
		for offset := firstOffset; offset < size; offset++ {
			index := (int(r.voting.relays[seat]) + offset) % size
			if (responsive == nil || responsive.contains(seat, index)) && r.canRelay(r.committee.getVoter(seat, index)) {
				if offset > 0 {
					r.voting.relays[seat], r.voting.directVoters[seat] = uint32(index), 0
				}
				break
			}
		}
	}
}

// canRelay excludes the previous leader, which was probably replaced for a reason.
func (r *Replica) canRelay(voter ledger.NodeID) bool {
	wasLeader := r.rules.Term > r.committee.GetFirstTerm() && voter == r.committee.GetLeader(r.rules.Term-1)
	return !wasLeader && !r.env.IsLinkDown(voter)
}
