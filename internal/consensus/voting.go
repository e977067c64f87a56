package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// votingState tracks this replica's votes and the route that they take.
type votingState struct {
	tallies []*tally
	// relays holds, by seat, the index of the relay that the leader named last.
	relays []uint32
	// directVoters are the voters that have bypassed their current relay.
	directVoters VoterSet
	bypass       bypassState
	// commitLatency runs from a notarize vote to the commit of its block, if no other vote lies between.
	commitLatency timing.LatencyEstimator

	lastFinalizeRound  Round
	notarize, finalize openVote
	reserved           *reservedVote
}

// openVote is the last vote of one kind, while it has no certificate.
type openVote struct {
	ballot    Ballot
	signature *wire.Signature
	sentAt    time.Time
	timer     node.Timer
	// timeoutCount is the number of times that the vote went to every voter.
	timeoutCount int
}

func (v *openVote) close() {
	v.signature, v.timeoutCount = nil, 0
	v.timer.Stop()
}

func (s *votingState) getLastVote(kind wire.VoteKind) *openVote {
	if kind == kindNotarize {
		return &s.notarize
	}
	return &s.finalize
}

func (r *Replica) initializeVoting() {
	r.voting.notarize.timer = r.newExtensibleTimer(relayTimeoutsPerLeaderTimeout, func() { r.handleVoteTimeout(&r.voting.notarize) })
	r.voting.finalize.timer = r.newExtensibleTimer(relayTimeoutsPerLeaderTimeout, func() { r.handleVoteTimeout(&r.voting.finalize) })
	r.voting.bypass.period = timing.Backoff{Initial: minBypassPeriod, Max: maxBypassPeriod}
	r.resetRelays()
}

// castVote makes the voting record durable, and then sends the vote.
func (r *Replica) castVote(ballot Ballot) { r.syncVote(func() { r.sendVote(ballot) }) }

// syncVote is saveRecord for a vote. It times the sync, and advances the replica afterwards.
func (r *Replica) syncVote(then func()) {
	startedAt := r.env.Now()
	r.saveRecord(func() {
		r.speed.turnaround.syncLatencies.AddSample(max(r.env.Now().Sub(startedAt), 0))
		then()
		r.Advance()
	})
}

// sendVote signs a vote whose record is durable, and sends it to relays or to every voter.
func (r *Replica) sendVote(ballot Ballot) {
	if ballot.Term != r.rules.Term || !r.isCertificateUseful(ballot) {
		return
	}
	vote := r.voting.getLastVote(ballot.Kind)
	if ballot.Kind == kindNotarize {
		vote.close()
	}
	vote.ballot, vote.signature, vote.sentAt = ballot, r.sign(ballot.Frame(r.committee.getSigningID())), r.env.Now()
	node.StartTimer(vote.timer, r.timeouts.getRelayTimeout())
	relay := r.getRelay(r.seat)
	isRelayed := r.usesRelays() && (relay == r.Self || !r.shouldBypassRelay(relay, ballot.Round))
	if !isRelayed {
		r.sendVotes(buildDirectVote(ballot, vote.signature), r.peers...)
	} else {
		r.sendVotes(ballot.BuildVotes(vote.signature), r.listVoteCollectors()...)
	}
	r.addVotes(ballot, []*wire.Signature{vote.signature}, isRelayed && relay == r.Self)
}

func (r *Replica) sendVotes(votes *wire.Votes, to ...ledger.NodeID) {
	if len(to) > 0 {
		r.send(&wire.Message{Body: &wire.Message_Votes{Votes: votes}}, to...)
	}
}

// buildDirectVote returns a vote that its receivers do not relay.
func buildDirectVote(ballot Ballot, signature *wire.Signature) *wire.Votes {
	votes := ballot.BuildVotes(signature)
	votes.Direct = true
	return votes
}

// sendCertificateInsteadOfVote runs before a certificate is accepted, after which this replica does not vote on its
// ballot. Without relays the other voters may need that vote, if a faulty voter has sent its own only here.
func (r *Replica) sendCertificateInsteadOfVote(certificate *wire.Votes) {
	if r.usesRelays() || !r.IsVoting() || certificate.Kind == kindComplain || certificate.Term != r.rules.Term {
		return
	}
	highest := r.rules.Notarized
	if certificate.Kind == kindFinalize {
		highest = getRound(r.finalization)
	}
	round := getRound(certificate)
	if round.IsAfter(highest) && round.IsAfter(r.voting.getLastVote(certificate.Kind).ballot.Round) {
		r.sendVotes(certificate, r.peers...)
	}
}

func (r *Replica) sendOpenVotes(to ...ledger.NodeID) {
	for _, vote := range []*openVote{&r.voting.notarize, &r.voting.finalize} {
		if vote.signature != nil {
			r.sendVotes(buildDirectVote(vote.ballot, vote.signature), to...)
		}
	}
}

// maxVoteTimeouts ends the repetition of a vote. If its block matters to anyone,
// a complaint follows.
const maxVoteTimeouts = 3

func (r *Replica) handleVoteTimeout(vote *openVote) {
	r.sendVotes(buildDirectVote(vote.ballot, vote.signature), r.peers...)
	if vote.ballot.Kind == kindNotarize && vote.timeoutCount == 0 {
		// The record may precede the block's check, and a restart would then not repeat this vote.
		r.saveRecord(func() {})
	}
	// The other voters may lack the notarization that this vote follows.
	r.scheduleGossip()
	r.requestCertificates()
	if t := r.findTally(vote.ballot); t != nil && vote.ballot.Kind == kindNotarize && vote.timeoutCount > 0 {
		r.repeatProposal(t)
	}
	if vote.timeoutCount++; vote.timeoutCount < maxVoteTimeouts {
		vote.timer.Reset(r.timeouts.getRelayTimeout() * time.Duration(vote.timeoutCount))
	}
}

func (r *Replica) closeNotarizeVote(notarized Round) {
	vote := &r.voting.notarize
	if vote.signature == nil || vote.ballot.IsAfter(notarized) {
		return
	}
	if vote.ballot.Round == notarized {
		r.timeouts.addSample(r.env.Now().Sub(vote.sentAt))
	}
	vote.close()
}

// closeFinalizeVotes runs after a commit. A later vote gets a new timeout.
func (r *Replica) closeFinalizeVotes() {
	if last := &r.voting.notarize; last.ballot.Round == getHeaderRound(r.committed) {
		// The limit keeps one stall from selecting the relays.
		r.voting.commitLatency.AddSample(min(max(r.env.Now().Sub(last.sentAt), 0), 2*minRelayedLatency))
	}
	vote := &r.voting.finalize
	if vote.signature != nil && vote.ballot.IsAfter(getHeaderRound(r.committed)) {
		vote.timeoutCount = 0
		vote.timer.Reset(r.timeouts.getRelayTimeout())
	} else {
		vote.close()
	}
}
