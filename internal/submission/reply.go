package submission

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// dependencyCommitment commits to one dependency vector.
type dependencyCommitment struct {
	ledger.Vector
	seed []byte
	root ledger.Hash
}

// commitDependencies derives the salts from the vector under the collection key, so
// that only a reader of the vector learns them and a retry in the same key epoch gets the same ones.
// positions is the vector of header or of an earlier block.
func (o *Opener) commitDependencies(header *ledger.Header, positions []uint64) dependencyCommitment {
	commitment := dependencyCommitment{Vector: ledger.Vector{Dependencies: header.Dependencies[:len(positions)], DependencyPositions: positions}}
	if len(positions) > 0 {
		encoded := make([]byte, 0, 8*len(positions))
		for _, position := range positions {
			encoded = binary.BigEndian.AppendUint64(encoded, position)
		}
		mac := o.key.ComputeMAC("dependency-seed", encoded)
		commitment.seed = mac[:saltSize]
	}
	commitment.root = buildDependencyTree(commitment.seed, commitment.Vector).GetRoot()
	return commitment
}

// ReplySealer encrypts the replies of one block. It is not safe for concurrent use.
type ReplySealer struct {
	opener *Opener
	header *ledger.Header
	// vectors caches the vector of header by the scope hash of a credential, or zero for the complete one.
	vectors map[ledger.Hash]*replyVector
	// entryIndexes is nil until encodeScopedVector needs it.
	entryIndexes map[ledger.CollectionID]int

	// Scratch space for one reply.
	encodedResult, encodedBody []byte
	input                      commitmentInput
	commitment                 ledger.Hash
	buffer                     seal.ReplyBuffer
	body                       wire.ReplyBody
	reply                      wire.Reply
}

// NewReplySealer returns the sealer of the block with header.
func (o *Opener) NewReplySealer(header *ledger.Header) *ReplySealer {
	return &ReplySealer{opener: o, header: header, vectors: map[ledger.Hash]*replyVector{}}
}

// SealReply returns the encoded Reply to the transaction at index in opened, whose log position
// is position. An empty outcome.TransactionDigest means that transaction's. Of a NOT_EXECUTED outcome
// only the reason and what a retry requires are used. A result that exceeds its reservation is replaced by its size.
func (s *ReplySealer) SealReply(opened *Opened, index int, position uint64, outcome *wire.Outcome) []byte {
	return s.AppendReply(nil, opened, index, position, outcome)
}

// AppendReply appends the result of SealReply to buffer.
func (s *ReplySealer) AppendReply(buffer []byte, opened *Opened, index int, position uint64, outcome *wire.Outcome) []byte {
	if opened.hasWrongKeyEpoch {
		return append(buffer, opened.buildKeyNotice(position)...)
	}
	result, executedPosition, positions := outcome.Result, outcome.Position, outcome.DependencyPositions
	if transaction := opened.Transactions[index]; transaction != nil && transaction.MayDependOnDeclaredKeys(result) &&
		s.header.GetRules().WithholdsUnconfirmedRequests {
		result = proto.CloneOf(result)
		result.ClientKey = []byte(withheldRequestKey)
	}
	if replacement := opened.FindReplacement(index, result); replacement != nil {
		result, executedPosition, positions = replacement, position, nil
		if result.Reason == wire.Reason_REASON_EXPIRED {
			result.ClockEra = s.header.ClockEra
		}
	}
	executingKey := result.GetClientKey()
	if executingKey != nil {
		// The key belongs to the request's part of the commitment, which a proof of the result alone does not open.
		result = proto.CloneOf(result)
		result.ClientKey = nil
	}
	dependencies := s.selectVector(opened, positions)
	s.encodedResult = wire.AppendEncoded(s.encodedResult[:0], result)
	input := &s.input
	input.clientKey, input.digest, input.encodedResult = opened.ClientKey, opened.getDigest(index), s.encodedResult
	if executingKey != nil {
		input.clientKey = executingKey
	}
	input.position, input.dependencyRoot = executedPosition, dependencies.root
	if opened.format1 != nil {
		input.kind, input.salts = replyOfFormat1, opened.format1.deriveSalts(position)
	} else {
		input.kind = classifyReply(result)
		opened.keys[0].DeriveSalts(input.salts[:], &opened.seed, position)
	}
	copy(input.digest[:], outcome.TransactionDigest)
	s.commitment = input.computeCommitment()
	s.body = wire.ReplyBody{
		Result: s.encodedResult, Position: executedPosition, ClientKey: executingKey,
		DependencyPositions: dependencies.encodedPositions, AddedDependencies: dependencies.namedIDs,
		ScopedVector: s.selectScopedVector(opened, dependencies), DependencySeed: dependencies.seed,
	}
	s.encodedBody = wire.AppendEncoded(s.encodedBody[:0], &s.body)
	s.reply.Position, s.reply.Commitment = position, s.commitment[:]
	if opened.format1 != nil {
		s.reply.Ciphertext = opened.format1.session.AppendReply(nil, position, s.encodedBody)
	} else {
		s.reply.Ciphertext = opened.keys.SealReply(&s.buffer, opened.getReservation(index), position, s.encodedBody)
	}
	return wire.AppendEncoded(buffer, &s.reply)
}

// FindReplacement returns the result without data that is sent instead of result, or nil.
func (o *Opened) FindReplacement(index int, result *wire.Result) *wire.Result {
	const notExecuted = wire.Verdict_VERDICT_NOT_EXECUTED
	if result.GetVerdict() == notExecuted {
		return &wire.Result{Verdict: notExecuted, Reason: result.Reason, RequiredBytes: result.RequiredBytes, RequiredShards: result.RequiredShards}
	}
	if requiredBytes := ComputeRequiredBytes(result); requiredBytes > o.GetReservedBytes(index) {
		return &wire.Result{Verdict: notExecuted, Reason: wire.Reason_REASON_RESERVATION_EXCEEDED, RequiredBytes: uint32(requiredBytes)}
	}
	return nil
}

// BuildBundle returns the encoding of bundle, and sets the body digest, the reply
// root and the reply count of statement.
func BuildBundle(bundle *wire.Bundle, statement *wire.Statement) (body []byte) {
	replies := make([][]byte, 0, len(bundle.Submissions))
	for _, submission := range bundle.Submissions {
		replies = append(replies, submission.Replies...)
	}
	body = wire.Encode(bundle)
	digest, root := ledger.ComputeBodyDigest(body), merkle.NewTree(replies).GetRoot()
	statement.BodyDigest, statement.ReplyRoot, statement.ReplyCount = digest[:], root[:], uint32(len(replies))
	return body
}
