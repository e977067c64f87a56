package consensus

import (
	"errors"

	"pinegate.example/cordon/internal/ledger"
)

// A notarize vote needs a sync and the application's check of the block, and the two run at the same time. The
// replica first reserves the vote: it records it as if it had voted. It signs only once the record is durable and
// the check has passed. A vote that is recorded and never signed only restricts its voter.

// reservedVote is the last notarize vote, until it is sent or can no longer be.
type reservedVote struct {
	entry     *entry
	isDurable bool
}

func (r *Replica) voteToNotarize() {
	r.reserveVote()
	r.sendReservedVote()
}

// findVotableParent returns the linked parent of e, or nil if e cannot use this replica's vote now.
func (r *Replica) findVotableParent(e *entry) *ledger.Header {
	if e.proposal == nil || e.proposal.isRejected || e.missingCount > 0 ||
		e.Header.Term != r.rules.Term || !e.getRound().IsAfter(r.rules.Notarized) {
		return nil
	}
	return r.findLinkedHeader(e.Header.ParentHash)
}

// reserveVote records a vote for the first proposal that the rules allow.
func (r *Replica) reserveVote() {
	for _, e := range r.entries {
		parent := r.findVotableParent(e)
		if parent == nil || !r.rules.CanNotarize(e.getRound(), getHeaderRound(parent), e.proposal.highestReport) {
			continue
		}
		if err := r.checkProposedHeader(e, parent); err != nil {
			r.rejectProposal(e, err)
			return
		}
		if r.mayHaveVoted(e.getRound()) {
			r.abstainFromProposal(e)
			continue
		}
		r.saveEntry(e)
		r.rules.RecordNotarizeVote(e.getRound())
		r.votedHash, r.isVoteUnchecked = e.Header.Hash, r.GetLeader() != r.Self
		reserved := &reservedVote{entry: e}
		r.voting.reserved = reserved
		r.syncVote(func() { reserved.isDurable = true })
		return
	}
}

func (r *Replica) sendReservedVote() {
	reserved := r.voting.reserved
	if reserved == nil {
		return
	}
	e := reserved.entry
	parent := r.findVotableParent(e)
	if parent == nil {
		r.voting.reserved = nil
		return
	}
	if r.isVoteUnchecked {
		err := r.application.CheckBlock(e.Block, parent, e.proposal.receivedAt)
		if err != nil && !errors.Is(err, ErrDeferred) {
			r.rejectProposal(e, err)
			return
		}
		if r.application.IsVoteDelayed(e.Block, e.proposal.receivedAt) || err != nil {
			return
		}
		r.isVoteUnchecked = false
	}
	r.speed.turnaround.noteVote(e.Header.Height, r.env.Now())
	if reserved.isDurable {
		r.voting.reserved = nil
		r.sendVote(Ballot{kindNotarize, e.getRound(), e.Header.Hash})
	}
}

func (r *Replica) rejectProposal(e *entry, cause error) {
	e.proposal.isRejected = true
	r.env.Logger().Warn("refused to vote for a block", "collection", r.Collection.Name,
		"leader", r.Directory.FormatNodeName(r.GetLeader()), "cause", cause)
	r.Complain()
}
