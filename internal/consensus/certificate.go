package consensus

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// VerifyBlockCertificate checks, for a party that is no voter, that a quorum notarized or finalized header.
func (c *Committee) VerifyBlockCertificate(directory *ledger.Directory, header *ledger.Header, certificate *wire.Votes) (isFinalization bool, err error) {
	ballot, err := c.VerifyCertificate(directory, certificate)
	if err != nil {
		return false, err
	}
	if ballot.Round != getHeaderRound(header) || ballot.Hash != header.Hash {
		return false, errors.New("the certificate is of another block")
	}
	return ballot.Kind == kindFinalize || isRestartCertificate(certificate), nil
}

// VerifyCertificate returns the ballot that a quorum has signed in certificate.
func (c *Committee) VerifyCertificate(directory *ledger.Directory, certificate *wire.Votes) (Ballot, error) {
	ballot, err := ParseBallot(certificate)
	if err != nil {
		return ballot, err
	}
	if isRestartCertificate(certificate) {
		return ballot, c.verifyRestartCertificate(directory, ballot, certificate)
	}
	signers, err := c.collectSigners(certificate.Signatures)
	if err != nil {
		return ballot, err
	}
	if getTier(ballot.Term) > 0 && c.findMembershipChange(ballot.Term) == nil {
		return ballot, ErrUnknownTier
	}
	if !c.isQuorumIn(ballot.Term, signers) {
		return ballot, errors.New("the certificate lacks a quorum")
	}
	return ballot, c.verifyVotes(directory.Suite, ballot, certificate.Signatures)
}

func (c *Committee) verifyVotes(suite crypto.Suite, ballot Ballot, signatures []*wire.Signature) error {
	message := ballot.Frame(c.getSigningID())
	return c.verifySignatures(suite, ballot.Term, signatures, func(int) []byte { return message })
}

// verifySignatures checks that term is in the committee's epoch, and that each of
// signatures is a voter's, with its key in that epoch, on the message with the same index.
func (c *Committee) verifySignatures(suite crypto.Suite, term uint64, signatures []*wire.Signature, getMessage func(index int) []byte) error {
	if GetEpoch(term) != c.Epoch {
		return fmt.Errorf("signatures are for epoch %d, expected %d", GetEpoch(term), c.Epoch)
	}
	items := make([]crypto.SignedMessage, len(signatures))
	for index, signature := range signatures {
		signer := ledger.NodeID(signature.GetSigner())
		seat, isVoter := c.FindSeat(signer)
		if !isVoter {
			return fmt.Errorf("signer %s is not a voter", signer)
		}
		verifier, resolved, err := c.seats[seat].ResolveSignature(suite, c.collection, signer.Index(), signature.Signature)
		if err != nil {
			return fmt.Errorf("key of %s: %w", signer, err)
		}
		items[index] = crypto.SignedMessage{Verifier: verifier, Message: getMessage(index), Signature: resolved}
	}
	if index := slices.Index(suite.VerifyBatch(items), false); index >= 0 {
		return fmt.Errorf("invalid signature of %s", ledger.NodeID(signatures[index].Signer))
	}
	return nil
}
