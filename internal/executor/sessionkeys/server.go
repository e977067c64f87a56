package sessionkeys

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/requesterror"
	"pinegate.example/cordon/internal/wire"
)

// maxQueuedRequests bounds the requests of one peer that wait for their job.
const maxQueuedRequests = 1024

// request is a well-formed wire.PartialRequest.
type request struct {
	sharing        sharing
	height         uint64
	encapsulations []seal.Encapsulation
}

// loadedBlock holds the encapsulations of a stored block. The budget charges a load with its measured time, which
// includes the wait for a processor, so the many requests for one block must share one load.
type loadedBlock struct {
	key            *Key
	height         uint64
	encapsulations []seal.Encapsulation
}

func (r *request) isEqual(other *request) bool {
	return r.sharing == other.sharing && r.height == other.height && slices.Equal(r.encapsulations, other.encapsulations)
}

func (x *Exchange) handleRequest(from *peer, collection ledger.CollectionID, message *wire.PartialRequest) error {
	encapsulations, err := parseEncapsulations(message.Encapsulations)
	if err != nil {
		return err
	}
	s, found := x.findSharing(collection, message.KeyEpoch, message.SharingId)
	received := &request{s, message.Height, encapsulations}
	if found && len(from.requests) < maxQueuedRequests && !slices.ContainsFunc(from.requests, received.isEqual) {
		from.requests = append(from.requests, received)
		x.serveNextRequest(from)
	}
	return nil
}

// serveNextRequest runs one job per peer at a time, within that peer's budget.
func (x *Exchange) serveNextRequest(to *peer) {
	if to.isServed || to.pauseTimer.IsRunning() || len(to.requests) == 0 {
		return
	}
	next := to.requests[0]
	to.isServed = true
	var known []*ownValues
	var unknown []seal.Encapsulation
	for _, encapsulation := range next.encapsulations {
		id := sessionID{next.sharing.key, encapsulation}
		if cached, isCached := x.cache.Peek(id); isCached {
			known = append(known, cached.own)
		} else if pending := x.pending[id]; pending != nil {
			// If the value is still being computed, its publication makes the peer ask again.
			known = append(known, pending.own)
		} else {
			unknown = append(unknown, encapsulation)
		}
	}
	var answer *wire.Message
	var err error
	startedAt, committed := x.env.Now(), next.sharing.key.ListUnstoredEncapsulations(next.height)
	if len(committed) == 0 && to.loaded.key == next.sharing.key && to.loaded.height == next.height {
		committed = to.loaded.encapsulations
	}
	needsLoad := len(unknown) > 0 && len(committed) == 0
	x.env.RunAsync(func() {
		if needsLoad {
			var concatenated []byte
			concatenated, err = next.sharing.key.LoadEncapsulations(next.height)
			committed = splitPoints(concatenated)
		}
		if err == nil {
			answer = next.buildAnswer(known, unknown, committed)
		}
	}, func() {
		if err != nil && requesterror.Handle(x.env, to.id, fmt.Errorf("load the encapsulations of block %d: %w", next.height, err)) {
			return
		}
		if answer != nil {
			x.env.Send(answer, to.id)
		}
		to.isServed = false
		now := x.env.Now()
		var loadTime time.Duration
		if needsLoad && err == nil {
			to.loaded = loadedBlock{next.sharing.key, next.height, committed}
		}
		if needsLoad {
			loadTime = now.Sub(startedAt)
		}
		if pause := to.budget.chargeCost(now, estimateCost(len(next.encapsulations), len(unknown), loadTime)); pause > 0 {
			to.pauseTimer.Reset(pause)
		}
		x.serveNextRequest(to)
	})
	to.requests = slices.Delete(to.requests, 0, 1)
}

// buildAnswer proves the known values, and those of the unknown encapsulations that are among committed. It returns nil if there are no values.
func (r *request) buildAnswer(known []*ownValues, unknown, committed []seal.Encapsulation) *wire.Message {
	for _, encapsulation := range unknown {
		if slices.Contains(committed, encapsulation) {
			known = append(known, computeOwnValues(r.sharing.key, encapsulation))
		}
	}
	var answer *wire.Message
	if valid := listValid(known); len(valid) > 0 {
		answer = r.sharing.buildValues(valid, true)
	}
	return answer
}
