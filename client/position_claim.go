package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/contract"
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
	if len(dependencies) == 0 || !c.getProfileClient().hasClaims.Load() {
		return nil
	}
	for _, source := range target.listSupersets() {
		if !slices.ContainsFunc(dependencies, func(read *collectionState) bool { return read == source || source.findSuperset(read.ID) != nil }) {
			continue
		}
		a := c.getAccount(source)
		a.claimMutex.Lock()
		for _, claim := range [...]*positionClaim{a.openClaim, a.checkedClaim, a.probedClaim} {
			if !a.isUnconfirmed(claim) {
				continue
			}
			claims = append(claims, claim)
			if !a.isCheckRunning && claim != a.probedClaim {
				a.isCheckRunning = true
				c.engine.resolvers.addResolvers(1)
				go c.getProfileClient().checkClaims(source)
			}
		}
		a.claimMutex.Unlock()
	}
	return claims
}

func (a *account) isUnconfirmed(claim *positionClaim) bool {
	return claim != nil && !claim.isRefuted.Load() && claim.position.Load() > a.position.Load() &&
		(a.probedClaim == nil || claim == a.probedClaim || claim.position.Load() > a.probedClaim.position.Load())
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
// query covers any true position that a refuted claim includes. The users of c share the claims, so it outlasts the Close of c.
func (c *Client) checkClaims(source *collectionState) {
	defer c.engine.resolvers.addResolvers(-1)
	for delay := dependencyLagTimeout; ; {
		select {
		case <-c.engine.ctx.Done():
			return
		case <-time.After(delay):
		}
		claim := c.getAccount(source).takeUnconfirmedClaim()
		if claim == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.WithValue(c.engine.ctx, resolverKey{}, true), submissionLifetime)
		position, err := c.fetchPosition(ctx, source)
		cancel()
		claim.isRefuted.Store(err == nil && position < claim.position.Load())
		if err != nil {
			delay = min(2*delay, submissionLifetime)
		}
	}
}

// fetchPosition is GetPosition, but also without a credential for source. Later reads of c see at least the result.
func (c *Client) fetchPosition(ctx context.Context, source *collectionState) (uint64, error) {
	if c.getIdentity().HasCredential(source.Collection) {
		return c.GetPosition(ctx, source.Name)
	}
	return c.probePosition(ctx, source)
}

// probePosition returns the position of a new key probe, which needs no credential, and has a certified reply.
func (c *Client) probePosition(ctx context.Context, source *collectionState) (uint64, error) {
	position, err := askAnyShard(ctx, source, func(ctx context.Context, shard int) (uint64, error) {
		return c.probeShard(ctx, source.routes[shard])
	})
	if err == nil {
		a := c.getAccount(source)
		a.claimMutex.Lock()
		defer a.claimMutex.Unlock()
		a.probedClaim = &positionClaim{source: source}
		a.probedClaim.position.Store(position)
		c.getProfileClient().hasClaims.Store(true)
	}
	return position, err
}

func (c *Client) probeShard(ctx context.Context, t *route) (uint64, error) {
	results := make(chan Result, 1)
	probe := &call{
		ctx: ctx, owner: c, target: t.target, route: t, transaction: &contract.Transaction{}, reason: ReasonNoReply,
		done: func(result Result) { results <- result },
	}
	t.size.addCall(0, c.engine.queueLimit)
	t.addRetry(&request{batchKey: batchKey{owner: c, isKeyProbe: true}, route: t, calls: []*call{probe}})
	_, err := awaitedCall{probe, results}.waitForResult(ctx)
	if position := probe.probedPosition.Load(); position > 0 {
		return position, nil
	}
	return 0, err
}
