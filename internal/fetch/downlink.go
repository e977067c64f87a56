package fetch

import (
	"slices"
	"time"
)

const (
	// maxCopyCount bounds by how much other copies, which faulty peers can cause, postpone a second one.
	maxCopyCount = 16
	// A delay d declines to zero within delayMemoryFactor*d.
	delayMemoryFactor = 30
	// initialReplicatedChunks lets an idle node start several small transfers at once.
	initialReplicatedChunks = 16
)

// downlinkLoad is what the transfers of all collections expect to arrive. It is valid during advanceTransfers.
type downlinkLoad struct {
	// copyCount is the number of copies that may be in transit to this cluster. A probe crosses a
	// first-in, first-out queue as one burst, so it measures the rate of the link, and not one copy's share.
	copyCount int
	// freeChunks is what the other clusters deliver in one window, less what the running replicated transfers need.
	// Further ones would make all of them finish later, and would take the share of the batches that are pushed.
	freeChunks int
	// congestionDelay is the second highest of the links, and applies to all. The highest may be due to that cluster's uplink.
	congestionDelay time.Duration
}

func (f *Fetcher) measureDownlink(now time.Duration) {
	f.downlink = downlinkLoad{freeChunks: initialReplicatedChunks}
	var highestDelay time.Duration
	for cluster, l := range f.linkByCluster {
		if l.decayArrivals(now); cluster != f.config.Self.Cluster() {
			f.downlink.freeChunks += int(l.arrivedCount)
			l.congestionDelay = l.measureCongestionDelay(now)
			f.downlink.congestionDelay = max(f.downlink.congestionDelay, min(l.congestionDelay, highestDelay))
			highestDelay = max(highestDelay, l.congestionDelay)
		}
	}
	for _, transfers := range f.transfers {
		for _, t := range transfers {
			f.downlink.copyCount = min(f.downlink.copyCount+t.countCopies(), maxCopyCount)
			f.downlink.reserveChunks(t)
		}
	}
}

// measureCongestionDelay ignores the delays of as many peers as may be faulty.
func (l *link) measureCongestionDelay(now time.Duration) time.Duration {
	var delays []time.Duration
	for _, p := range l.peers {
		if p.delayForgottenAt > now {
			delays = append(delays, (p.delayForgottenAt-now)/delayMemoryFactor)
		}
	}
	if len(delays) < l.maxBusyCount {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)-l.maxBusyCount]
}

// getCongestionDelay returns zero for a peer of this cluster.
func (f *Fetcher) getCongestionDelay(p *peer) time.Duration {
	if !p.isRemote {
		return 0
	}
	return max(p.link.congestionDelay, f.downlink.congestionDelay)
}

func (t *Transfer) countCopies() int {
	switch {
	case t.isFinished:
		return 0
	case t.request.MayBePushed && t.request.ShareKey == 0:
		return len(t.fetcher.config.ClusterPeers) + 1
	case t.request.MayBePushed || t.hasClaimant() || t.hasPromotedAttempt():
		return 1
	default:
		return 0
	}
}

func (d *downlinkLoad) reserveChunks(t *Transfer) {
	if !t.request.IsReplicated || !t.hasOwnClaim {
		return
	}
	receivedCount := 0
	for _, a := range t.attempts {
		receivedCount = max(receivedCount, a.receivedCount)
	}
	d.freeChunks -= max(countChunks(t.request.ExpectedBytes)-receivedCount, 0)
}
