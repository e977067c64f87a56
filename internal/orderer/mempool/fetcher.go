package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A request ends at either limit.
	maxFetchedBlocks = 256
	maxFetchedBytes  = ledger.MaxBlockBytes

	minFetchTimeout = 20 * time.Millisecond
	maxFetchTimeout = time.Second
	// minFetchBytesPerSecond extends the timeout of a large request.
	minFetchBytesPerSecond = 16 << 20
)

// incompleteSection is this shard's section of a committed block, while it lacks bodies.
type incompleteSection struct {
	height    uint64
	byteCount int
	digests   []ledger.Hash
	// batches has missingCount nil elements.
	batches      []*ledger.Batch
	missingCount int
	onComplete   func([]*ledger.Batch)
}

type missingBody struct {
	section *incompleteSection
	index   int
}

// fetcher gets the bodies of committed blocks from this cluster's other orderers.
// It has one request at a time, and keeps its source until that one times out or is slow.
type fetcher struct {
	*member
	// sections is in ascending height.
	sections        []*incompleteSection
	missingByDigest map[ledger.Hash]missingBody

	source   ledger.NodeID
	rotation peers.Rotation
	// requestedHeight is the last block of the request that timer waits for.
	requestedHeight uint64
	failureCount    int
	timer           node.Timer
	// requestedAt holds the time of each peer's first request for those blocks, and expectedDuration their time on a fast link.
	requestedAt      map[ledger.NodeID]time.Time
	expectedDuration time.Duration
	timeout          timing.TransferTimeout
	brokenLinks      peers.BrokenLinkSet
}

func newFetcher(m *member) *fetcher {
	f := &fetcher{member: m, missingByDigest: map[ledger.Hash]missingBody{}, requestedAt: map[ledger.NodeID]time.Time{}}
	f.timer = m.env.NewTimer(f.handleTimeout)
	return f
}

// ResolveSection calls onComplete, now or later, with the batches of this shard's remote
// section of a committed block. The blocks must come in ascending height.
func (m *Mempool) ResolveSection(header *ledger.Header, digests []byte, onComplete func([]*ledger.Batch)) {
	section := &incompleteSection{
		height: header.Height, byteCount: int(header.Sections[m.Self.Cluster().Shard].ByteCount),
		digests: slices.Collect(ledger.SplitDigests(digests)), onComplete: onComplete,
	}
	section.batches = make([]*ledger.Batch, len(section.digests))
	for index, digest := range section.digests {
		if batch := m.shardPool.findBody(digest); batch != nil {
			section.batches[index] = batch
			section.byteCount -= batch.ByteCount
		} else {
			m.fetcher.missingByDigest[digest] = missingBody{section, index}
			section.missingCount++
		}
	}
	if section.missingCount == 0 {
		onComplete(section.batches)
		return
	}
	m.fetcher.sections = append(m.fetcher.sections, section)
	if !m.fetcher.timer.IsRunning() {
		m.fetcher.sendRequest()
	}
}

func (f *fetcher) sendRequest() {
	if len(f.sections) == 0 || len(f.clusterPeers) == 0 {
		f.timer.Stop()
		return
	}
	request, byteCount := &wire.BatchFetch{}, 0
	for _, section := range f.sections[:min(len(f.sections), maxFetchedBlocks)] {
		if byteCount+section.byteCount > maxFetchedBytes || peers.IsCatchUpStepFull(len(request.Blocks), byteCount) {
			break
		}
		block := &wire.BlockDigests{Height: section.height}
		for index, batch := range section.batches {
			if batch == nil {
				block.Digests = append(block.Digests, section.digests[index][:]...)
			}
		}
		request.Blocks, byteCount, f.requestedHeight = append(request.Blocks, block), byteCount+section.byteCount, section.height
	}
	if f.source == 0 || f.env.IsLinkDown(f.source) {
		f.source = f.rotation.SelectNext(f.clusterPeers, f.env.IsLinkDown)
	}
	f.send(&wire.Message{Body: &wire.Message_BatchFetch{BatchFetch: request}}, f.source)
	// The timeout grows only once every peer has failed.
	timeout := timing.ComputeBackoff(minFetchTimeout, maxFetchTimeout, f.failureCount/len(f.clusterPeers))
	costBytes := byteCount + len(request.Blocks)*peers.BlockReadCostBytes
	f.expectedDuration = timeout + time.Duration(costBytes)*time.Second/minFetchBytesPerSecond
	f.timer.Reset(f.timeout.GetTimeout(f.expectedDuration))
	if _, isRequested := f.requestedAt[f.source]; !isRequested {
		f.requestedAt[f.source] = f.env.Now()
	}
}

// finishRequest runs when sender has supplied the last requested body.
func (f *fetcher) finishRequest(sender ledger.NodeID) {
	if requestedAt, isRequested := f.requestedAt[sender]; isRequested {
		duration := f.env.Now().Sub(requestedAt)
		if f.timeout.NoteResponse(duration); duration > f.expectedDuration {
			f.source = 0
		}
	}
	if len(f.sections) == 0 {
		f.timeout = timing.TransferTimeout{}
	}
	clear(f.requestedAt)
	f.failureCount = 0
	f.sendRequest()
}

// handleLinkUp forgets the durations that a network fault has caused, and repeats a request that the link has lost.
func (f *fetcher) handleLinkUp(peer ledger.NodeID) {
	if _, isRequested := f.requestedAt[peer]; isRequested {
		delete(f.requestedAt, peer)
		if f.brokenLinks.AddPeer(peer, f.Directory.OrdererFaults) {
			f.timeout = timing.TransferTimeout{}
		}
		if peer == f.source {
			f.timer.Reset(0)
		}
	}
}

func (f *fetcher) handleTimeout() {
	f.source = 0
	f.failureCount++
	f.sendRequest()
}

// takeMissing puts batches in the sections that lack them, and returns the other batches.
func (f *fetcher) takeMissing(sender ledger.NodeID, batches []*ledger.Batch) (others []*ledger.Batch) {
	var completed []*incompleteSection
	for _, batch := range batches {
		missing, isMissing := f.missingByDigest[batch.Digest]
		if !isMissing {
			others = append(others, batch)
			continue
		}
		delete(f.missingByDigest, batch.Digest)
		missing.section.batches[missing.index] = batch
		missing.section.missingCount--
		if missing.section.missingCount == 0 {
			completed = append(completed, missing.section)
		}
	}
	if len(completed) == 0 {
		return others
	}
	f.sections = slices.DeleteFunc(f.sections, func(section *incompleteSection) bool { return section.missingCount == 0 })
	if len(f.sections) == 0 || f.sections[0].height > f.requestedHeight {
		f.finishRequest(sender)
	}
	for _, section := range completed {
		section.onComplete(section.batches)
	}
	return others
}
