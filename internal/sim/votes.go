package sim

import (
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

type voterKey struct {
	voter      ledger.NodeID
	collection ledger.CollectionID
}

type voteKey struct {
	kind  wire.VoteKind
	round consensus.Round
}

// termRound is a round that a voter finalized, or reported, in a term.
type termRound struct {
	term  uint64
	round consensus.Round
}

// voterHistory is what one voter has signed in one collection, over all of its starts.
type voterHistory struct {
	hashes             map[voteKey]ledger.Hash
	finalized, reports []termRound
	highestTerm        uint64
	// exemptTerm is the last term in which an old disk may have made the voter forget a finalize vote or a report.
	exemptTerm uint64
}

// voteMonitor requires that no honest voter signs two blocks for one round, or
// reports in a later term of the epoch a round below one that it voted to finalize.
type voteMonitor struct {
	world     *World
	histories map[voterKey]*voterHistory
}

func newVoteMonitor(w *World) *voteMonitor {
	return &voteMonitor{world: w, histories: map[voterKey]*voterHistory{}}
}

func (m *voteMonitor) getHistory(voter ledger.NodeID, collection *ledger.Collection, term uint64) *voterHistory {
	h := m.histories[voterKey{voter, collection.ID}]
	if h == nil {
		h = &voterHistory{hashes: map[voteKey]ledger.Hash{}}
		m.histories[voterKey{voter, collection.ID}] = h
	}
	h.highestTerm = max(h.highestTerm, term)
	return h
}

func (m *voteMonitor) exemptPastTerms(voter ledger.NodeID) {
	for _, collection := range m.world.Collections {
		h := m.getHistory(voter, collection, 0)
		h.exemptTerm = h.highestTerm
	}
}

func (m *voteMonitor) observeVotes(from ledger.NodeID, collection *ledger.Collection, votes *wire.Votes) {
	for _, signature := range votes.GetSignatures() {
		if ledger.NodeID(signature.GetSigner()) == from && m.world.isHonest(from) {
			m.observeVote(from, collection, votes)
		}
	}
}

func (m *voteMonitor) observeVote(voter ledger.NodeID, collection *ledger.Collection, votes *wire.Votes) {
	ballot, err := consensus.ParseBallot(votes)
	if err != nil {
		m.world.ReportViolation("%s sent an invalid vote: %w", voter, err)
	}
	h, key := m.getHistory(voter, collection, ballot.Term), voteKey{ballot.Kind, ballot.Round}
	if hash, isKnown := h.hashes[key]; isKnown {
		if hash != ballot.Hash {
			m.world.ReportViolation("%s signed two blocks of %s: %v in round %v", voter, collection.Name, ballot.Kind, ballot.Round)
		}
		return
	}
	h.hashes[key] = ballot.Hash
	if ballot.Kind == wire.VoteKind_VOTE_KIND_FINALIZE {
		finalized := termRound{ballot.Term, ballot.Round}
		h.finalized = append(h.finalized, finalized)
		for _, report := range h.reports {
			m.checkReport(voter, h, report, finalized)
		}
	}
}

func (m *voteMonitor) observeReport(from ledger.NodeID, collection *ledger.Collection, signed *wire.Report) {
	if ledger.NodeID(signed.GetSignature().GetSigner()) != from || !m.world.isHonest(from) {
		return
	}
	h := m.getHistory(from, collection, signed.Term)
	report := termRound{signed.Term, consensus.Round{Term: signed.NotarizedTerm, Height: signed.NotarizedHeight}}
	if len(h.reports) > 0 && h.reports[len(h.reports)-1] == report {
		return
	}
	h.reports = append(h.reports, report)
	for _, finalized := range h.finalized {
		m.checkReport(from, h, report, finalized)
	}
}

func (m *voteMonitor) checkReport(voter ledger.NodeID, h *voterHistory, report, finalized termRound) {
	// The next epoch starts from the last committed block, below any closing block.
	isSameEpoch := consensus.GetEpoch(report.term) == consensus.GetEpoch(finalized.term)
	if isSameEpoch && report.term > finalized.term && finalized.round.IsAfter(report.round) && finalized.term > h.exemptTerm {
		m.world.ReportViolation("%s voted to finalize round %v, and reported round %v in term %d", voter, finalized.round, report.round, report.term)
	}
}
