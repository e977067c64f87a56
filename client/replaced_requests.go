package client

import (
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// maxReplacedAge is how long after its signing a replaced request accepts an answer.
const maxReplacedAge = 10 * time.Minute

// replacedRequests holds the requests that were signed again because of their age. An orderer may still answer them.
// At a latency above maxResendAge, that is true of every answer. The route's mutex guards it.
type replacedRequests struct {
	requestByID map[ledger.SubmissionID]replacedRequest
	prunedAt    time.Time
}

type replacedRequest struct {
	*request
	// successor was signed in place of request, or is nil.
	successor *request
}

// addRequest takes a request that is never sent again.
func (p *replacedRequests) addRequest(r, successor *request) {
	if p.requestByID == nil {
		p.requestByID = map[ledger.SubmissionID]replacedRequest{}
	}
	p.requestByID[r.sealed.ID], r.sealed.Encoded = replacedRequest{r, successor}, nil
}

// removeRequest reports whether it held r.
func (p *replacedRequests) removeRequest(r *request) (successor *request, isHeld bool) {
	held := p.requestByID[r.sealed.ID]
	delete(p.requestByID, r.sealed.ID)
	return held.successor, held.request == r
}

// pruneRequests removes the requests that are too old, or whose calls have all ended.
func (p *replacedRequests) pruneRequests(now time.Time) {
	if now.Sub(p.prunedAt) < time.Second {
		return
	}
	p.prunedAt = now
	maps.DeleteFunc(p.requestByID, func(_ ledger.SubmissionID, r replacedRequest) bool {
		return now.Sub(r.sealedAt) > maxReplacedAge || !slices.ContainsFunc(r.calls, func(pending *call) bool { return !pending.hasEnded() })
	})
}

// withdrawSuccessor takes the successor of an answered request, and stops sending its latest replacement. The answered request can
// then retry the calls that were not executed, as its answer requires. The result is false if no such replacement awaits an answer.
func (t *route) withdrawSuccessor(r *request) bool {
	// A request that has not been sent may be being signed, outside the mutex.
	for ; r != nil && !r.firstSentAt.IsZero(); r = t.replaced.requestByID[r.sealed.ID].successor {
		if !r.isRemoved {
			t.removeRequest(r)
			t.replaced.addRequest(r, nil)
			return true
		}
	}
	return false
}

// completeExecutedCalls is completeCalls for a replaced request whose other calls another request retries.
func (r *request) completeExecutedCalls(replies []submission.Receipt) {
	for index, pending := range r.calls {
		if replies[index].Result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED {
			pending.complete(&replies[index])
		}
	}
}
