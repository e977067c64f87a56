package consensus

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// entry is a block that may still commit.
type entry struct {
	*Block
	// proposal is set if the block came from its leader in this run.
	proposal *proposal
	// missingCount is the number of nil elements of Batches, or 1 if the entry is incomplete and Batches is nil.
	missingCount int
	// assembly is set while a block with lanes is incomplete.
	assembly *assembly
	// isLinked means that the block is certified and saved, and that so are its
	// ancestors back to the committed block.
	isLinked bool
	// A saved block stays until it cannot commit: this node may have voted for
	// it, and may be its only honest holder.
	isSaved bool
	// supplier is the peer that first sent the block, or zero.
	supplier     ledger.NodeID
	confirmation confirmationState
}

func (e *entry) getRound() Round { return getHeaderRound(e.Header) }

func (r *Replica) findEntry(hash []byte) *entry {
	for _, e := range r.entries {
		if string(e.Header.Hash[:]) == string(hash) {
			return e
		}
	}
	return nil
}

// findLinkedHeader returns the header of the committed block or of a linked one, or nil.
func (r *Replica) findLinkedHeader(hash []byte) *ledger.Header {
	if string(r.committed.Hash[:]) == string(hash) {
		return r.committed
	}
	if e := r.findEntry(hash); e != nil && e.isLinked {
		return e.Header
	}
	return nil
}

// ListUncommitted returns the blocks after the committed one through tip, in ascending height.
func (r *Replica) ListUncommitted(tip *ledger.Header) []*Block { return r.listChain(tip.Hash[:]) }

// listChain returns the known blocks that lead to the one with the given hash, in ascending height.
// If they extend the committed block, it resolves their vectors.
func (r *Replica) listChain(hash []byte) []*Block {
	var chain []*Block
	for e := r.findEntry(hash); e != nil; e = r.findEntry(e.Header.ParentHash) {
		chain = append(chain, e.Block)
	}
	slices.Reverse(chain)
	if len(chain) > 0 && ledger.Hash(chain[0].Header.ParentHash) == r.committed.Hash {
		parent := r.committed
		for _, block := range chain {
			_ = block.Header.ResolveVector(parent) // Only a block that fails CheckExtends has an error.
			parent = block.Header
		}
	}
	return chain
}

// isCertificateUseful reports whether a certificate for ballot would tell the replica anything.
func (r *Replica) isCertificateUseful(ballot Ballot) bool {
	if ballot.Kind == kindComplain {
		return ballot.Term >= r.rules.Term
	}
	if e := r.findEntry(ballot.Hash[:]); e != nil {
		return e.Certificate == nil || e.Certificate.Kind == kindNotarize && ballot.Kind == kindFinalize
	}
	if ballot.Kind == kindFinalize {
		return ballot.IsAfter(getRound(r.finalization))
	}
	return ballot.IsAfter(r.rules.Notarized)
}

// acceptCertificate applies a verified certificate.
func (r *Replica) acceptCertificate(certificate *wire.Votes) {
	r.isAdvanceDue = true
	r.sendCertificateInsteadOfVote(certificate)
	round := getRound(certificate)
	if certificate.Kind == kindComplain {
		if round.Term >= r.rules.Term {
			r.complaint = certificate
			r.enterTerm(round.Term + 1)
		}
		return
	}
	r.attachCertificate(certificate)
	r.observeFinalization(certificate)
	if r.rules.ObserveNotarization(round) {
		r.notarization = certificate
		r.closeNotarizeVote(round)
		r.enterTerm(round.Term)
	}
}

// observeFinalization keeps certificate, which may be nil, if it is the highest finalization so far.
func (r *Replica) observeFinalization(certificate *wire.Votes) {
	if certificate.GetKind() == kindFinalize && getRound(certificate).IsAfter(getRound(r.finalization)) {
		r.finalization = certificate
	}
}

func (r *Replica) attachCertificate(certificate *wire.Votes) {
	if e := r.findEntry(certificate.GetBlockHash()); e != nil && e.Certificate.GetKind() != kindFinalize {
		e.Certificate = certificate
	}
}

// attachHighestCertificates covers certificates that arrived before their blocks.
func (r *Replica) attachHighestCertificates() {
	r.attachCertificate(r.notarization)
	r.attachCertificate(r.finalization)
}

func (r *Replica) saveEntry(e *entry) {
	if !e.isSaved {
		r.storage.SaveBlock(e.Block)
		e.isSaved = true
	}
}

// linkEntries links every block that can be linked, and commits the finalized ones.
// Only Advance may call it: a nested call would report commits out of order.
func (r *Replica) linkEntries() {
	for index := 0; index < len(r.entries); index++ {
		e := r.entries[index]
		r.resolveBatches(e)
		switch {
		case r.isFinalized(e) && (r.ConfirmChain == nil || e.confirmation == confirmationReceived):
			r.commit(e)
			index = -1
		case !e.isLinked && e.Certificate != nil && e.missingCount == 0 && r.findLinkedHeader(e.Header.ParentHash) != nil:
			r.saveEntry(e)
			r.storage.SaveCertificate(e.Block)
			e.isLinked = true
			index = -1
		}
	}
	if r.ConfirmChain != nil {
		r.requestConfirmation()
	}
}

// isFinalized reports whether e is linked, and has a finalization that this replica may act on.
func (r *Replica) isFinalized(e *entry) bool {
	return e.isLinked && e.Certificate.Kind == kindFinalize && (getTier(e.Header.Term) > 0 || !r.ignoresOrdinaryCommits())
}

// commit commits tip and its ancestors, and drops the blocks that conflict with them or follow the epoch's end.
func (r *Replica) commit(tip *entry) {
	chain := r.listChain(tip.Header.Hash[:])
	if ledger.Hash(chain[0].Header.ParentHash) != r.committed.Hash {
		r.env.Fail(fmt.Errorf("finalized block %d does not extend committed block %d: more than f orderers of a cluster are faulty",
			tip.Header.Height, r.committed.Height))
		r.entries = nil
		return
	}
	if count := CountCommitted(chain, (*Block).endsEpoch); chain[count-1].endsEpoch() {
		r.endEpoch(chain[count-1:])
		chain = chain[:count]
	}
	r.committed = chain[len(chain)-1].Header
	for _, block := range chain {
		r.storage.SaveCommit(block)
		r.Bodies.EvictBatches(block.Batches)
	}
	r.entries = slices.DeleteFunc(r.entries, func(e *entry) bool {
		if !r.hasEnded && e.getRound().IsAfter(tip.getRound()) && e.Header.Height > tip.Header.Height {
			return false
		}
		if e.isSaved && !slices.Contains(chain, e.Block) {
			r.storage.DeleteBlock(e.Block)
		}
		return true
	})
	r.progressTimer.Stop()
	r.closeFinalizeVotes()
	r.scheduleGossip()
	for _, block := range chain {
		r.measureCommit(block)
		r.application.HandleCommit(block)
		r.noteRecoveryBatches(block)
	}
}

// endEpoch takes the epoch's last block and its closing blocks, through a finalized one.
func (r *Replica) endEpoch(blocks []*Block) {
	proof := &wire.Blocks{}
	for _, block := range blocks {
		proof.Blocks = append(proof.Blocks, &wire.Block{Header: block.Header.Encoded, Certificate: block.Certificate})
	}
	r.storage.SaveEpochEnd(r.committee.Epoch, proof)
	r.hasEnded, r.joining.isVoting = true, false
	r.scheduleFetch() // It cancels every request.
}
