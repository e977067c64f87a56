package submission

import (
	"crypto/sha256"
	"encoding/binary"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The parts of a commitment. Reply.commitment is the SHA-256 of their hashes and the replyKind.
const (
	// partRequest is the public key of the client whose copy executed, and the transaction digest.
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

// UnrecordedClientKey replaces the client's key in the reply to a retry if the outcome record does not say whose copy
// executed. It is read-only.
var UnrecordedClientKey [crypto.PublicKeySize]byte

// withheldRequestKey replaces the client's key in a commitment whose request no proof may show.
const withheldRequestKey = "\x00"

const saltSize = seal.SaltSize

// replyKind is the hash domain of a commitment, so that a proof shows it whatever parts it opens.
type replyKind byte

const (
	// replyOfFormat1 is every reply of format 1, final or not.
	replyOfFormat1 replyKind = iota
	replyFinal
	// replyNotFinal describes only one copy, whose client key may be unauthenticated. It has no valid proof.
	replyNotFinal
)

// classifyReply returns the kind of the reply with result in a block of format 2.
func classifyReply(result *wire.Result) replyKind {
	if result.GetVerdict() == wire.Verdict_VERDICT_NOT_EXECUTED || result.GetProvisional() {
		return replyNotFinal
	}
	return replyFinal
}

// commitmentInput is what one reply commits to.
type commitmentInput struct {
	kind replyKind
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
	return combineParts(&hashes, c.kind)
}

// hashPart commits to data. salt must have saltSize bytes.
func hashPart(salt, data []byte) (hash ledger.Hash) {
	hasher := sha256.New()
	hasher.Write(salt)
	hasher.Write(data)
	hasher.Sum(hash[:0])
	return hash
}

func combineParts(hashes *[partCount]ledger.Hash, kind replyKind) ledger.Hash {
	const kindOffset = partCount * sha256.Size
	input := [kindOffset + 1]byte{kindOffset: byte(kind)}
	for part := range hashes {
		copy(input[part*sha256.Size:], hashes[part][:])
	}
	if kind == replyOfFormat1 {
		return sha256.Sum256(input[:kindOffset])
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
