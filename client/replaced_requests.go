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
	requestByID map[ledger.SubmissionID]*request
	prunedAt    time.Time
}

// addRequest takes a request that is never sent again.
func (p *replacedRequests) addRequest(r *request) {
	if p.requestByID == nil {
		p.requestByID = map[ledger.SubmissionID]*request{}
	}
	p.requestByID[r.sealed.ID], r.sealed.Encoded = r, nil
}

// removeRequest reports whether it held r.
func (p *replacedRequests) removeRequest(r *request) bool {
	isHeld := p.requestByID[r.sealed.ID] == r
	delete(p.requestByID, r.sealed.ID)
	return isHeld
}

// pruneRequests removes the requests that are too old, or whose calls have all ended.
func (p *replacedRequests) pruneRequests(now time.Time) {
	if now.Sub(p.prunedAt) < time.Second {
		return
	}
	p.prunedAt = now
	maps.DeleteFunc(p.requestByID, func(_ ledger.SubmissionID, r *request) bool {
		return now.Sub(r.sealedAt) > maxReplacedAge || !slices.ContainsFunc(r.calls, func(pending *call) bool { return !pending.hasEnded() })
	})
}

// completeExecutedCalls is completeCalls for a replaced request. Its successor retries the calls that were not executed.
func (r *request) completeExecutedCalls(replies []submission.Receipt) {
	for index, pending := range r.calls {
		if replies[index].Result.Verdict != wire.Verdict_VERDICT_NOT_EXECUTED {
			pending.complete(&replies[index])
		}
	}
}
