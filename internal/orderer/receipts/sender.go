package receipts

import (
	"maps"
	"slices"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// sendReceipts sends each connection the replies of verified that it awaits, with their proofs.
func (r *Receiver) sendReceipts(verified *release) {
	leaves := make([][]byte, 0, verified.statement.ReplyCount)
	answersByClient := map[ledger.NodeID][]*wire.Receipts{}
	for _, submission := range verified.bundle.Submissions {
		if r.isAwaited(submission) {
			for _, client := range r.waiters.RemoveWaiters(ledger.SubmissionID(submission.SubmissionId)) {
				answersByClient[client] = append(answersByClient[client], &wire.Receipts{
					SubmissionId: submission.SubmissionId, Statement: verified.statement.Encoded, Signature: verified.signature,
					FirstIndex: uint32(len(leaves)), Replies: submission.Replies, KeyCertificate: verified.key.Certificate,
				})
			}
		}
		leaves = append(leaves, submission.Replies...)
	}
	tree := merkle.NewTree(leaves)
	for _, client := range slices.Sorted(maps.Keys(answersByClient)) {
		for _, message := range ledger.BuildReceiptMessages(r.collection, tree, answersByClient[client], r.env.GetWireVersion(client)) {
			r.env.Send(message, client)
		}
	}
}
