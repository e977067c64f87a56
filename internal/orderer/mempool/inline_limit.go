package mempool

import "pinegate.example/cordon/internal/ledger"

// minInlineBytes is the lowest value of an inlineLimit.
const minInlineBytes = 16 << 10

// inlineLimit bounds the bodies of a shared block that the leader itself sends to the voters. On a slow link,
// the proposal of a whole backlog would outlast every term. Each voter keeps the limit for its own turn.
type inlineLimit struct {
	byteCount       int
	hasCommitInTerm bool
}

func (l *inlineLimit) noteCommit() {
	l.byteCount, l.hasCommitInTerm = min(l.byteCount*3/2, ledger.MaxBlockBytes), true
}

// noteNewTerm lowers the limit only after a term without a commit, so the backlog that it causes cannot lower it further.
func (l *inlineLimit) noteNewTerm() {
	if !l.hasCommitInTerm {
		l.byteCount = max(l.byteCount/4, minInlineBytes)
	}
	l.hasCommitInTerm = false
}
