package submission

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Receipt is the decrypted reply to one transaction.
type Receipt struct {
	Result wire.Result
	// Position and Vector are the transaction ID. If the copy was not
	// executed, Position is the copy's and Vector is empty.
	Position uint64
	ledger.Vector
	// Key is the collection's key in the block of the reply.
	Key PublicKey

	collection     *ledger.Collection
	transaction    *contract.Transaction
	message        *wire.Receipts
	index          int
	input          commitmentInput
	dependencySeed []byte
}

// GetIdempotencyKey returns the key of the answered transaction. It is read-only.
func (r *Receipt) GetIdempotencyKey() []byte { return r.transaction.IdempotencyKey }

// IsReplayed reports whether r has the outcome of an earlier copy of the transaction.
func (r *Receipt) IsReplayed() bool {
	var reply wire.Reply
	return reply.UnmarshalVTUnsafe(r.message.Replies[r.index]) != nil || reply.Position != r.Position
}

// GetMessage returns the message that carried r. It is read-only.
func (r *Receipt) GetMessage() *wire.Receipts { return r.message }

// VerifyReceipts returns one receipt per transaction if message proves the
// replies to this submission, under a current or a retired release key. The receipts alias message.
func (s *Sealed) VerifyReceipts(directory *ledger.Directory, message *wire.Receipts) ([]Receipt, error) {
	if _, err := verifyStatementSignature(directory, s.Cluster, message); err != nil {
		return nil, err
	}
	return s.OpenReceipts(message)
}

// signedStatement is a wire.Receipts or a wire.ReceiptProof.
type signedStatement interface {
	GetStatement() []byte
	GetSignature() []byte
	GetKeyCertificate() []byte
}

// verifyStatementSignature accepts every key that cluster has had, and returns that key's generation.
func verifyStatementSignature(directory *ledger.Directory, cluster ledger.ClusterID, signed signedStatement) (keyGeneration uint32, _ error) {
	key, err := directory.ResolveReleaseKey(cluster, signed.GetKeyCertificate())
	if err != nil {
		return 0, err
	}
	if !key.Verify(ledger.FrameStatement(signed.GetStatement()), signed.GetSignature()) {
		return 0, errors.New("invalid threshold signature on the reply bundle")
	}
	return key.Generation, nil
}

// OpenReceipts is VerifyReceipts without the signature check, for callers that
// cache or batch it. The result proves nothing unless message.Signature is the
// release signature of s.Cluster on ledger.FrameStatement(message.Statement).
func (s *Sealed) OpenReceipts(message *wire.Receipts) ([]Receipt, error) {
	return s.OpenAnswer(Answer{Receipts: message})
}

// OpenAnswer is OpenReceipts for a result of ListAnswers.
func (s *Sealed) OpenAnswer(answer Answer) ([]Receipt, error) {
	message := answer.Receipts
	statement, err := s.session.parseStatement(s.Cluster, message.GetStatement())
	if err := cmp.Or(err, answer.multiproofErr); err != nil {
		return nil, err
	}
	if len(message.Replies) != len(s.transactions) || len(message.Paths) != len(s.transactions) {
		return nil, fmt.Errorf("%d replies and %d paths for %d transactions", len(message.Replies), len(message.Paths), len(s.transactions))
	}
	receipts := make([]Receipt, len(s.transactions))
	for index := range receipts {
		if !answer.hasValidPaths {
			err = checkInclusion(&statement.Statement, message.Replies[index], uint64(message.FirstIndex)+uint64(index), message.Paths[index])
		}
		if err == nil {
			err = s.openReply(&receipts[index], message, index)
		}
		if err != nil {
			return nil, fmt.Errorf("reply %d: %w", index, err)
		}
	}
	return receipts, nil
}

// parseStatement is ledger.ParseStatement, but decodes the statement of consecutive receipts once.
func (s *Session) parseStatement(cluster ledger.ClusterID, encoded []byte) (*ledger.Statement, error) {
	if last := s.lastStatement.Load(); last != nil && last.cluster == cluster && bytes.Equal(last.Encoded, encoded) {
		return last.Statement, nil
	}
	statement, err := ledger.ParseStatement(s.collection.ID, cluster, encoded)
	if err == nil {
		s.lastStatement.Store(&clusterStatement{statement, cluster})
	}
	return statement, err
}

type clusterStatement struct {
	*ledger.Statement
	cluster ledger.ClusterID
}

func checkInclusion(statement *wire.Statement, reply []byte, index uint64, path []byte) error {
	root, err := merkle.ComputeRoot(reply, index, uint64(statement.ReplyCount), path)
	if err != nil {
		return err
	}
	if !bytes.Equal(root[:], statement.ReplyRoot) {
		return errors.New("path does not lead to the statement's reply root")
	}
	return nil
}

func (s *Sealed) openReply(receipt *Receipt, message *wire.Receipts, index int) error {
	var reply wire.Reply
	if err := reply.UnmarshalVTUnsafe(message.Replies[index]); err != nil {
		return fmt.Errorf("decode reply: %w", err)
	}
	if len(reply.PublicKey) > 0 || s.keys == nil {
		return s.openKeyNotice(receipt, &reply)
	}
	plaintext, err := s.keys.OpenReply(s.reservations.getReservation(index), reply.Position, reply.Ciphertext)
	if err != nil {
		return err
	}
	var body wire.ReplyBody
	// The result is copied, so that a caller who modifies a value cannot alter the proof.
	if body.UnmarshalVTUnsafe(plaintext) != nil || receipt.Result.UnmarshalVT(body.Result) != nil {
		return errors.New("plaintext is not a valid ReplyBody message")
	}
	if receipt.Vector, err = s.parseVector(receipt.Result.Verdict, &body); err != nil {
		return err
	}
	receipt.Position, receipt.dependencySeed, receipt.Key = body.Position, body.DependencySeed, s.session.Key
	receipt.collection, receipt.transaction, receipt.message, receipt.index = s.session.collection, s.transactions[index], message, index
	receipt.input = commitmentInput{
		kind:           classifyReply(&receipt.Result),
		clientKey:      s.credential.PublicKey,
		digest:         receipt.transaction.Digest,
		encodedResult:  body.Result,
		position:       body.Position,
		dependencyRoot: s.session.Roots.computeRoot(body.DependencySeed, receipt.Vector),
	}
	if len(body.ClientKey) > 0 {
		receipt.input.clientKey = body.ClientKey
	}
	s.keys[0].DeriveSalts(receipt.input.salts[:], &s.seed, reply.Position)
	if commitment := receipt.input.computeCommitment(); !bytes.Equal(commitment[:], reply.Commitment) {
		return errors.New("commitment is not for this request, transaction and outcome")
	}
	return nil
}

// parseVector returns the dependency entries in body. Only an executed transaction has any.
func (s *Sealed) parseVector(verdict wire.Verdict, body *wire.ReplyBody) (ledger.Vector, error) {
	switch {
	case verdict == wire.Verdict_VERDICT_APPLIED, verdict == wire.Verdict_VERDICT_REFUSED:
		if body.ScopedVector != nil {
			return s.decodeVector(body)
		}
		return s.session.collection.NewVector(body.AddedDependencies, body.DependencyPositions)
	case verdict != wire.Verdict_VERDICT_NOT_EXECUTED:
		return ledger.Vector{}, fmt.Errorf("unknown verdict %d", verdict)
	case len(body.DependencyPositions) > 0:
		return ledger.Vector{}, fmt.Errorf("%d dependency positions, expected 0", len(body.DependencyPositions))
	}
	return ledger.Vector{}, nil
}

// DependencyRoots caches one collection's recent dependency roots, which all replies
// of a block share. The zero value is empty. It is safe for concurrent use.
type DependencyRoots struct {
	// entries is indexed by the first byte of the seed.
	entries [16]atomic.Pointer[dependencyCommitment]
	// knownByScope holds a client's last knownVector, by the scope hash of its credential.
	knownByScope sync.Map
}

func (r *DependencyRoots) computeRoot(seed []byte, vector ledger.Vector) ledger.Hash {
	slot := &r.entries[0]
	if len(seed) > 0 {
		slot = &r.entries[int(seed[0])%len(r.entries)]
	}
	entry := slot.Load()
	if entry == nil || !bytes.Equal(entry.seed, seed) ||
		!isEqualSlice(entry.DependencyPositions, vector.DependencyPositions) || !isEqualSlice(entry.Dependencies, vector.Dependencies) {
		entry = &dependencyCommitment{vector, bytes.Clone(seed), buildDependencyTree(seed, vector).GetRoot()}
		slot.Store(entry)
	}
	return entry.root
}
