package channel

import (
	"bytes"
	"errors"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// LeafCount is the size of every Tree, and so the most that a cluster attests in one block. An index fits in a byte.
const LeafCount = 256

// Tree commits to the leaves that a cluster attests in one block. It is padded with pseudorandom leaves and sorted,
// so that a path shows nothing about the others, not even their number.
type Tree struct {
	*merkle.Tree
	leaves [][]byte
}

// NewTree returns the tree of the first LeafCount of leaves. Only members of the collection may know paddingSeed.
func NewTree(leaves []ledger.Hash, paddingSeed ledger.Hash) *Tree {
	padded := make([][]byte, LeafCount)
	for index := range padded {
		if index < len(leaves) {
			padded[index] = leaves[index][:]
		} else {
			padded[index] = new(hashFields("message-padding", paddingSeed[:], []byte{byte(index)}))[:]
		}
	}
	slices.SortFunc(padded, bytes.Compare)
	return &Tree{merkle.NewTree(padded), padded}
}

// FindPath returns the index of leaf as one byte, followed by its Merkle path. It returns nil if t lacks leaf.
func (t *Tree) FindPath(leaf ledger.Hash) []byte {
	index, found := slices.BinarySearchFunc(t.leaves, leaf[:], bytes.Compare)
	if !found {
		return nil
	}
	return append([]byte{byte(index)}, t.BuildPath(index)...)
}

// SignatureCheck is the expensive part of verifying an attestation. The leaves of one Tree have equal ones.
type SignatureCheck struct{ releaseKey, message, signature string }

// ResolveKey returns the release key of company that attestation names.
func (e *End) ResolveKey(company *ledger.Company, attestation *wire.MessageAttestation) (releaseKey []byte, generation uint32, err error) {
	switch {
	case attestation.GetCompany() != uint32(company.ID), !e.HasKeysOf(Signer{company.Name, attestation.GetFirstReleaseKeys()}):
		return nil, 0, errors.New("the caller's company is no signer of the channel, or has other release keys")
	case int64(attestation.GetShard()) >= int64(len(attestation.GetFirstReleaseKeys())):
		return nil, 0, errMalformedAttestation
	case len(attestation.KeyCertificate) == 0:
		return attestation.FirstReleaseKeys[attestation.Shard], 0, nil
	}
	cluster := ledger.ClusterID{Company: company.ID, Shard: int(attestation.Shard)}
	certificate, err := ledger.VerifyReleaseKeyCertificate(company, cluster, attestation.KeyCertificate)
	if err != nil {
		return nil, 0, errors.New("the attestation's key certificate is invalid")
	}
	return certificate.ReleaseKey, certificate.Generation, nil
}

// BuildCheck returns the check that succeeds if releaseKey has attested leaf.
func BuildCheck(releaseKey []byte, leaf ledger.Hash, attestation *wire.MessageAttestation) (SignatureCheck, error) {
	if len(attestation.Path) == 0 {
		return SignatureCheck{}, errMalformedAttestation
	}
	root, err := merkle.ComputeRoot(leaf[:], uint64(attestation.Path[0]), LeafCount, attestation.Path[1:])
	statementDigest, isValid := ledger.ParseHash(attestation.StatementDigest)
	if err != nil || !isValid {
		return SignatureCheck{}, errMalformedAttestation
	}
	return SignatureCheck{string(releaseKey), string(ledger.FrameMessageRoot(statementDigest, root[:])), string(attestation.Signature)}, nil
}

var errMalformedAttestation = errors.New("the attestation is malformed")

// validChecks saves time, but no steps, when the messages of one Tree arrive in several transactions.
var validChecks, _ = lru.New[SignatureCheck, struct{}](1024) // New fails only for a size below 1.

// Verify reports whether the signature is valid.
func (c SignatureCheck) Verify(suite crypto.Suite) bool {
	if validChecks.Contains(c) {
		return true
	}
	verifier, err := suite.NewThresholdVerifier([]byte(c.releaseKey), nil)
	if err != nil || !verifier.Verify([]byte(c.message), []byte(c.signature)) {
		return false
	}
	validChecks.Add(c, struct{}{})
	return true
}
