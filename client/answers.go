package client

import "pinegate.example/cordon/internal/submission"

// A message with minRepliesPerTask replies is opened by a worker, so that the messages of one bundle are opened in parallel.
const minRepliesPerTask = 64

// answeredRequest is a request with an answer that is not verified yet.
type answeredRequest struct {
	*request
	answer submission.Answer
}

// handleAnswers takes the answers of one message. A request accepts an answer from any orderer, and one at a time from each.
// The signature comes first, so that only replies which honest executors produced are decoded.
func (t *route) handleAnswers(from *link, answers []submission.Answer) {
	answered, replyCount := make([]answeredRequest, 0, len(answers)), 0
	t.mutex.Lock()
	for _, answer := range answers {
		if r := t.findRequest(answer.SubmissionId); r != nil && r.answeredBy&from.bit == 0 {
			r.answeredBy |= from.bit
			answered, replyCount = append(answered, answeredRequest{r, answer}), replyCount+len(r.calls)
		}
	}
	t.mutex.Unlock()
	if len(answered) == 0 {
		return
	}
	verifier, err := t.cluster.selectVerifier(from.engine.directory, answers[0].KeyCertificate)
	if err != nil {
		for _, each := range answered {
			t.handleInvalidReceipts(each.request, from, err)
		}
		return
	}
	verifier.verifyBundle(answers[0].Statement, answers[0].Signature, func(isValid bool) {
		openAnswers := func() {
			for _, each := range answered {
				t.openAnswer(each.request, from, each.answer, isValid)
			}
		}
		if replyCount >= minRepliesPerTask {
			t.workers.post(openAnswers)
		} else {
			openAnswers()
		}
	})
}

// openAnswer completes r if answer proves its replies. isValid is the verdict on the answer's threshold signature.
func (t *route) openAnswer(r *request, from *link, answer submission.Answer, isValid bool) {
	if !isValid {
		t.handleInvalidReceipts(r, from, errInvalidSignature)
		return
	}
	replies, err := r.sealed.OpenAnswer(answer)
	if err != nil {
		t.handleInvalidReceipts(r, from, err)
		return
	}
	t.target.key.confirmKey(replies[0].Key, r.sealedAt)
	if t.removeAnswered(r, from, replies) {
		r.completeCalls(replies)
	}
}
