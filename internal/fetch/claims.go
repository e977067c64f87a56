package fetch

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The nodes of a cluster share its downlink, and often lack the same data. A node that asks another cluster sends its
// peers a claim on the request's share key. They wait for its release, and then fetch the data from that node.

const (
	// The nodes send their claims claimInterval apart, in the order of their ranks, so that few claims cross.
	claimInterval = 5 * time.Millisecond
	// An honest claimant is overtaken now and then. Ignoring its claims for that would double the traffic.
	maxFailedClaimCount = 3
	// maxClaimsPerPeer bounds the memory. An honest peer passes it only if releases were lost.
	maxClaimsPerPeer = 4096
)

// claimState is the part of a Transfer that concerns its share key.
type claimState struct {
	hasOwnClaim bool
	// claimWaits has an element for each claimant so far. No peer is awaited twice.
	claimWaits []claimWait
}

type claimWait struct {
	claimant            *peer
	startedAt, duration time.Duration
	// isOpen holds until the release, or until the transfer overtakes the claimant.
	isOpen bool
}

func (f *Fetcher) handleClaim(from ledger.NodeID, shareKey uint64) {
	p := f.getPeer(from)
	if p.isRemote {
		return
	}
	if p.claimedKeys == nil || len(p.claimedKeys) >= maxClaimsPerPeer {
		p.claimedKeys = map[uint64]bool{}
	}
	p.claimedKeys[shareKey] = true
	f.scheduleAdvance(0)
}

func (f *Fetcher) handleRelease(from ledger.NodeID, shareKey uint64) {
	p := f.getPeer(from)
	if !p.claimedKeys[shareKey] {
		return
	}
	delete(p.claimedKeys, shareKey)
	for _, transfers := range f.transfers {
		for _, t := range transfers {
			if t.request.ShareKey == shareKey {
				t.retryPeer(p, f.clock.getElapsed())
			}
		}
	}
	f.scheduleAdvance(0)
}

// getRank orders the nodes of this cluster, differently for each share key. It is zero for a request that is not shared.
func (t *Transfer) getRank(id ledger.NodeID) int {
	if t.request.ShareKey == 0 {
		return 0
	}
	nodeCount := len(t.fetcher.config.ClusterPeers) + 1
	return (int(t.request.ShareKey%uint64(nodeCount)) + id.Index()) % nodeCount
}

// getClaimTime returns the earliest time of a query to source in this round.
func (t *Transfer) getClaimTime(source *peer) time.Duration {
	if !source.isRemote {
		return 0
	}
	return t.roundStartsAt + time.Duration(t.getRank(t.fetcher.config.Self))*claimInterval
}

func (t *Transfer) sendClaim() {
	if t.request.ShareKey != 0 && !t.hasOwnClaim {
		t.hasOwnClaim = true
		t.fetcher.downlink.reserveChunks(t)
		t.notifyCluster(wire.FetchAction_FETCH_ACTION_CLAIM)
	}
}

func (t *Transfer) releaseClaim() {
	if t.hasOwnClaim {
		t.hasOwnClaim = false
		t.notifyCluster(wire.FetchAction_FETCH_ACTION_RELEASE)
	}
}

// ListSharingPeers returns the peers that a request with a share key must have among its sources.
func (f *Fetcher) ListSharingPeers() []ledger.NodeID {
	return slices.Clone(f.config.ClusterPeers)
}

func (t *Transfer) notifyCluster(action wire.FetchAction) {
	control := &wire.FetchControl{Action: action, Id: t.request.ShareKey}
	sendControl(t.fetcher.env, t.request.Collection, control, t.fetcher.ListSharingPeers()...)
}

// updateClaimants applies the claims and releases that have arrived. Of two claims that cross, the lower rank wins.
func (t *Transfer) updateClaimants(now time.Duration) {
	f, shareKey := t.fetcher, t.request.ShareKey
	if shareKey == 0 || t.isFinished {
		return
	}
	for index := range t.claimWaits {
		if wait := &t.claimWaits[index]; wait.isOpen && !wait.claimant.claimedKeys[shareKey] {
			t.forgetFailure(wait.claimant)
			wait.close(now)
		}
	}
	for _, id := range f.config.ClusterPeers {
		p := f.getPeer(id)
		isAwaited := p.claimedKeys[shareKey] && p.claimsIgnoredUntil <= now && !slices.ContainsFunc(t.attempts, (*attempt).isWorthFinishing) &&
			(!t.hasOwnClaim || t.getRank(id) < t.getRank(f.config.Self)) &&
			!slices.ContainsFunc(t.claimWaits, func(wait claimWait) bool { return wait.claimant == p })
		if isAwaited {
			t.awaitedSince, t.claimWaits = now, append(t.claimWaits, claimWait{claimant: p, startedAt: now, isOpen: true})
			t.releaseClaim()
			for _, a := range t.attempts {
				a.isPromoted = a.isPromoted && !a.peer.isRemote
			}
		}
	}
}

// isWorthFinishing is false for an attempt that has only just begun, whose claim may have crossed another one.
func (a *attempt) isWorthFinishing() bool { return a.isRunning() && a.receivedCount > 2 }

func (w *claimWait) close(now time.Duration) {
	if w.isOpen {
		w.isOpen, w.duration = false, now-w.startedAt
	}
}

func (t *Transfer) hasClaimant() bool {
	return slices.ContainsFunc(t.claimWaits, func(wait claimWait) bool { return wait.isOpen })
}

// chargeClaimants ignores the claims of a peer that keeps failing to supply the data, for scoreFactor times the last wait.
func (t *Transfer) chargeClaimants(successful *attempt) {
	now := t.fetcher.clock.getElapsed()
	for _, wait := range t.claimWaits {
		wait.close(now)
		switch p := wait.claimant; {
		case p == successful.peer:
			p.failedClaimCount = max(p.failedClaimCount-1, 0)
		case wait.duration > minRemoteTimeout/2: // A claim that crossed another one is released sooner.
			if p.failedClaimCount = min(p.failedClaimCount+1, maxFailedClaimCount); p.failedClaimCount == maxFailedClaimCount {
				p.claimsIgnoredUntil = now + min(scoreFactor*wait.duration, maxScore)
			}
		}
	}
}
