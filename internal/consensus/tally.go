package consensus

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxHeightsAhead bounds the tallies: votes further past the highest notarized block are dropped.
const maxHeightsAhead = 4

// tally collects the verified votes on one ballot.
type tally struct {
	ballot     Ballot
	signers    VoterSet
	signatures []*wire.Signature
	// isRelayed means that voters chose this replica as their relay for the ballot.
	isRelayed bool
	// isForwarded means that this cluster's votes went to the other relays.
	isForwarded bool
}

func (r *Replica) findTally(ballot Ballot) *tally {
	for _, t := range r.voting.tallies {
		if t.ballot == ballot {
			return t
		}
	}
	return nil
}

func (r *Replica) getOrAddTally(ballot Ballot) *tally {
	t := r.findTally(ballot)
	if t == nil {
		r.voting.tallies = slices.DeleteFunc(r.voting.tallies, func(t *tally) bool { return !r.isBallotOpen(t.ballot) })
		t = &tally{ballot: ballot, signers: r.committee.NewVoterSet()}
		r.voting.tallies = append(r.voting.tallies, t)
	}
	return t
}

// isBallotOpen reports whether single votes on ballot are worth collecting.
// They may come from the next term, or finalize a block of the previous one.
func (r *Replica) isBallotOpen(ballot Ballot) bool {
	if ballot.Term > r.rules.Term+1 || ballot.Term+1 < r.rules.Term || !r.isCertificateUseful(ballot) {
		return false
	}
	return ballot.Kind == kindComplain ||
		ballot.Height > r.committed.Height && ballot.Height <= r.rules.Notarized.Height+maxHeightsAhead &&
			ballot.Height+maxUncommittedBlocks >= r.rules.Notarized.Height
}

// selectNeededVotes returns the signatures that would add to a certificate.
//
// A signer can open one tally per kind and round, which bounds the tallies. It
// counts in every open one: a relay forwards only 2f+1 signatures, so ignoring an
// equivocator's would void its cluster's vote.
func (r *Replica) selectNeededVotes(ballot Ballot, signatures []*wire.Signature) []*wire.Signature {
	if t := r.findTally(ballot); t != nil {
		return slices.DeleteFunc(slices.Clone(signatures), func(signature *wire.Signature) bool {
			signer := ledger.NodeID(signature.Signer)
			seat, _ := r.committee.FindSeat(signer)
			return t.signers.contains(seat, signer.Index()) || r.committee.hasClusterVoted(t.signers, seat)
		})
	}
	for _, signature := range signatures {
		signer := ledger.NodeID(signature.Signer)
		seat, _ := r.committee.FindSeat(signer)
		if !slices.ContainsFunc(r.voting.tallies, func(t *tally) bool {
			return t.ballot.Kind == ballot.Kind && t.ballot.Round == ballot.Round && t.signers.contains(seat, signer.Index())
		}) {
			return signatures
		}
	}
	return nil
}

func (r *Replica) handleVotes(from ledger.NodeID, votes *wire.Votes) error {
	ballot, err := ParseBallot(votes)
	if err != nil {
		return err
	}
	signers, err := r.committee.collectSigners(votes.Signatures)
	if err != nil {
		return err
	}
	if r.committee.isQuorumIn(ballot.Term, signers) {
		return r.handleCertificate(votes)
	}
	if ballot.Kind == kindComplain {
		r.noteComplaint(from, ballot.Term)
	} else if votes.Direct {
		r.noteDirectVote(from)
	}
	if !r.isBallotOpen(ballot) {
		return nil
	}
	needed := r.selectNeededVotes(ballot, votes.Signatures)
	if len(needed) == 0 {
		return nil
	}
	if err := r.committee.verifyVotes(r.Directory.Suite, ballot, needed); err != nil {
		return err
	}
	r.addVotes(ballot, ledger.CopySignatures(needed), !votes.Direct)
	return nil
}

// addVotes counts verified votes, does a relay's duties, and applies a completed certificate.
func (r *Replica) addVotes(ballot Ballot, signatures []*wire.Signature, isRelayed bool) {
	t := r.getOrAddTally(ballot)
	t.isRelayed = t.isRelayed || isRelayed
	for _, signature := range signatures {
		signer := ledger.NodeID(signature.Signer)
		if seat, _ := r.committee.FindSeat(signer); !r.committee.hasClusterVoted(t.signers, seat) && t.signers.Add(seat, signer.Index()) {
			t.signatures = append(t.signatures, signature)
		}
	}
	if t.isRelayed && !t.isForwarded && r.committee.IsLarge() && r.committee.hasClusterVoted(t.signers, r.seat) {
		t.isForwarded = true
		r.sendVotes(r.selectVotes(t, func(seat int) bool { return seat == r.seat }), r.listOtherRelays()...)
	}
	if !r.committee.isQuorumIn(ballot.Term, t.signers) || !r.isCertificateUseful(ballot) {
		return
	}
	certificate := r.selectVotes(t, func(seat int) bool { return r.committee.hasClusterVoted(t.signers, seat) })
	if t.isRelayed {
		r.sendVotes(certificate, r.peers[:r.committee.getClusterSize()-1]...)
	}
	r.acceptCertificate(certificate)
}

func (r *Replica) selectVotes(t *tally, isSeatSelected func(seat int) bool) *wire.Votes {
	return t.ballot.BuildVotes(slices.DeleteFunc(slices.Clone(t.signatures), func(signature *wire.Signature) bool {
		seat, _ := r.committee.FindSeat(ledger.NodeID(signature.Signer))
		return !isSeatSelected(seat)
	})...)
}

// handleCertificate verifies and applies a certificate, unless it is already known.
func (r *Replica) handleCertificate(votes *wire.Votes) error {
	ballot, err := ParseBallot(votes)
	if err != nil || !r.isCertificateUseful(ballot) {
		return err
	}
	certificate, err := r.verifyCertificate(votes)
	if err != nil {
		return err
	}
	r.acceptCertificate(certificate)
	return nil
}

// verifyCertificate returns a copy of votes if they hold a quorum of valid signatures.
func (r *Replica) verifyCertificate(votes *wire.Votes) (*wire.Votes, error) {
	ballot, err := ParseBallot(votes)
	if err != nil {
		return nil, err
	}
	if known := r.notarization; known != nil && ballot.Kind == known.Kind && ballot.Round == getRound(known) && bytes.Equal(known.BlockHash, votes.BlockHash) {
		return known, nil
	}
	if isRestartCertificate(votes) {
		if err := r.committee.verifyRestartCertificate(r.Directory, ballot, votes); err != nil {
			return nil, err
		}
		return ballot.BuildVotes(ledger.CopySignatures(votes.Signatures)...), nil
	}
	signers, err := r.committee.collectSigners(votes.Signatures)
	if err != nil {
		return nil, err
	}
	if getTier(ballot.Term) > 0 && r.committee.findMembershipChange(ballot.Term) == nil {
		return nil, ErrUnknownTier
	}
	if !r.committee.isQuorumIn(ballot.Term, signers) {
		return nil, errors.New("certificate lacks a quorum")
	}
	unverified := votes.Signatures
	if t := r.findTally(ballot); t != nil {
		unverified = slices.DeleteFunc(slices.Clone(unverified), func(signature *wire.Signature) bool {
			return slices.ContainsFunc(t.signatures, func(verified *wire.Signature) bool {
				return verified.Signer == signature.Signer && bytes.Equal(verified.Signature, signature.Signature)
			})
		})
	}
	if err := r.committee.verifyVotes(r.Directory.Suite, ballot, unverified); err != nil {
		return nil, err
	}
	return ballot.BuildVotes(ledger.CopySignatures(votes.Signatures)...), nil
}
