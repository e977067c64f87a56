package delivery

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// lagTimeout is how long the stream has for blocks that a voter has stated, and demandTimeout for one that is only needed.
	lagTimeout    = 25 * time.Millisecond
	demandTimeout = 50 * time.Millisecond
	// Both grow in proportion to a leader's period that exceeds busyPeriod, and at most double.
	busyPeriod = 16 * time.Millisecond
	// The stated heights are forgotten once no voter has had the next block maxFailureCount times in a row.
	maxFailureCount = 4

	// A change of the stream's source repeats the blocks in transit, so the next one follows after at least minSourcePeriod.
	minSourcePeriod = time.Second
	// The stream returns to the primary source after minReturnPeriod if that states the current height, and else after maxReturnPeriod.
	minReturnPeriod, maxReturnPeriod = 5 * time.Second, time.Minute
)

// sourceState decides which voter streams the blocks. That is the primary source, with the follower's own
// index, until its cluster reports it as slow, or another voter answers a fetch before the stream has brought the same blocks.
type sourceState struct {
	streamSource    ledger.NodeID
	sourceChangedAt time.Time
	// statedHeights holds, by source index, the last height in its probes and attestations.
	statedHeights []uint64

	// lagTimer, and then transfer, runs until the follower has accepted the block at awaitedHeight.
	awaitedHeight uint64
	lagTimer      node.Timer
	transfer      *fetch.Transfer
	// failureCount covers the time since the last accepted block, which had lastBlockBytes.
	failureCount, lastBlockBytes int
}

func (f *follower) resetSourceState() {
	f.lagTimer.Stop()
	f.transfer.Cancel()
	f.sourceState = sourceState{streamSource: f.primary, statedHeights: make([]uint64, len(f.sources)), lagTimer: f.lagTimer}
	if f.env.IsLinkDown(f.primary) {
		f.streamSource = f.findNextSource()
	}
}

// scaleTimeout lengthens a timeout when long intervals show that the voting cluster is busy.
func (f *follower) scaleTimeout(timeout time.Duration) time.Duration {
	period := min(time.Duration(f.log.GetDelivered().PeriodMs)*time.Millisecond, 2*busyPeriod)
	return max(timeout, timeout*period/busyPeriod, f.log.GetBlockInterval()/2)
}

func (f *follower) setStreamSource(source ledger.NodeID) {
	if source != f.streamSource {
		f.streamSource, f.sourceChangedAt = source, f.env.Now()
		f.receiver.SendAcks()
	}
}

func (f *follower) hasKeptSourceFor(period time.Duration) bool {
	return timing.GetRemaining(period, f.sourceChangedAt, f.env.Now()) == 0
}

// findNextSource returns another connected voter than the stream's source, if possible one that is not reported as slow,
// or else that source. The followers of one voter start at different ones, so that none gets all of them.
func (f *follower) findNextSource() ledger.NodeID {
	next, otherCount := f.streamSource, len(f.sources)-1
	// The other shards' ranks are consecutive from zero.
	rank := (f.Self.Cluster().Shard - f.primary.Cluster().Shard - 1 + f.Directory.ShardCount) % f.Directory.ShardCount
	for offset := range max(otherCount, 0) {
		source := f.sources[(f.streamSource.Index()+1+(rank+offset)%otherCount)%len(f.sources)]
		switch {
		case f.env.IsLinkDown(source):
		case !f.isReportedSlow(source):
			return source
		case next == f.streamSource:
			next = source
		}
	}
	return next
}

func (f *follower) handleLinkChange(peer ledger.NodeID) {
	if slices.Contains(f.sources, peer) && f.env.IsLinkDown(f.streamSource) {
		f.setStreamSource(f.findNextSource())
	}
}

// isReportedSlow is false in a private collection, whose attestations show a late source in every block.
func (f *follower) isReportedSlow(source ledger.NodeID) bool {
	return len(f.Collection.Committee) > 1 && f.log.IsReportedSlow(source)
}

func (f *follower) leaveSlowSource() {
	if !f.isReportedSlow(f.streamSource) || !f.hasKeptSourceFor(minSourcePeriod) {
		return
	}
	if next := f.findNextSource(); !f.isReportedSlow(next) {
		f.setStreamSource(next)
	}
}

func (f *follower) noteStatedHeight(source ledger.NodeID, height uint64) {
	if f.statedHeights[source.Index()] = height; height > f.getLastAttested().Height && source != f.streamSource {
		f.transfer.RetrySource(source)
	}
	f.watchStream()
}

func (f *follower) noteAcceptedBlock(block *followedBlock) {
	height := block.header.Height
	f.failureCount, f.lastBlockBytes = 0, block.byteCount
	if height >= f.awaitedHeight {
		f.lagTimer.Stop()
		f.transfer.Cancel()
	}
	if f.streamSource == f.primary || f.env.IsLinkDown(f.primary) || f.isReportedSlow(f.primary) || f.isLagConfirmed(height) {
		return
	}
	// In a private collection the primary source states every height, so it must not be later than the stream.
	statedHeight := f.statedHeights[f.primary.Index()]
	isCurrent := statedHeight >= height || statedHeight+1 == height && len(f.Collection.Committee) > 1
	if isCurrent && f.hasKeptSourceFor(minReturnPeriod) || f.hasKeptSourceFor(maxReturnPeriod) {
		f.setStreamSource(f.primary)
	}
}

// isLagConfirmed reports whether an honest voter has stated a later block than height.
func (f *follower) isLagConfirmed(height uint64) bool {
	sourceCount := 0
	for _, statedHeight := range f.statedHeights {
		if statedHeight > height {
			sourceCount++
		}
	}
	return sourceCount > f.Directory.OrdererFaults
}

// watchStream times the stream on the next blocks that any voter has stated. It times up to maxFetchedBlocks
// at once, so that a source cannot let the follower fall behind while it meets the timeout of each single block.
func (f *follower) watchStream() {
	if height := f.getLastAttested().Height; len(f.sources) > 0 && slices.Max(f.statedHeights) > height {
		f.awaitHeight(min(slices.Max(f.statedHeights), height+maxFetchedBlocks), lagTimeout)
	}
}

func (f *follower) demandNextBlock() { f.awaitHeight(f.getLastAttested().Height+1, demandTimeout) }

func (f *follower) awaitHeight(height uint64, timeout time.Duration) {
	if len(f.sources) > 1 && !f.lagTimer.IsRunning() && !f.transfer.IsActive() {
		f.awaitedHeight = height
		f.lagTimer.Reset(f.scaleTimeout(timeout))
	}
}

// isAwaitingBodies reports whether the attested blocks may be what stops the stream, whose window starts at the delivered block.
func (f *follower) isAwaitingBodies() bool {
	return len(f.attested) >= stream.WindowEntries/2 || f.attested.countBytes() >= stream.WindowBytes/2 ||
		len(f.attested) > 0 && f.getLastAttested().EndsEpoch()
}

func (f *follower) fetchLateBlocks() {
	if f.isAwaitingBodies() {
		return
	}
	height := f.getLastAttested().Height
	f.transfer = f.Fetcher.StartTransfer(fetch.Request{
		Collection: f.Collection.ID, Priority: fetch.SelectPriority(height, f.awaitedHeight), MayBePushed: true,
		MaxBytes: ledger.MaxMessageBytes, ExpectedBytes: min(int(f.awaitedHeight-height)*f.lastBlockBytes, maxFetchedBytes),
		ListSources: func() []ledger.NodeID {
			return slices.DeleteFunc(slices.Clone(f.sources), func(source ledger.NodeID) bool { return source == f.streamSource })
		},
		BuildQuery: func(ledger.NodeID) *wire.Message {
			request := &wire.DeliveryRequest{FirstHeight: f.getLastAttested().Height + 1, LastHeight: f.awaitedHeight}
			return &wire.Message{Body: &wire.Message_DeliveryRequest{DeliveryRequest: request}}
		},
		HandleResponse: f.handleFetchedBlocks, HandleFailure: f.handleFetchFailure,
	})
}

func (f *follower) handleFetchedBlocks(source ledger.NodeID, response *wire.Message) error {
	deliveries, previousHeight := response.GetDeliveries().GetDeliveries(), f.getLastAttested().Height
	if len(deliveries) > maxFetchedBlocks {
		return fmt.Errorf("%d deliveries in one response exceed %d", len(deliveries), maxFetchedBlocks)
	}
	for _, delivery := range deliveries {
		if err := f.handleDelivery(source, delivery); err != nil {
			return err
		}
		if source.Cluster() != f.primary.Cluster() {
			return nil // The block has ended the epoch.
		}
	}
	if f.getLastAttested().Height == previousHeight {
		return fetch.ErrUnavailable
	}
	if f.hasKeptSourceFor(minSourcePeriod) {
		f.setStreamSource(source)
	}
	f.transfer.Cancel()
	f.watchStream()
	return nil
}

func (f *follower) handleFetchFailure() {
	if f.failureCount++; f.failureCount >= maxFailureCount {
		f.failureCount = 0
		clear(f.statedHeights)
	}
	f.transfer.Cancel()
	f.watchStream()
}
