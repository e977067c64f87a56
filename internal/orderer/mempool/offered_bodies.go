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
	// backlogPeriod follows the reconnection of a member. A faulty offerer can delay the attempts, so
	// at all other times each voter asks each offerer.
	backlogPeriod = 90 * time.Second
	// maxOfferedBodies bounds the memory. Any further body is fetched from every offerer.
	maxOfferedBodies = 1 << 14
)

// offeredBody is a batch that another member has offered by digest, and that this voter lacks.
type offeredBody struct {
	// fetcherIndex is the voter of this cluster that makes the current attempt.
	fetcherIndex, attemptCount int
	attemptedAt, offeredAt     time.Time
	// requested holds the offerers that this voter has asked in the current attempt.
	requested    []ledger.NodeID
	wasRequested bool
}

// offeredBodies lets one voter of a cluster at a time fetch a body from another member, and pass it on.
// Otherwise each voter would fetch a backlog from each offerer, over the slowest links.
type offeredBodies struct {
	*member
	byDigest           map[ledger.Hash]*offeredBody
	arrivedAt, sweptAt time.Time
	// connectedAt holds the start of each link to another member. At reconnectedAt, f+1 links to one cluster were new.
	connectedAt   map[ledger.NodeID]time.Time
	reconnectedAt time.Time
}

func newOfferedBodies(m *member) *offeredBodies {
	return &offeredBodies{member: m, byDigest: map[ledger.Hash]*offeredBody{}, connectedAt: map[ledger.NodeID]time.Time{}}
}

func (o *offeredBodies) handleLinkUp(peer ledger.NodeID) {
	if peer.Cluster().Company == o.Self.Cluster().Company {
		return
	}
	now := o.env.Now()
	o.connectedAt[peer] = now
	recent := slices.DeleteFunc(o.Directory.ListOrderers(peer.Cluster()), func(id ledger.NodeID) bool {
		return timing.GetRemaining(maxAttemptTimeout, o.connectedAt[id], now) == 0
	})
	if len(recent) > o.Directory.OrdererFaults {
		o.reconnectedAt = now
	}
}

func (o *offeredBodies) mayHaveBacklog() bool {
	return timing.GetRemaining(backlogPeriod, o.reconnectedAt, o.env.Now()) > 0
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
	if !o.mayHaveBacklog() {
		return missingDigests
	}
	for digest := range ledger.SplitDigests(missingDigests) {
		body, isKnown := o.byDigest[digest]
		if !isKnown {
			body = &offeredBody{fetcherIndex: leader.Index()}
		}
		isNewAttempt := !isKnown || o.hasTimedOut(body, now)
		if body.offeredAt = now; isNewAttempt {
			o.startAttempt(body, now)
		}
		requestLimit := 0
		switch {
		case leader == o.Self && hasCommitInTerm:
			requestLimit = o.Directory.OrdererFaults + 1
		case leader == o.Self && isNewAttempt, body.fetcherIndex == o.Self.Index(), len(o.byDigest) >= maxOfferedBodies:
			requestLimit = 1
		}
		if len(body.requested) < requestLimit && !slices.Contains(body.requested, offerer) {
			body.requested, selected = append(body.requested, offerer), append(selected, digest[:]...)
			body.wasRequested = true
		}
		if len(o.byDigest) < maxOfferedBodies {
			o.byDigest[digest] = body
		}
	}
	return selected
}

func (o *offeredBodies) hasTimedOut(body *offeredBody, now time.Time) bool {
	timeout := timing.ComputeBackoff(minAttemptTimeout, maxAttemptTimeout, body.attemptCount-1)
	return timing.GetRemaining(maxAttemptTimeout, body.attemptedAt, now) == 0 ||
		timing.GetRemaining(timeout, body.attemptedAt, now) == 0 && timing.GetRemaining(timeout, o.arrivedAt, now) == 0
}

func (o *offeredBodies) startAttempt(body *offeredBody, now time.Time) {
	body.attemptCount, body.attemptedAt, body.requested = body.attemptCount+1, now, nil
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

// IsFetching reports whether this cluster is getting the body with digest from another member.
func (m *Mempool) IsFetching(digest ledger.Hash) bool {
	body := m.offered.byDigest[digest]
	return body != nil && m.offered.mayHaveBacklog() && !m.offered.hasTimedOut(body, m.env.Now())
}
