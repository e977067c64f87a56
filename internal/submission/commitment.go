package submission

import (
	"crypto/sha256"
	"encoding/binary"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
)

// The parts of a commitment. Reply.commitment is the SHA-256 of their hashes.
const (
	// partRequest is the client's public key and the transaction digest.
	partRequest = iota
	// partResult is the encoded Result.
	partResult
	// partPosition is the position in the transaction ID, as 8 big-endian bytes.
	partPosition
	// partDependencies is the Merkle root over the salted dependency entries. The
	// replies of a block share it, so that its cost is paid once.
	partDependencies
	partCount
)

const saltSize = seal.SaltSize

// commitmentInput is what one reply commits to.
type commitmentInput struct {
	// The salts depend on the submission ID, so that a commitment is valid for no other submission.
	salts          [partCount * saltSize]byte
	clientKey      []byte
	digest         ledger.Hash
	encodedResult  []byte
	position       uint64
	dependencyRoot ledger.Hash
}

func (c *commitmentInput) getSalt(part int) []byte { return c.salts[part*saltSize:][:saltSize] }

// getData returns the data of part, in buffer unless the input already holds it.
func (c *commitmentInput) getData(part int, buffer []byte) []byte {
	switch part {
	case partRequest:
		return append(append(buffer, c.clientKey...), c.digest[:]...)
	case partResult:
		return c.encodedResult
	case partPosition:
		return binary.BigEndian.AppendUint64(buffer, c.position)
	default:
		return c.dependencyRoot[:]
	}
}

func (c *commitmentInput) computeCommitment() ledger.Hash {
	var hashes [partCount]ledger.Hash
	var buffer [64]byte
	for part := range hashes {
		hashes[part] = hashPart(c.getSalt(part), c.getData(part, buffer[:0]))
	}
	return combineParts(&hashes)
}

// hashPart commits to data. salt must have saltSize bytes.
func hashPart(salt, data []byte) (hash ledger.Hash) {
	hasher := sha256.New()
	hasher.Write(salt)
	hasher.Write(data)
	hasher.Sum(hash[:0])
	return hash
}

func combineParts(hashes *[partCount]ledger.Hash) ledger.Hash {
	var input [partCount * sha256.Size]byte
	for part := range hashes {
		copy(input[part*sha256.Size:], hashes[part][:])
	}
	return sha256.Sum256(input[:])
}

func deriveDependencySalt(seed []byte, index int) []byte {
	hash := hashPart(seed, binary.BigEndian.AppendUint32(nil, uint32(index)))
	return hash[:saltSize:saltSize]
}

func encodeDependencyLeaf(salt []byte, collection, position uint64) []byte {
	leaf := append(make([]byte, 0, saltSize+16), salt...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(leaf, collection), position)
}

func buildDependencyTree(seed []byte, vector ledger.Vector) *merkle.Tree {
	leaves := make([][]byte, len(vector.Dependencies))
	for index, position := range vector.DependencyPositions {
		leaves[index] = encodeDependencyLeaf(deriveDependencySalt(seed, index), uint64(vector.Dependencies[index]), position)
	}
	return merkle.NewTree(leaves)
}
