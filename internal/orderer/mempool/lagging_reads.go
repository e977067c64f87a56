package mempool

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// A read that waits for a lagging cluster needs two things besides its fixed bounds: that no other read raises the dependency's
// entry beyond what that cluster will have, and that its batch outlives the wait.

const (
	// The leader paces its blocks once a batch has waited for a lagging cluster during pacingDelay and pacingBlockCount blocks.
	// The other voters tolerate that after half of each.
	pacingDelay      = time.Second
	pacingBlockCount = ledger.BatchLifetimeBlocks / 4
	// At lagInterval, the rest of such a batch's lifetime lasts about ledger.MaxReadLag.
	lagInterval = ledger.MaxReadLag / (ledger.BatchLifetimeBlocks - pacingBlockCount)
)

// lagLimits is what the reads that wait for lagging clusters require of the next blocks.
type lagLimits struct {
	// maxHeights has the highest height of each such dependency that a block may read.
	maxHeights map[ledger.CollectionID]uint64
	// blockInterval is zero or lagInterval.
	blockInterval time.Duration
}

// updateMaxHeight takes a result of the gate, before maxHeights applies to it. A voter that does not lead sets a lower limit
// than an honest leader, and so times the leader on no read that the leader withholds.
func (r *checkedRead) updateMaxHeight(scan *readScan) {
	switch {
	case r.state == ledger.ReadBehindLongLag && scan.tip.GetRules().MeasuresFreshnessAtArrival:
		r.hasMaxHeight, r.maxHeight = true, max(r.MinHeight, r.ParentHeight)
		if scan.leader == scan.pool.Self {
			for _, height := range r.FreshHeights { // A maximum does not depend on the order.
				r.maxHeight = max(r.maxHeight, height)
			}
		}
	case r.state == ledger.ReadExecutable:
		r.maxHeight = max(r.executable.High, r.ParentHeight)
	default:
		r.hasMaxHeight = false
	}
}

// updateLagLimits uses the last check of each read.
func (p *pool) updateLagLimits(scan *readScan) {
	p.lag = lagLimits{}
	if !scan.tip.GetRules().MeasuresFreshnessAtArrival {
		return
	}
	delay, blockCount := pacingDelay, uint64(pacingBlockCount)
	if scan.leader != p.Self {
		delay, blockCount = delay/2, blockCount/2
	}
	for _, e := range p.queue {
		if e.waitingSince.IsZero() || e.blockedSince.IsZero() && e.state != stateOrderable || e.hasStalledRead() {
			continue
		}
		if !e.blockedSince.IsZero() && scan.tip.Height >= e.BaseHeight+blockCount && scan.hasElapsed(delay, e.waitingSince) {
			p.lag.blockInterval = lagInterval
		}
		for index := range e.reads {
			if read := &e.reads[index]; read.hasMaxHeight {
				p.lag.lowerMaxHeight(read.Dependency, read.maxHeight)
			}
		}
	}
}

func (l *lagLimits) lowerMaxHeight(dependency ledger.CollectionID, height uint64) {
	if l.maxHeights == nil {
		l.maxHeights = map[ledger.CollectionID]uint64{}
	}
	if current, found := l.maxHeights[dependency]; !found || height < current {
		l.maxHeights[dependency] = height
	}
}

func (e *entry) hasStalledRead() bool {
	for index := range e.reads {
		if e.reads[index].state == ledger.ReadStalled {
			return true
		}
	}
	return false
}

// GetLagInterval returns the time between proposals that keeps the reads which wait for a lagging cluster from expiring, or zero.
func (m *Mempool) GetLagInterval() time.Duration { return m.pool.lag.blockInterval }
