package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// A delegated signature is the orderer's own, followed by a wire.KeyDelegation's certificate, so the
// descriptor suffices to verify it. See "Delegated keys" in docs/internals/epochs.md.
const delegationCertificateBytes = crypto.PublicKeySize + crypto.SignatureSize

func (c *Collection) frameDelegation(orderer NodeID, publicKey []byte) []byte {
	return FrameMessage("key-delegation", slices.Concat(c.GenesisHash[:], binary.BigEndian.AppendUint32(nil, uint32(orderer)), publicKey))
}

// SignDelegation lets publicKey vote as orderer in the first epoch. signer has the delegation key of orderer's seat.
func (c *Collection) SignDelegation(signer crypto.Signer, orderer NodeID, publicKey []byte) *wire.KeyDelegation {
	certificate := slices.Concat(publicKey, signer.Sign(c.frameDelegation(orderer, publicKey)))
	return &wire.KeyDelegation{Collection: uint64(c.ID), Orderer: uint32(orderer), Certificate: certificate}
}

func (d *Directory) addDelegations(delegations []*wire.KeyDelegation) error {
	for _, delegation := range delegations {
		collection := d.FindCollection(CollectionID(delegation.GetCollection()))
		if collection == nil || len(delegation.Certificate) != delegationCertificateBytes {
			return errors.New("key delegation is malformed, or for an unknown collection")
		}
		collection.Delegations = append(collection.Delegations, delegation)
	}
	return nil
}

// BuildDelegatedSigner returns the signer of orderer's votes in the first epoch, which is signer unless orderer has a delegation.
func (c *Collection) BuildDelegatedSigner(orderer NodeID, signer crypto.Signer) crypto.Signer {
	if certificate := c.findDelegationCertificate(orderer); certificate != nil {
		return delegatedSigner{signer, certificate}
	}
	return signer
}

// LacksDelegation reports whether signature omits its signer's delegation, as one by the descriptor's retired key does.
// Only the signer's company knows the delegation, so the result must not decide the validity of a vote.
func (c *Collection) LacksDelegation(signature *wire.Signature) bool {
	return c.findDelegationCertificate(NodeID(signature.GetSigner())) != nil && len(signature.GetSignature()) <= crypto.SignatureSize
}

func (c *Collection) findDelegationCertificate(orderer NodeID) []byte {
	for _, delegation := range c.Delegations {
		if NodeID(delegation.Orderer) == orderer {
			return delegation.Certificate
		}
	}
	return nil
}

// IsUnstartable reports whether company, whose directory this is, has approved to close collection alone, and has retired over f of the keys
// that vote in its first epoch. If the company has no block of it yet, it never gets one, not even that of the closure.
func (d *Directory) IsUnstartable(collection *Collection, company CompanyID) bool {
	seat, retiredCount := collection.FindFirstSeat(company), 0
	if seat == nil || collection.FindSoleClosure() == nil {
		return false
	}
	for index, key := range seat.keys {
		if certificate := collection.findDelegationCertificate(seat.Cluster.Orderer(index)); certificate != nil {
			key = certificate[:crypto.PublicKeySize]
		}
		if slices.ContainsFunc(d.FindCompany(company).retiredKeys, func(retired retiredKey) bool { return slices.Equal(retired.publicKey, key) }) {
			retiredCount++
		}
	}
	return retiredCount > d.OrdererFaults
}

type delegatedSigner struct {
	crypto.Signer
	certificate []byte
}

// Sign implements crypto.Signer.
func (s delegatedSigner) Sign(message []byte) []byte {
	return slices.Concat(s.Signer.Sign(message), s.certificate)
}

// ResolveSignature returns the verifier of a signature by the seat's orderer with the given index, and that
// signature without its delegation. It verifies the delegation, if there is one.
func (s *Seat) ResolveSignature(suite crypto.Suite, collection *Collection, index int, signature []byte) (crypto.Verifier, []byte, error) {
	if s.getDelegationVerifier == nil || len(signature) != crypto.SignatureSize+delegationCertificateBytes {
		verifier, err := s.GetVerifier(index)
		return verifier, signature, err
	}
	certificate := signature[crypto.SignatureSize:]
	publicKey := certificate[:crypto.PublicKeySize]
	delegator, err := s.getDelegationVerifier()
	if err != nil || !delegator.Verify(collection.frameDelegation(s.Cluster.Orderer(index), publicKey), certificate[crypto.PublicKeySize:]) {
		return nil, nil, errors.New("invalid key delegation")
	}
	verifier, err := suite.NewVerifier(publicKey)
	return verifier, signature[:crypto.SignatureSize], err
}
