package delivery

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// DeliverFinalized runs at a voter that has just committed block. If it returns false, the caller must sync the
// commit and call AttestThrough.
//
// A finalization shows that f+1 honest voters have synced the block and its notarization. If a power
// loss discards every commit record, the cluster therefore commits the same block again.
func (d *Deliverer) DeliverFinalized(block *consensus.Block) bool {
	a, header := d.attester, block.Header
	if !d.Collection.AcceptsFinalization(header) || header.Height != a.attestedHeight+1 {
		return false
	}
	if votes := d.selectFinalizeVotes(block); votes != nil {
		a.finalizations[header.Height] = votes
	}
	d.AttestThrough(header.Height)
	return true
}

// selectFinalizeVotes returns nil if a later block's finalization committed block, or if its votes lack the form of attestations.
func (d *Deliverer) selectFinalizeVotes(block *consensus.Block) []*wire.Signature {
	voteCount := 2*d.Directory.OrdererFaults + 1
	if block.Certificate.GetKind() != wire.VoteKind_VOTE_KIND_FINALIZE || len(block.Certificate.Signatures) < voteCount ||
		len(d.attester.finalizations) >= maxAttestationsAhead {
		return nil
	}
	votes := ledger.CopySignatures(block.Certificate.Signatures[:voteCount])
	slices.SortFunc(votes, func(a, b *wire.Signature) int { return cmp.Compare(a.Signer, b.Signer) })
	if d.Directory.CheckBlockAttesters(d.Self.Cluster(), block.Header, votes) != nil {
		return nil
	}
	return votes
}

// needsAttestation reports whether peer needs this voter's attestation of the block at height.
// A peer that has the block's finalization sends no attestation itself.
func (a *attester) needsAttestation(peer ledger.NodeID, height uint64) bool {
	signatures := a.received.signatures[height]
	return a.finalizations[height] == nil || signatures != nil && signatures[peer.Index()] != nil
}

// returnAttestations answers a peer that lacks the finalizations of recent blocks, at most once per block.
func (a *attester) returnAttestations(peer ledger.NodeID, message *wire.Attestations) {
	firstHeight := max(message.FirstHeight, a.returnedEnds[peer])
	if !a.Collection.DeliversByFinalization(a.log.GetCommitted()) || firstHeight > a.attestedHeight ||
		a.attestedHeight-firstHeight >= maxAttestationsPerStep {
		return
	}
	if end := message.FirstHeight + uint64(len(message.Signatures)); end > firstHeight {
		a.returnedEnds[peer] = firstHeight + uint64(a.signAndSend(firstHeight, int(end-firstHeight), peer))
	}
}
