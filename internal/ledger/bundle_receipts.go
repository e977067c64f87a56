package ledger

import (
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/wire"
)

const (
	// MaxRepliesPerMultiproof bounds the replies of a wire.BundleReceipts, which a client expands before it checks their signature.
	MaxRepliesPerMultiproof = MaxTransactionsPerSubmission
	// maxMultiproofReplyBytes keeps a small reply from waiting for the transfer of a large one.
	maxMultiproofReplyBytes = 64 << 10
)

// BuildReceiptMessages returns the messages that prove answers to one client connection. The answers belong to the bundle
// of tree, are in its order, and have no paths yet. Several replies share one multiproof.
func BuildReceiptMessages(collection CollectionID, tree *merkle.Tree, answers []*wire.Receipts) []*wire.Message {
	var messages []*wire.Message
	for len(answers) > 0 {
		message, count := &wire.Message{Collection: uint64(collection)}, countSharingAnswers(answers)
		if count > 1 || len(answers[0].Replies) > 1 {
			message.Body = &wire.Message_BundleReceipts{BundleReceipts: buildBundleReceipts(tree, answers[:count])}
		} else {
			message.Body = &wire.Message_Receipts{Receipts: addPaths(tree, answers[0])}
		}
		messages, answers = append(messages, message), answers[count:]
	}
	return messages
}

// countSharingAnswers returns how many of the first answers fit in one multiproof, and at least 1.
func countSharingAnswers(answers []*wire.Receipts) int {
	var replyCount, byteCount int
	for count, answer := range answers {
		for _, reply := range answer.Replies {
			replyCount, byteCount = replyCount+1, byteCount+len(reply)
		}
		if replyCount > MaxRepliesPerMultiproof || byteCount > maxMultiproofReplyBytes {
			return max(count, 1)
		}
	}
	return len(answers)
}

func buildBundleReceipts(tree *merkle.Tree, answers []*wire.Receipts) *wire.BundleReceipts {
	shared := &wire.BundleReceipts{
		Statement: answers[0].Statement, Signature: answers[0].Signature, KeyCertificate: answers[0].KeyCertificate,
		IsUnverified: answers[0].IsUnverified, Answers: make([]*wire.Receipts, len(answers)),
	}
	entries, indexes := make([]wire.Receipts, len(answers)), make([]int, 0, MaxRepliesPerMultiproof)
	for index, answer := range answers {
		entry := &entries[index]
		entry.SubmissionId, entry.FirstIndex, entry.Replies = answer.SubmissionId, answer.FirstIndex, answer.Replies
		shared.Answers[index] = entry
		for offset := range answer.Replies {
			indexes = append(indexes, int(answer.FirstIndex)+offset)
		}
	}
	shared.Multiproof = tree.BuildMultiproof(indexes)
	return shared
}

func addPaths(tree *merkle.Tree, answer *wire.Receipts) *wire.Receipts {
	answer.Paths = make([][]byte, len(answer.Replies))
	for offset := range answer.Replies {
		answer.Paths[offset] = tree.BuildPath(int(answer.FirstIndex) + offset)
	}
	return answer
}
