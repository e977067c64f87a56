package mempool

import (
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// The first attempt at a body ends once no offered body has arrived for minAttemptTimeout. That time doubles
	// with each attempt. A faulty peer can supply other bodies, so every attempt ends after maxAttemptTimeout.
	minAttemptTimeout = time.Second
	maxAttemptTimeout = 16 * time.Second
	// maxOfferedBodies bounds the memory. Any further body is fetched from every offerer.
	maxOfferedBodies = 1 << 14
)

// offeredBody is a batch that another member has offered by digest, and that this voter lacks.
type offeredBody struct {
	// fetcherIndex is the voter of this cluster that makes the current attempt.
	fetcherIndex, attemptCount int
	attemptedAt, offeredAt     time.Time
	// requested holds the offerers that this voter has asked in the current attempt.
	requested             []ledger.NodeID
	isRequestedFromLeader bool
	// wasRequested covers all attempts.
	wasRequested bool
	// firstRequestedAt holds the time of this voter's first request to each offerer.
	firstRequestedAt map[ledger.NodeID]time.Time
}

// offeredBodies lets one voter of a cluster at a time fetch a body from another member, and pass it on.
// Otherwise each voter would fetch a backlog from each offerer, over the slowest links.
type offeredBodies struct {
	*member
	byDigest           map[ledger.Hash]*offeredBody
	arrivedAt, sweptAt time.Time
	reconnections      *linkEvents
}

func newOfferedBodies(m *member) *offeredBodies {
	return &offeredBodies{member: m, byDigest: map[ledger.Hash]*offeredBody{}, reconnections: newLinkEvents(m)}
}

func (o *offeredBodies) mayHaveBacklog() bool {
	return o.reconnections.isInBacklogPeriod() || o.congestion.isInBacklogPeriod()
}

// selectDigests returns those of missingDigests that this voter is to request from offerer now. A leader that
// commits blocks asks f+1 offerers, so that a silent one cannot have it blamed for a batch.
func (o *offeredBodies) selectDigests(offerer ledger.NodeID, missingDigests []byte, hasCommitInTerm bool) (selected []byte) {
	now, leader := o.env.Now(), o.log.GetLeader()
	if timing.GetRemaining(maxAttemptTimeout, o.sweptAt, now) == 0 {
		o.sweptAt = now
		maps.DeleteFunc(o.byDigest, func(_ ledger.Hash, body *offeredBody) bool {
			return timing.GetRemaining(maxAttemptTimeout, body.offeredAt, now) == 0
		})
	}
	for digest := range ledger.SplitDigests(missingDigests) {
		body, isNewAttempt := o.noteOffer(digest)
		requestLimit := 0
		switch {
		case leader == o.Self && hasCommitInTerm, o.isFetcher(body) && body.attemptCount > 1:
			requestLimit = o.Directory.OrdererFaults + 1
		case leader == o.Self && isNewAttempt, o.isFetcher(body):
			requestLimit = 1
		}
		requestedAt, isRepeated := body.firstRequestedAt[offerer]
		if isRepeated && timing.GetRemaining(congestionThreshold, requestedAt, now) == 0 {
			o.congestion.addEvent(offerer)
		}
		if o.mayHaveBacklog() {
			if len(body.requested) >= requestLimit || slices.Contains(body.requested, offerer) {
				continue
			}
			body.requested, body.wasRequested = append(body.requested, offerer), true
		}
		if selected = append(selected, digest[:]...); !isRepeated {
			body.firstRequestedAt[offerer] = now
		}
	}
	return selected
}

// selectProposed returns those of a proposal's missingDigests that this voter is to request now from the leader, and
// from each voter of its cluster. The fetcher and the next f voters ask one leader in each attempt, whichever offerers
// they have asked, so that neither an offerer nor f voters can delay a block. The other voters ask the fetcher, to which
// alone a faulty origin may have sent the body.
func (o *offeredBodies) selectProposed(missingDigests []byte) (selected []byte, selectedByFetcher [][]byte) {
	leader := o.log.GetLeader()
	selectedByFetcher = make([][]byte, o.Directory.OrdererCount())
	for digest := range ledger.SplitDigests(missingDigests) {
		body, _ := o.noteOffer(digest)
		if !o.isProposalFetcher(body) {
			selectedByFetcher[body.fetcherIndex] = append(selectedByFetcher[body.fetcherIndex], digest[:]...)
		} else if !body.isRequestedFromLeader && !slices.Contains(body.requested, leader) {
			body.requested, selected = append(body.requested, leader), append(selected, digest[:]...)
			body.wasRequested, body.isRequestedFromLeader = true, true
		}
	}
	return selected, selectedByFetcher
}

// noteOffer returns the state of the body with digest, and starts an attempt unless one is running.
func (o *offeredBodies) noteOffer(digest ledger.Hash) (body *offeredBody, isNewAttempt bool) {
	now := o.env.Now()
	body, isKnown := o.byDigest[digest]
	if !isKnown {
		body = &offeredBody{fetcherIndex: o.log.GetLeader().Index(), firstRequestedAt: map[ledger.NodeID]time.Time{}}
	}
	isNewAttempt = !isKnown || o.hasTimedOut(body, now)
	if body.offeredAt = now; isNewAttempt {
		o.startAttempt(body, now)
	}
	if len(o.byDigest) < maxOfferedBodies {
		o.byDigest[digest] = body
	}
	return body, isNewAttempt
}

func (o *offeredBodies) isFetcher(body *offeredBody) bool {
	return body.fetcherIndex == o.Self.Index() || len(o.byDigest) >= maxOfferedBodies
}

func (o *offeredBodies) isProposalFetcher(body *offeredBody) bool {
	voterCount := o.Directory.OrdererCount()
	return o.isFetcher(body) || (o.Self.Index()+voterCount-body.fetcherIndex)%voterCount <= o.Directory.OrdererFaults
}

func (o *offeredBodies) hasTimedOut(body *offeredBody, now time.Time) bool {
	timeout := timing.ComputeBackoff(minAttemptTimeout, maxAttemptTimeout, body.attemptCount-1)
	return timing.GetRemaining(maxAttemptTimeout, body.attemptedAt, now) == 0 ||
		timing.GetRemaining(timeout, body.attemptedAt, now) == 0 && timing.GetRemaining(timeout, o.arrivedAt, now) == 0
}

func (o *offeredBodies) startAttempt(body *offeredBody, now time.Time) {
	body.attemptCount, body.attemptedAt, body.requested = body.attemptCount+1, now, nil
	body.isRequestedFromLeader = false
	for {
		body.fetcherIndex = (body.fetcherIndex + 1) % o.Directory.OrdererCount()
		if !o.env.IsLinkDown(o.Self.Cluster().Orderer(body.fetcherIndex)) {
			return
		}
	}
}

// removeArrived reports whether this voter has requested one of batches, and so must pass them on.
func (o *offeredBodies) removeArrived(batches []*ledger.Batch) (isRequested bool) {
	for _, batch := range batches {
		if body := o.byDigest[batch.Digest]; body != nil {
			delete(o.byDigest, batch.Digest)
			o.arrivedAt, isRequested = o.env.Now(), isRequested || body.wasRequested
		}
	}
	return isRequested
}

// FetchProposedBatches takes the digests that a proposal lacks, and returns those that this voter must request itself.
// While this cluster has a backlog, it gets f+1 copies of each body from another member's leader instead of one per voter.
func (m *Mempool) FetchProposedBatches(digests []byte) (remainingDigests []byte) {
	leader := m.log.GetLeader()
	hasBacklog := m.congestion.isInBacklogPeriod() || m.offered.mayHaveBacklog() && len(m.offered.byDigest) > 0
	if leader.Cluster() == m.Self.Cluster() || !hasBacklog {
		return digests
	}
	selected, selectedByFetcher := m.offered.selectProposed(digests)
	m.requestBodies(leader, selected, false)
	for index, requested := range selectedByFetcher {
		m.requestBodies(m.Self.Cluster().Orderer(index), requested, false)
	}
	return nil
}
