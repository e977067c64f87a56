package ledger

import (
	"encoding/binary"

	"pinegate.example/cordon/internal/wire"
)

// FrameVote returns the message that a voter signs in consensus.
func FrameVote(collection CollectionID, kind wire.VoteKind, term, height uint64, blockHash Hash) []byte {
	numbers := [...]uint64{uint64(collection), uint64(kind), term, height}
	data := make([]byte, 0, 8*len(numbers)+len(blockHash))
	for _, number := range numbers {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return FrameMessage("vote", append(data, blockHash[:]...))
}

// DeliversByFinalization reports whether finalize votes can replace attestations in the collection, under the rules of header.
// A shared collection could form a lost finalization again only with its partners' votes.
func (c *Collection) DeliversByFinalization(header *Header) bool {
	return len(c.Committee) == 1 && header.GetRules().DeliversByFinalization
}

// AcceptsFinalization reports whether 2f+1 finalize votes deliver header. It excludes empty blocks, because
// the closing blocks of an epoch are finalized and never enter the log.
func (c *Collection) AcceptsFinalization(header *Header) bool {
	return c.DeliversByFinalization(header) && header.Change == nil && header.CountBytes() > 0
}

// isValidFinalization reports whether votes, which have passed CheckBlockAttesters for company, deliver header.
func (d *Directory) isValidFinalization(company CompanyID, header *Header, votes []*wire.Signature) bool {
	if len(votes) != 2*d.OrdererFaults+1 {
		return false
	}
	collection := d.FindCollection(CollectionID(header.Collection))
	if collection == nil || !collection.AcceptsFinalization(header) {
		return false
	}
	message := FrameVote(header.Restarts.ComputeSigningID(collection.ID), wire.VoteKind_VOTE_KIND_FINALIZE, header.Term, header.Height, header.Hash)
	return d.VerifyOrdererSignatures(d.GetAttestingGeneration(company, header.GetGeneration(company)), message, votes) == nil
}
