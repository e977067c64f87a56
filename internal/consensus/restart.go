package consensus

import (
	"errors"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The block of a restart has no votes. Its finalization is one signature of the only member's authority.

const (
	// authoritySigner is no node's ID.
	authoritySigner = 0
	// restartTermNumber is above every term that voters reach, so a restart's round is after those of the blocks that it abandons.
	restartTermNumber = 1 << (epochShift - 1)
)

// GetNextEpoch returns the epoch of the block after header.
func GetNextEpoch(header *ledger.Header) uint32 {
	if header.EndsEpoch() {
		return GetEpoch(header.Term) + 1
	}
	return GetEpoch(header.Term)
}

// GetRestartTerm returns the term of a restart after parent.
func GetRestartTerm(parent *ledger.Header) uint64 {
	return uint64(GetNextEpoch(parent))<<epochShift | restartTermNumber
}

// SignRestartCertificate returns the finalization of a result of ledger.Parameters.NewRestartHeader.
func SignRestartCertificate(authority crypto.Signer, header *ledger.Header) *wire.Votes {
	ballot := Ballot{kindFinalize, getHeaderRound(header), header.Hash}
	return ballot.BuildVotes(&wire.Signature{Signer: authoritySigner, Signature: authority.Sign(ballot.Frame(ledger.CollectionID(header.Collection)))})
}

func isRestartCertificate(votes *wire.Votes) bool {
	return len(votes.Signatures) == 1 && votes.Signatures[0].GetSigner() == authoritySigner
}

func (c *Committee) verifyRestartCertificate(directory *ledger.Directory, ballot Ballot, votes *wire.Votes) error {
	company, isAlone := c.Members[0], c.countSeats() == 1
	// Only the company that leaves has the closure and the restart in its directory, so no partner accepts its signature.
	if closure := c.collection.FindSoleClosure(); !isAlone && closure != nil && c.precedesRestart() {
		company, isAlone = closure.Approvers[0], true
	}
	if !isAlone || ballot.Kind != kindFinalize || ballot.Term != uint64(c.Epoch)<<epochShift|restartTermNumber {
		return errors.New("an authority can certify only a restart of a log that its company orders alone")
	}
	// A replaced key certifies only the next restart that the directory lists, at its height.
	var digest ledger.Hash
	if restarts, count := c.collection.Restarts, len(c.Genesis.Restarts); count < len(restarts) && restarts[count].Height+1 == ballot.Height {
		digest = ledger.ComputeRestartDigest(restarts[count])
	}
	if !directory.FindCompany(company).VerifyKept(digest, ballot.Frame(c.collection.ID), votes.Signatures[0].GetSignature()) {
		return errors.New("restart has an invalid signature of the authority")
	}
	return nil
}

// precedesRestart reports whether a restart has ended this epoch or a later one. Nobody votes in it any more.
func (c *Committee) precedesRestart() bool {
	return c.Genesis.Restarts.GetPosition() < c.collection.Restarts.GetPosition()
}

func (c *Committee) getSigningID() ledger.CollectionID {
	return c.Genesis.Restarts.ComputeSigningID(c.collection.ID)
}
