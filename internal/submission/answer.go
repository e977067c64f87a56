package submission

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Answer is an orderer's answer to one submission. Nothing in it is authenticated yet.
type Answer struct {
	*wire.Receipts
	// hasValidPaths is set if the paths are known to lead to the statement's reply root.
	hasValidPaths bool
	// multiproofErr is the reason why the answer has no paths.
	multiproofErr error
}

// ListAnswers returns the answers in message, which all have the same statement, signature and key certificate. It replaces a
// multiproof by paths. If that is invalid, Sealed.OpenAnswer reports the cause for each answer. It modifies message.
func ListAnswers(message *wire.Message) []Answer {
	if receipts := message.GetReceipts(); receipts != nil {
		return []Answer{{Receipts: receipts}}
	}
	shared := message.GetBundleReceipts()
	if shared == nil || len(shared.Answers) > ledger.MaxRepliesPerMultiproof {
		return nil
	}
	err := expandMultiproof(shared)
	statement, signature, certificate := bytes.Clone(shared.Statement), bytes.Clone(shared.Signature), bytes.Clone(shared.KeyCertificate)
	answers := make([]Answer, len(shared.Answers))
	for index, receipts := range shared.Answers {
		receipts.Statement, receipts.Signature, receipts.KeyCertificate = statement, signature, certificate
		receipts.IsUnverified = shared.IsUnverified
		answers[index] = Answer{Receipts: receipts, hasValidPaths: err == nil, multiproofErr: err}
	}
	return answers
}

// expandMultiproof sets the paths of shared.Answers if their replies lead to the reply root of shared.Statement.
func expandMultiproof(shared *wire.BundleReceipts) error {
	var statement wire.Statement
	if err := statement.UnmarshalVTUnsafe(shared.Statement); err != nil {
		return fmt.Errorf("decode statement: %w", err)
	}
	leaves, indexes := make([][]byte, 0, ledger.MaxRepliesPerMultiproof), make([]int, 0, ledger.MaxRepliesPerMultiproof)
	for _, receipts := range shared.Answers {
		if len(leaves)+len(receipts.Replies) > ledger.MaxRepliesPerMultiproof {
			return fmt.Errorf("multiproof covers over %d replies", ledger.MaxRepliesPerMultiproof)
		}
		for offset, reply := range receipts.Replies {
			leaves, indexes = append(leaves, reply), append(indexes, int(receipts.FirstIndex)+offset)
		}
	}
	tree, err := merkle.EvaluateMultiproof(leaves, indexes, int(statement.ReplyCount), shared.Multiproof)
	if err != nil {
		return err
	}
	if root := tree.GetRoot(); !bytes.Equal(root[:], statement.ReplyRoot) {
		return errors.New("multiproof does not lead to the statement's reply root")
	}
	firstOffset, maxPathBytes := 0, merkle.HashSize*bits.Len32(statement.ReplyCount-1)
	for _, receipts := range shared.Answers {
		detachAnswer(receipts, tree, firstOffset, maxPathBytes)
		firstOffset += len(receipts.Replies)
	}
	return nil
}

// detachAnswer puts the replies and their paths in a buffer of their own, so that a retained receipt does not retain the whole message.
func detachAnswer(receipts *wire.Receipts, tree *merkle.PartialTree, firstOffset, maxPathBytes int) {
	byteCount := len(receipts.SubmissionId)
	for _, reply := range receipts.Replies {
		byteCount += len(reply) + maxPathBytes
	}
	buffer := make([]byte, 0, byteCount)
	takeBytes := func(appended []byte) []byte {
		buffer = appended[len(appended):]
		return slices.Clip(appended)
	}
	receipts.SubmissionId = takeBytes(append(buffer, receipts.SubmissionId...))
	receipts.Paths = make([][]byte, len(receipts.Replies))
	for index, reply := range receipts.Replies {
		receipts.Replies[index] = takeBytes(append(buffer, reply...))
		receipts.Paths[index] = takeBytes(tree.AppendPath(buffer, firstOffset+index))
	}
}
