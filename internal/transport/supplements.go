package transport

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// supplementIndex holds an orderer's wire.SupplementSet.
type supplementIndex struct {
	moves    *wire.SupplementPart
	byClient map[Fingerprint]*wire.Supplement
}

func indexSupplements(set *wire.SupplementSet) supplementIndex {
	const fingerprintSize = len(Fingerprint{})
	index := supplementIndex{moves: set.GetMoves(), byClient: map[Fingerprint]*wire.Supplement{}}
	for _, cohort := range set.GetCohorts() {
		for entry := range slices.Chunk(cohort.GetClients(), fingerprintSize+len(cohort.GetScopeIndexes())*crypto.SignatureSize) {
			if len(entry) > fingerprintSize {
				index.byClient[Fingerprint(entry)] = &wire.Supplement{
					Moves: set.Moves, Collections: set.Collections, ScopeIndexes: cohort.ScopeIndexes, Signatures: entry[fingerprintSize:],
				}
			}
		}
	}
	return index
}

// BuildSupplementRequest returns the request of a client that has signatures from an earlier wire.Supplement.
func BuildSupplementRequest(signatures []byte) *wire.SupplementRequest {
	digest := sha256.Sum256(signatures)
	return &wire.SupplementRequest{SignaturesDigest: digest[:]}
}

// handleSupplementRequest answers once for each connection, since the answer can be large, and only an update changes it.
func (n *Network) handleSupplementRequest(c *connection, request *wire.SupplementRequest) {
	if c.link.hasRequestedSupplement {
		n.rejectInput(c, errors.New("second supplement request on one connection"))
		return
	}
	c.link.hasRequestedSupplement = true
	certificate := c.tls.ConnectionState().PeerCertificates[0]
	answer := n.supplements.byClient[ComputeKeyFingerprint(certificate)]
	if answer == nil || c.link.isRevoked || !IsFollowing(certificate, time.Now()) ||
		bytes.Equal(request.SignaturesDigest, BuildSupplementRequest(answer.Signatures).SignaturesDigest) {
		answer = &wire.Supplement{Moves: n.supplements.moves}
	}
	if err := n.Send(&wire.Message{Body: &wire.Message_Supplement{Supplement: answer}}, c.link.peer); err != nil {
		n.failConnection(c, err)
	}
}
