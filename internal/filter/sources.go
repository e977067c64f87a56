package filter

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
)

const (
	// trialBlockCount is the number of blocks after which a filter of row 0 returns to one source.
	trialBlockCount = 16
	// Loaded orderers deliver further apart than stream.ComputeMissTimeout. A filter affords one added source in blocksPerAddedSource
	// blocks, after a burst of freeSourceCount. Each further one doubles the timeout, up to maxTimeoutDoublings times.
	blocksPerAddedSource = 8 * trialBlockCount
	freeSourceCount      = 2
	maxTimeoutDoublings  = 3
)

// sourceSelector decides which outer neighbors stream one collection's batches. The others send only the digests of a large block.
//
// Its decisions are visible from outside. Its only inputs are therefore the outer neighbors' messages and timers.
type sourceSelector struct {
	// candidates is indexed like the outer tier.
	candidates    []*candidate
	getNextHeight func() uint64
	requestRepeat func(ledger.NodeID)

	// usesOneSource is true in row 0. In the other rows every candidate is always a source.
	usesOneSource bool
	// addedCount is the number of sources that misses have added since the last probe or trial.
	addedCount, maxAddedCount int
	// remainingTrialBlocks is positive while row 0 has several sources.
	remainingTrialBlocks int
	// debtBlocks is the number of blocks that must pass until the added sources are paid for.
	debtBlocks int
	// scoredHeight is the last height that a source has sent.
	scoredHeight uint64
}

// candidate is an outer neighbor.
type candidate struct {
	id       ledger.NodeID
	isSource bool
	// firstCount is the number of blocks in this trial that it sent before the other sources.
	firstCount int
	// missedHeight is that of its last unusable delivery, and timedHeight was that when missTimer started.
	missedHeight, timedHeight uint64
	missTimer                 node.Timer
	// missTimeout suits the size of its last delivery.
	missTimeout time.Duration
}

func newSourceSelector(f *Filter, collection ledger.CollectionID, getNextHeight func() uint64, requestRepeat func(ledger.NodeID)) *sourceSelector {
	s := &sourceSelector{
		getNextHeight: getNextHeight, requestRepeat: requestRepeat,
		usesOneSource: f.id.Row() == 0, maxAddedCount: f.directory.OrdererFaults + 1,
	}
	primaryRank := uint64(collection) % uint64(stream.CountPrimarySenders(f.directory.Parameters))
	firstSource := stream.ListPreferredSenders(f.directory.Parameters, f.id)[primaryRank].Index()
	for index, id := range f.outer {
		added := &candidate{id: id, isSource: !s.usesOneSource || index == firstSource}
		added.missTimer = f.env.NewTimer(func() { s.handleMissTimeout(added) })
		s.candidates = append(s.candidates, added)
	}
	return s
}

func (s *sourceSelector) isSource(neighbor ledger.NodeID) bool {
	return s.candidates[neighbor.Index()].isSource
}

// noteDelivery counts which source is first. A height past the next one is unverifiable, and does not count.
// A small block needs no source, but one that lags behind the others is still replaced, since it streams late too.
func (s *sourceSelector) noteDelivery(from ledger.NodeID, height uint64, missTimeout time.Duration) {
	c := s.candidates[from.Index()]
	switch c.missTimeout = missTimeout; {
	case height <= s.scoredHeight || height > s.getNextHeight():
	case c.isSource:
		s.scoredHeight = height
		c.firstCount++
		s.stopMissTimers()
	default:
		s.noteMiss(from, height)
	}
}

// getAwaitedHeight returns the first height at which c's deliveries are evidence of a slow source.
func (s *sourceSelector) getAwaitedHeight(c *candidate) uint64 {
	if c.isSource {
		return s.getNextHeight()
	}
	return min(s.getNextHeight(), s.scoredHeight+1)
}

func (s *sourceSelector) stopMissTimers() {
	for _, c := range s.candidates {
		if c.missedHeight < s.getAwaitedHeight(c) {
			c.missTimer.Stop()
		}
	}
}

// noteMiss records a delivery that was ahead of the next block or of the sources, or omitted a batch that the filter lacks.
func (s *sourceSelector) noteMiss(from ledger.NodeID, height uint64) {
	c := s.candidates[from.Index()]
	c.missedHeight = height
	if !c.missTimer.IsRunning() {
		c.timedHeight = height
		c.missTimer.Reset(s.getMissTimeout(c))
	}
}

func (s *sourceSelector) getMissTimeout(c *candidate) time.Duration {
	if c.isSource {
		return c.missTimeout
	}
	return c.missTimeout << max(s.debtBlocks/blocksPerAddedSource+1-freeSourceCount, 0)
}

func (s *sourceSelector) handleMissTimeout(c *candidate) {
	switch next := s.getAwaitedHeight(c); {
	case c.missedHeight < next:
	case c.timedHeight < next:
		s.noteMiss(c.id, c.missedHeight)
	case c.isSource:
		s.requestRepeat(c.id)
	case s.addedCount < s.maxAddedCount:
		s.addedCount++
		s.debtBlocks = min(s.debtBlocks+blocksPerAddedSource, (freeSourceCount+maxTimeoutDoublings)*blocksPerAddedSource-1)
		c.isSource, s.remainingTrialBlocks = true, trialBlockCount
		for _, each := range s.candidates {
			each.firstCount = 0
		}
		s.requestRepeat(c.id)
	}
}

// noteProbe allows further sources. A neighbor probes when it sees no progress, as when the added ones have restarted.
func (s *sourceSelector) noteProbe() { s.addedCount = 0 }

// noteAcceptedBlock reports whether the block ends a trial, and so removes sources. A source may defer a block that isDeferrable.
func (s *sourceSelector) noteAcceptedBlock(isDeferrable bool) (endsTrial bool) {
	if isDeferrable {
		s.scoredHeight = s.getNextHeight() - 1
	}
	s.stopMissTimers()
	s.debtBlocks = max(s.debtBlocks-1, 0)
	endsTrial = s.remainingTrialBlocks == 1
	if endsTrial {
		s.keepFastestSource()
	}
	s.remainingTrialBlocks = max(s.remainingTrialBlocks-1, 0)
	return endsTrial
}

func (s *sourceSelector) keepFastestSource() {
	var fastest *candidate
	for _, c := range s.candidates {
		if c.isSource && (fastest == nil || c.firstCount > fastest.firstCount) {
			fastest = c
		}
	}
	for _, c := range s.candidates {
		c.isSource = c == fastest
	}
	s.addedCount = 0
}

// requestRepeats asks every source for the blocks that the filter has had no room for.
func (s *sourceSelector) requestRepeats() {
	for _, c := range s.candidates {
		if c.isSource {
			s.requestRepeat(c.id)
		}
	}
}
