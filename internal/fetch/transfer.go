package fetch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// A transfer fetches a second copy once it has waited hedgeFactor times as long as that copy would take. Copies
	// that share a slow link take about equally long, so the first arrives before that. A peer that trickles is overtaken.
	hedgeFactor = 3
	// maxProbePeriod bounds the time between two probes of one transfer.
	maxProbePeriod = 8 * time.Second

	// The pause after a round in which every source has failed doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second

	// A transfer waits for room at its best source, unless the score of a source with room is within scoreTolerance.
	scoreTolerance = 500 * time.Millisecond
)

// Transfer is a running Request.
//
// It asks one source at a time, and the next one when that fails or stalls. It may also be waiting for a copy that makes
// slow progress, or whose progress it cannot see: a push, or the fetch of a peer with a claim. It then sends a probe, which
// is an attempt with a single chunk, to learn how long another copy would take.
type Transfer struct {
	request    Request
	fetcher    *Fetcher
	attempts   []*attempt
	isFinished bool

	// A round asks each source once, from roundStartsAt on.
	askedPeers, retriedPeers []*peer
	roundStartsAt            time.Duration
	failedRoundCount         int
	// A peer that was excluded at exclusionsAsOf stays so until all other sources have failed. Its quick
	// invalid responses could otherwise keep ending the transfer before a slow honest one arrives.
	exclusionsAsOf time.Duration

	// awaitedSince is the start of the latest copy.
	awaitedSince time.Duration
	probeCount   int
	// The next probe follows the last query, at askedAt, by at least askedTimeout.
	askedAt, askedTimeout time.Duration
	preferredPeer         *peer

	claimState
}

// IsActive reports whether t, which may be nil, has neither ended nor been canceled.
func (t *Transfer) IsActive() bool { return t != nil && !t.isFinished }

// Cancel ends t, which may be nil or have ended. No function of its Request is called afterwards.
func (t *Transfer) Cancel() {
	if !t.IsActive() {
		return
	}
	t.isFinished = true
	for len(t.attempts) > 0 {
		t.attempts[0].finish(ErrUnavailable)
	}
	t.releaseClaim()
}

// RetrySource notes that source, which is in the result of Request.ListSources, may have the data now.
func (t *Transfer) RetrySource(source ledger.NodeID) {
	if t.IsActive() {
		t.retryPeer(t.fetcher.getPeer(source), t.fetcher.clock.getElapsed())
		t.fetcher.scheduleAdvance(0)
	}
}

// PreferSource is RetrySource for a source that is asked next, without a timeout of the current one.
func (t *Transfer) PreferSource(source ledger.NodeID) {
	t.preferredPeer = t.fetcher.getPeer(source)
	t.RetrySource(source)
}

// PreferBestSource is PreferSource for the first connected one of sources with the lowest score, if there is one.
func (t *Transfer) PreferBestSource(sources []ledger.NodeID) {
	f, now := t.fetcher, t.fetcher.clock.getElapsed()
	if connected := slices.DeleteFunc(slices.Clone(sources), f.env.IsLinkDown); len(connected) > 0 {
		t.PreferSource(slices.MinFunc(connected, func(a, b ledger.NodeID) int {
			return cmp.Compare(f.getPeer(a).getScore(now), f.getPeer(b).getScore(now))
		}))
	}
}

// advanceAttempts times out, promotes and continues the attempts. It returns the time at which it must run again.
func (t *Transfer) advanceAttempts(now time.Duration) time.Duration {
	for _, a := range t.attempts {
		if a.getDeadline() <= now {
			a.markStalled(now)
		}
	}
	t.updateClaimants(now)
	deadline := never
	for _, a := range t.attempts {
		// A promotion restarts the wait for the other sources. A stalled attempt would get one in every call.
		if !a.isPromoted && !a.isStalled && a.byteCount > 0 {
			if promotionTime := t.getPromotionTime(a); promotionTime <= now {
				t.promoteAttempt(a, now)
			} else {
				deadline = min(deadline, promotionTime)
			}
		}
		if a.isRunning() {
			a.requestChunks(now)
		}
		deadline = min(deadline, a.getDeadline())
	}
	return deadline
}

// countBackoffs returns how often the timeouts double. More stalled attempts than faulty peers explain indicate congestion.
func (t *Transfer) countBackoffs() int {
	stalledCount := 0
	for _, a := range t.attempts {
		if a.isStalled && a.peer.isRemote {
			stalledCount++
		}
	}
	return max(t.failedRoundCount, 2*(stalledCount-t.fetcher.config.FaultBound))
}

func (t *Transfer) hasPromotedAttempt() bool {
	return slices.ContainsFunc(t.attempts, (*attempt).isRunning)
}

// isAwaitingUnseenCopy reports whether a copy that is none of the attempts may be on its way from another cluster.
// That includes the time from the release of a claim until its sender has answered.
func (t *Transfer) isAwaitingUnseenCopy() bool {
	return t.request.MayBePushed || t.hasClaimant() || slices.ContainsFunc(t.claimWaits, func(wait claimWait) bool {
		return !t.lacksData(wait.claimant) && !t.fetcher.env.IsLinkDown(wait.claimant.id)
	})
}

func (t *Transfer) getPromotionTime(a *attempt) time.Duration {
	switch {
	case !a.peer.isRemote && !slices.ContainsFunc(t.attempts, func(other *attempt) bool { return other.isRunning() && !other.peer.isRemote }):
		return 0
	case !t.hasPromotedAttempt() && !t.isAwaitingUnseenCopy():
		return t.getTakeoverTime(a)
	case a.receivedCount == 0:
		return never
	default:
		return t.getHedgeTime(a.peer, a.transmissionTime/time.Duration(a.receivedCount), countChunks(a.byteCount)-a.receivedCount)
	}
}

// getTakeoverTime returns when a may replace the stalled attempts. One that is ahead of a may resume, and is awaited for a part of
// the time in which a would fetch its chunks again. That part halves with each stall, so all waits for one attempt take less than that time.
func (t *Transfer) getTakeoverTime(a *attempt) (takeoverTime time.Duration) {
	for _, stalled := range t.attempts {
		leadCount := stalled.receivedCount - a.receivedCount
		if !stalled.isPromoted || leadCount <= 0 {
			continue
		}
		if a.receivedCount == 0 {
			return never // Its first chunk measures its rate.
		}
		refetchTime := a.transmissionTime / time.Duration(a.receivedCount) * time.Duration(min(leadCount, countChunks(a.byteCount)))
		takeoverTime = max(takeoverTime, stalled.respondedAt+min(refetchTime>>stalled.stallCount, maxTimeout))
	}
	return takeoverTime
}

// getHedgeTime returns when a further copy of chunkCount chunks from p is worth its bytes. A copy also needs the round trips
// in which its window grows. The nodes that share a request differ by rank, so that the claim of the first stops the others.
func (t *Transfer) getHedgeTime(p *peer, chunkTime time.Duration, chunkCount int) time.Duration {
	copyTime, rank := chunkTime*time.Duration(chunkCount), time.Duration(t.getRank(t.fetcher.config.Self))
	factor := time.Duration(hedgeFactor + max(t.fetcher.downlink.copyCount-1, 0))
	roundTrips := (p.roundTrip + 2*t.fetcher.getCongestionDelay(p)) * time.Duration(bits.Len(uint(2*chunkCount)))
	return t.awaitedSince + factor*copyTime + roundTrips + rank*(copyTime/2+claimInterval)
}

func (t *Transfer) promoteAttempt(promoted *attempt, now time.Duration) {
	for _, a := range t.attempts {
		a.isPromoted = a == promoted || a.isRunning()
	}
	t.awaitedSince = now
	if promoted.peer.isRemote {
		t.request.MayBePushed = false
		for index := range t.claimWaits {
			t.claimWaits[index].close(now)
		}
		t.sendClaim()
	}
}

// askNextSource starts an attempt or a probe, if one is due. It returns the time at which it must run again.
func (t *Transfer) askNextSource(now time.Duration) time.Duration {
	if now < t.roundStartsAt {
		return t.roundStartsAt
	}
	hasAttempt := slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.isStalled })
	source, hasRoom := t.selectSource(hasAttempt, now)
	switch {
	case source == nil && hasAttempt:
		return t.reopenRound(now)
	case source == nil:
		return t.finishRound(now)
	}
	// A peer of this cluster may have the data by now, so attempts at other clusters do not delay the query to it.
	isProbe := source.isRemote && (hasAttempt || t.isAwaitingUnseenCopy()) ||
		slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.isStalled && !a.peer.isRemote })
	dueAt := t.getClaimTime(source)
	if isProbe {
		dueAt = max(dueAt, max(t.awaitedSince, t.askedAt)+3*t.fetcher.getCongestionDelay(source))
		dueAt = max(dueAt, t.getProbeTime(source != t.preferredPeer && (hasAttempt || t.hasClaimant()), now))
	}
	switch {
	case now < dueAt:
		return dueAt
	case !hasRoom || source.isRemote && !isProbe && t.request.IsReplicated && !t.hasOwnClaim && t.fetcher.downlink.freeChunks <= 0:
		return now + scoreTolerance // An arrival usually makes room earlier.
	}
	return t.askSource(source, isProbe, now)
}

func (t *Transfer) askSource(source *peer, isProbe bool, now time.Duration) time.Duration {
	t.askedPeers = append(t.askedPeers, source)
	chunkCount, expectedBytes := 1, 0
	if t.askedAt, t.askedTimeout = now, t.getMinTimeout(source); source == t.preferredPeer {
		t.preferredPeer = nil
	}
	if isProbe {
		t.probeCount++
	} else {
		expectedBytes = cmp.Or(t.request.ExpectedBytes, source.responseBytes)
		chunkCount = min(max(countChunks(t.request.ExpectedBytes), 1), source.countFreeChunks(now))
		if source.isRemote {
			t.sendClaim()
		}
	}
	if !isProbe && !t.isAwaitingUnseenCopy() {
		t.awaitedSince = now
	}
	var a *attempt
	if index := slices.IndexFunc(t.attempts, func(a *attempt) bool { return a.peer == source }); index >= 0 {
		a = t.attempts[index]
		a.resume(now)
	} else {
		a = t.startAttempt(source, chunkCount, now)
		a.expectedBytes = expectedBytes
	}
	return min(a.getDeadline(), t.getProbeTime(true, now))
}

// getProbeTime returns when to measure another source. A recent measurement of one postpones that until the hedge time.
func (t *Transfer) getProbeTime(needsTimeout bool, now time.Duration) time.Duration {
	probeTime := max(t.awaitedSince, t.askedAt)
	if needsTimeout {
		for _, a := range t.attempts {
			if !a.isStalled && a.byteCount == 0 {
				probeTime = max(probeTime, a.getWaitStart())
			}
		}
		timeout := t.askedTimeout
		if t.hasClaimant() {
			// Simultaneous probes of the waiting nodes would measure only a share of the link.
			timeout = minRemoteTimeout + time.Duration(t.getRank(t.fetcher.config.Self))*minRemoteTimeout/4
		}
		probeTime += timing.ComputeBackoff(timeout, maxProbePeriod, t.probeCount+t.countBackoffs())
	}
	byteCount := t.request.ExpectedBytes
	for _, a := range t.attempts {
		if a.byteCount > 0 && (byteCount == 0 || a.byteCount < byteCount) {
			byteCount = a.byteCount
		}
	}
	hedgeTime, expiresAt := never, time.Duration(0)
	for _, id := range t.request.ListSources() {
		p := t.fetcher.getPeer(id)
		isAwaited := slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.peer == p && (a.isPromoted || a.receivedCount == 0) })
		// A peer of this cluster that was asked lacks the data, so its rate is irrelevant.
		if now < p.chunkTimeExpiresAt && !isAwaited && (p.isRemote || !t.lacksData(p)) {
			hedgeTime = min(hedgeTime, t.getHedgeTime(p, p.chunkTime, countChunks(byteCount)))
			expiresAt = max(expiresAt, p.chunkTimeExpiresAt)
		}
	}
	if t.request.ExpectedBytes == 0 {
		hedgeTime = min(hedgeTime, probeTime+maxProbePeriod) // Only a peer has stated the size.
	}
	return max(probeTime, min(hedgeTime, expiresAt))
}

func (t *Transfer) lacksData(p *peer) bool {
	return slices.Contains(t.askedPeers, p) && !slices.ContainsFunc(t.attempts, func(a *attempt) bool { return a.peer == p && !a.isStalled })
}

// selectSource returns the source to ask next in this round, or nil.
func (t *Transfer) selectSource(hasAttempt bool, now time.Duration) (source *peer, hasRoom bool) {
	var best, bestWithRoom *peer
	bestScore, bestScoreWithRoom := never, never
	for _, id := range t.request.ListSources() {
		p := t.fetcher.getPeer(id)
		if slices.Contains(t.askedPeers, p) || t.fetcher.env.IsLinkDown(id) || p.excludedUntil > t.exclusionsAsOf {
			continue
		}
		if p == t.preferredPeer && p.hasRoom(hasAttempt, now) {
			return p, true
		}
		score := p.getScore(now)
		if score < bestScore {
			best, bestScore = p, score
		}
		if score < bestScoreWithRoom && p.hasRoom(hasAttempt, now) {
			bestWithRoom, bestScoreWithRoom = p, score
		}
	}
	if bestWithRoom != nil && bestScoreWithRoom-bestScore <= scoreTolerance {
		return bestWithRoom, true
	}
	return best, false
}

// reopenRound lets a transfer probe the sources that have failed, since its only remaining one may trickle.
func (t *Transfer) reopenRound(now time.Duration) time.Duration {
	if dueAt := t.askedAt + maxRetryDelay; now < dueAt {
		return dueAt
	}
	remaining := slices.DeleteFunc(slices.Clone(t.askedPeers), t.lacksData)
	if len(remaining) == len(t.askedPeers) || !slices.ContainsFunc(t.attempts, func(a *attempt) bool { return !a.isStalled && a.byteCount > 0 }) {
		return never
	}
	t.askedPeers = remaining
	return now
}

func (t *Transfer) finishRound(now time.Duration) time.Duration {
	t.askedPeers, t.roundStartsAt = nil, now+timing.ComputeBackoff(minRetryDelay, maxRetryDelay, t.failedRoundCount)
	t.retriedPeers = nil
	t.failedRoundCount++
	t.releaseClaim()
	mayRespond := slices.ContainsFunc(t.attempts, func(a *attempt) bool { return now < a.respondedAt+2*maxTimeout })
	if !mayRespond {
		if t.exclusionsAsOf = now; t.request.HandleFailure != nil {
			t.request.HandleFailure()
		}
	}
	return t.roundStartsAt
}

func (t *Transfer) forgetFailure(p *peer) {
	if t.lacksData(p) {
		t.askedPeers = slices.DeleteFunc(t.askedPeers, func(other *peer) bool { return other == p })
	}
}

// retryPeer asks p again soon, since it may have become able to answer. It does
// so once in each round, since a faulty peer could otherwise keep the round from ending.
func (t *Transfer) retryPeer(p *peer, now time.Duration) {
	if t.lacksData(p) && !slices.Contains(t.retriedPeers, p) {
		t.retriedPeers = append(t.retriedPeers, p)
		t.forgetFailure(p)
	}
	if t.failedRoundCount > 0 {
		t.roundStartsAt = min(t.roundStartsAt, now+minRetryDelay)
	}
}
