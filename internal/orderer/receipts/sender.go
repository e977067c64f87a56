package receipts

import (
	"maps"
	"slices"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// forwardReceipts sends the replies of an unverified bundle, whose signature the clients verify anyway. The waiters stay.
func (r *Receiver) forwardReceipts(unverified *release) {
	unverified.isForwarded = true
	r.sendAnswers(unverified, true, func(submission *wire.SubmissionReplies) []ledger.NodeID {
		clients, isComplete := r.waiters.MarkForwarded(ledger.SubmissionID(submission.SubmissionId), len(submission.Replies), unverified.number)
		unverified.isForwarded = unverified.isForwarded && isComplete
		return clients
	})
}

// sendReceipts removes the waiters of a verified bundle, and answers those to which it was not forwarded.
func (r *Receiver) sendReceipts(verified *release) {
	r.sendAnswers(verified, false, func(submission *wire.SubmissionReplies) []ledger.NodeID {
		return r.waiters.RemoveWaiters(ledger.SubmissionID(submission.SubmissionId), verified.number)
	})
}

// sendAnswers sends the replies to each awaited submission of source, with their proofs, to the connections that takeClients returns.
func (r *Receiver) sendAnswers(source *release, isUnverified bool, takeClients func(*wire.SubmissionReplies) []ledger.NodeID) {
	leaves := make([][]byte, 0, min(source.statement.ReplyCount, ledger.MaxTransactionsPerBlock))
	answersByClient := map[ledger.NodeID][]*wire.Receipts{}
	for _, submission := range source.bundle.Submissions {
		if r.isAwaited(submission) {
			for _, client := range takeClients(submission) {
				answersByClient[client] = append(answersByClient[client], &wire.Receipts{
					SubmissionId: submission.SubmissionId, Statement: source.statement.Encoded, Signature: source.signature,
					FirstIndex: uint32(len(leaves)), Replies: submission.Replies, KeyCertificate: source.key.Certificate,
					IsUnverified: isUnverified,
				})
			}
		}
		leaves = append(leaves, submission.Replies...)
	}
	if len(answersByClient) == 0 {
		return
	}
	tree := merkle.NewTree(leaves)
	for _, client := range slices.Sorted(maps.Keys(answersByClient)) {
		for _, message := range ledger.BuildReceiptMessages(r.collection, tree, answersByClient[client]) {
			message.CreditShare = r.waiters.ComputeShare(client)
			r.env.Send(message, client)
		}
	}
}
