package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	kindNotarize = wire.VoteKind_VOTE_KIND_NOTARIZE
	kindFinalize = wire.VoteKind_VOTE_KIND_FINALIZE
	kindComplain = wire.VoteKind_VOTE_KIND_COMPLAIN
)

// Ballot is what a vote asserts. A complaint has only a term.
type Ballot struct {
	Kind wire.VoteKind
	Round
	Hash ledger.Hash
}

// ParseBallot returns the ballot of votes.
func ParseBallot(votes *wire.Votes) (Ballot, error) {
	ballot := Ballot{Kind: votes.GetKind(), Round: getRound(votes)}
	switch ballot.Kind {
	case kindNotarize, kindFinalize:
		var ok bool
		if ballot.Hash, ok = ledger.ParseHash(votes.BlockHash); !ok {
			return ballot, errors.New("vote lacks a block hash")
		}
	case kindComplain:
		if ballot.Height != 0 {
			return ballot, errors.New("complaint has a height")
		}
	default:
		return ballot, fmt.Errorf("unknown vote kind %d", ballot.Kind)
	}
	return ballot, nil
}

// getRound returns the round of votes, or the genesis if votes is nil.
func getRound(votes *wire.Votes) Round { return Round{votes.GetTerm(), votes.GetHeight()} }

func getHeaderRound(header *ledger.Header) Round { return Round{header.Term, header.Height} }

func frameNumbers(domain string, numbers ...uint64) []byte {
	data := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return ledger.FrameMessage(domain, data)
}

// Frame returns the message that a voter signs for the ballot.
func (b Ballot) Frame(collection ledger.CollectionID) []byte {
	return ledger.FrameVote(collection, b.Kind, b.Term, b.Height, b.Hash)
}

// FrameReport returns the message that a voter signs for a report.
func FrameReport(collection ledger.CollectionID, report *wire.Report) []byte {
	return frameNumbers("report", uint64(collection), report.Term, report.NotarizedTerm, report.NotarizedHeight)
}

// BuildVotes returns the wire form of signatures on the ballot.
func (b Ballot) BuildVotes(signatures ...*wire.Signature) *wire.Votes {
	votes := &wire.Votes{Kind: b.Kind, Term: b.Term, Height: b.Height, Signatures: signatures}
	if b.Kind != kindComplain {
		votes.BlockHash = bytes.Clone(b.Hash[:])
	}
	return votes
}

// collectSigners returns the set of signers, which must be distinct voters.
func (c *Committee) collectSigners(signatures []*wire.Signature) (VoterSet, error) {
	signers := c.NewVoterSet()
	for _, signature := range signatures {
		signer := ledger.NodeID(signature.GetSigner())
		if seat, isVoter := c.FindSeat(signer); !isVoter || !signers.Add(seat, signer.Index()) {
			return nil, fmt.Errorf("signer %s is repeated or not a voter", signer)
		}
	}
	return signers, nil
}
