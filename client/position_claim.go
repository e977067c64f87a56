package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// positionClaim is a position from ObservePosition, which no receipt has shown yet. If reads keep waiting
// for it, the client asks the collection itself. A refuted claim ends those reads, and no later one has it.
type positionClaim struct {
	source    *collectionState
	position  atomic.Uint64
	isRefuted atomic.Bool
}

func (a *account) addClaim(source *collectionState, position uint64) {
	a.claimMutex.Lock()
	defer a.claimMutex.Unlock()
	if a.openClaim == nil {
		a.openClaim = &positionClaim{source: source}
	}
	a.openClaim.position.Store(max(a.openClaim.position.Load(), position))
}

// listClaims returns the claims that bind a transaction of target which reads dependencies, and starts their checks.
// The claim on a collection also binds reads of its supersets, since dependency vectors are closed.
func (c *Client) listClaims(target *collectionState, dependencies []*collectionState) (claims []*positionClaim) {
	if len(dependencies) == 0 || !c.hasClaims.Load() {
		return nil
	}
	for _, source := range target.supersets {
		if !slices.ContainsFunc(dependencies, func(read *collectionState) bool { return read == source || source.HasSuperset(read.ID) }) {
			continue
		}
		a := &c.accounts[source.index]
		a.claimMutex.Lock()
		for _, claim := range [...]*positionClaim{a.openClaim, a.checkedClaim} {
			if !a.isUnconfirmed(claim) {
				continue
			}
			claims = append(claims, claim)
			if !a.isCheckRunning && c.identity.HasCredential(source.Collection) {
				a.isCheckRunning = true
				c.engine.followers.addFollowers(1)
				go c.checkClaims(source)
			}
		}
		a.claimMutex.Unlock()
	}
	return claims
}

func (a *account) isUnconfirmed(claim *positionClaim) bool {
	return claim != nil && !claim.isRefuted.Load() && claim.position.Load() > a.position.Load()
}

// takeUnconfirmedClaim returns the next claim to check, whose position is then constant. Nil ends the check.
func (a *account) takeUnconfirmedClaim() *positionClaim {
	a.claimMutex.Lock()
	defer a.claimMutex.Unlock()
	if !a.isUnconfirmed(a.checkedClaim) {
		a.checkedClaim, a.openClaim = a.openClaim, nil
	}
	if a.isCheckRunning = a.isUnconfirmed(a.checkedClaim); !a.isCheckRunning {
		a.checkedClaim = nil
	}
	return a.checkedClaim
}

// checkClaims runs until every claim on source is confirmed or refuted. The receipt of its
// query covers any true position that a refuted claim includes.
func (c *Client) checkClaims(source *collectionState) {
	defer c.engine.followers.addFollowers(-1)
	for delay := dependencyLagTimeout; !c.isClosed.Load(); {
		select {
		case <-c.engine.ctx.Done():
			return
		case <-time.After(delay):
		}
		claim := c.accounts[source.index].takeUnconfirmedClaim()
		if claim == nil {
			return
		}
		ctx, cancel := context.WithTimeout(c.engine.ctx, submissionLifetime)
		position, err := c.GetPosition(ctx, source.Name)
		cancel()
		claim.isRefuted.Store(err == nil && position < claim.position.Load())
		if err != nil {
			delay = min(2*delay, submissionLifetime)
		}
	}
}
