package client

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/submission"
)

// A message with minRepliesPerTask replies is opened by a worker, so that the messages of one bundle are opened in parallel.
const minRepliesPerTask = 64

// answeredRequest is a request with an answer.
type answeredRequest struct {
	*request
	answer submission.Answer
	// replies is set once the answer is verified.
	replies []submission.Receipt
}

// handleAnswers takes the answers and the share of one message. A request accepts an answer from any orderer, and one at a time from each.
// The signature comes first, so that only replies which honest executors produced are decoded.
func (t *route) handleAnswers(from *link, answers []submission.Answer, share uint64) {
	answered, replyCount, credits := make([]answeredRequest, 0, len(answers)), 0, 0
	t.mutex.Lock()
	for _, answer := range answers {
		if r := t.findAnswerableRequest(answer.SubmissionId); r != nil && r.claimAnswer(from, answer) {
			answered, replyCount = append(answered, answeredRequest{request: r, answer: answer}), replyCount+len(r.calls)
			credits += r.credits
		}
	}
	t.noteShare(from, share, credits)
	t.mutex.Unlock()
	if len(answered) == 0 {
		return
	}
	verifier, err := t.cluster.selectVerifier(from.engine.directory, answers[0].KeyCertificate)
	if err != nil {
		t.discardAnswers(from, answered, err)
		return
	}
	verifier.verifyBundle(answers[0].Statement, answers[0].Signature, func(isValid bool) {
		switch {
		case !isValid:
			t.discardAnswers(from, answered, errInvalidSignature)
		case replyCount >= minRepliesPerTask:
			t.workers.post(func() { t.openAnswers(from, answered) })
		default:
			t.openAnswers(from, answered)
		}
	})
}

// claimAnswer reports whether r accepts answer. An unverified answer is counted separately: a filter may have forged it,
// so it must neither displace the orderer's verified answer nor suspend the timeout.
func (r *request) claimAnswer(from *link, answer submission.Answer) bool {
	senders := &r.answeredBy
	if answer.IsUnverified {
		senders = &r.forwardedBy
	}
	isNew := *senders&from.bit == 0
	*senders |= from.bit
	return isNew
}

// discardAnswers blames the orderer, unless cause is an invalid signature that it has not verified.
func (t *route) discardAnswers(from *link, answered []answeredRequest, cause error) {
	for _, each := range answered {
		if !each.answer.IsUnverified || !errors.Is(cause, errInvalidSignature) {
			t.handleInvalidReceipts(each.request, from, cause)
			continue
		}
		t.mutex.Lock()
		each.forwardedBy &^= from.bit
		t.mutex.Unlock()
	}
}

// openAnswers completes the requests whose answers prove their replies. The answers have a valid threshold signature.
func (t *route) openAnswers(from *link, answered []answeredRequest) {
	opened := answered[:0]
	for _, each := range answered {
		var err error
		if each.replies, err = each.sealed.OpenAnswer(each.answer); err != nil {
			t.handleInvalidReceipts(each.request, from, err)
			continue
		}
		t.target.observeReplyPosition(each.replies[0].Position)
		t.target.key.confirmKey(each.replies[0].Key, each.sealedAt)
		opened = append(opened, each)
	}
	now := time.Now()
	var replaced []answeredRequest
	t.mutex.Lock()
	opened = slices.DeleteFunc(opened, func(each answeredRequest) bool {
		switch successor, isReplaced := t.replaced.removeRequest(each.request); {
		case !isReplaced:
			return !t.removeAnswered(each.request, from, each.replies, now)
		case t.withdrawSuccessor(successor):
			return false
		default:
			replaced = append(replaced, each)
			return true
		}
	})
	t.scheduleFlush(now)
	t.mutex.Unlock()
	for _, each := range opened {
		each.completeCalls(each.replies)
	}
	for _, each := range replaced {
		each.completeExecutedCalls(each.replies)
	}
}
