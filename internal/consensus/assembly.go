package consensus

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// In a block with lanes, a voter holds a batch if it has the body or, for another shard's batch, if its company's cluster of that
// shard has stored it. The block becomes a complete entry, which can be voted for and linked, only once the voter holds every batch.
// See docs/internals/lanes.md.

// Lanes is what a voter knows about its company's other clusters.
type Lanes interface {
	// NewLaneView returns the batches that those clusters hold for a child of uncommitted, which are the ancestors after the committed block.
	NewLaneView(uncommitted []*Block) LaneView
	// RequestLaneStatus asks the cluster of shard which blocks it has stored. The answers advance the replica.
	RequestLaneStatus(shard int)
	// RequestLaneFetch asks the cluster of shard to fetch and report batches of the block at height.
	RequestLaneFetch(shard int, height uint64, digests []ledger.Hash)
	// RequestLaneBacklog is RequestLaneFetch for a final block of a catch-up.
	RequestLaneBacklog(shard int, height uint64, digests []ledger.Hash)
	// CanLaneReport reports whether it is worth waiting for that cluster's reports for the block at height.
	CanLaneReport(shard int, height uint64) bool
	// NoteFetchedBatches takes batches of a recent block that neither a relay nor a lane has supplied.
	NoteFetchedBatches(batches []*ledger.Batch)
}

// LaneView is valid until the next event.
type LaneView interface {
	// FindReported returns the summary of a batch that 2f+1 orderers of its shard have reported, or nil.
	FindReported(digest ledger.Hash) *ledger.BatchSummary
	// IsStored reports whether each of 2f+1 orderers of shard has reported the batch, or has stored the committed block at height.
	IsStored(shard int, digest ledger.Hash, height uint64) bool
}

// assembly collects the batches of one block with lanes.
type assembly struct {
	header  *ledger.Header
	content ledger.PartialBlock
	// summaries is aligned with content, and has the reported batches without a body.
	summaries [][]*ledger.BatchSummary
	// byteCount is the size of the bodies in content.
	byteCount uint64
	assemblyFetch
}

func (r *Replica) newAssembly(header *ledger.Header, content ledger.PartialBlock, supplier ledger.NodeID) *assembly {
	a := &assembly{header: header, content: content, assemblyFetch: assemblyFetch{supplier: supplier, startedAt: r.env.Now()}}
	a.hasAskedLane = make([]bool, len(content))
	for _, section := range content {
		a.summaries = append(a.summaries, make([]*ledger.BatchSummary, len(section.Digests)))
		for _, batch := range section.Batches {
			if batch != nil {
				a.byteCount += uint64(batch.ByteCount)
			}
		}
	}
	r.fetching.assemblies = append(r.fetching.assemblies, a)
	return a
}

// isOversized reports whether the bodies exceed what the header states. Only a faulty leader proposes such a block.
func (a *assembly) isOversized() bool { return a.byteCount > a.header.CountBytes() }

// addBodies fills each gap for which findBatch returns a batch of the right section.
func (a *assembly) addBodies(findBatch func(ledger.Hash) *ledger.Batch) {
	for section, partial := range a.content {
		for index, digest := range partial.Digests {
			if partial.Batches[index] != nil || a.summaries[section][index] != nil || a.isOversized() {
				continue
			}
			if batch := findBatch(digest); batch != nil && batch.Section == section {
				partial.Batches[index], a.byteCount = batch, a.byteCount+uint64(batch.ByteCount)
			}
		}
	}
}

// addBatches takes batches in any order, of which some may be nil.
func (a *assembly) addBatches(batches []*ledger.Batch) {
	batchByDigest := make(map[ledger.Hash]*ledger.Batch, len(batches))
	indexBatches(batchByDigest, batches)
	a.addBodies(func(digest ledger.Hash) *ledger.Batch { return batchByDigest[digest] })
}

// listSummaries returns the summary of each batch in position order, or nil if one is unknown.
func (a *assembly) listSummaries() (summaries []*ledger.BatchSummary) {
	for section, partial := range a.content {
		for index, batch := range partial.Batches {
			summary := a.summaries[section][index]
			if batch != nil {
				summary = &batch.BatchSummary
			}
			if summary == nil {
				return nil
			}
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// isLaneSection reports whether a voter may lack bodies of section. It executes the other two.
func (p *participant) isLaneSection(section int) bool {
	return section != p.Self.Cluster().Shard && section < p.Directory.ShardCount
}

// listMissing returns the digests in section of the batches that the voter does not hold. A stored height says nothing
// about the batches of a proposal, so it counts only if the block is certified.
func (r *Replica) listMissing(a *assembly, section int, view LaneView, isCertified bool) (missing []ledger.Hash) {
	partial := a.content[section]
	for index, digest := range partial.Digests {
		isHeld := partial.Batches[index] != nil || a.summaries[section][index] != nil
		if !isHeld && r.isLaneSection(section) {
			isHeld = view.FindReported(digest) != nil || isCertified && view.IsStored(section, digest, a.header.Height)
		}
		if !isHeld {
			missing = append(missing, digest)
		}
	}
	return missing
}

// addPendingBodies fills the gaps from the mempool. The batches of a certified block need no check.
func (r *Replica) addPendingBodies(a *assembly, isCertified bool) {
	if isCertified {
		a.addBodies(r.application.FindUncheckedBatch)
	} else {
		a.addBodies(r.application.FindBatch)
	}
}

// completeAssembly sets the content of block, and returns true, once the voter holds every batch. A recovery batch in an ancestor
// voids reports, so none counts before the parent is linked.
func (r *Replica) completeAssembly(a *assembly, block *Block) bool {
	parent := r.findLinkedHeader(a.header.ParentHash)
	if parent == nil {
		return false
	}
	isCertified, view := block.Certificate != nil, r.Lanes.NewLaneView(r.ListUncommitted(parent))
	r.addPendingBodies(a, isCertified)
	isComplete := !a.isOversized()
	for section, partial := range a.content {
		for index, digest := range partial.Digests {
			if partial.Batches[index] != nil || a.summaries[section][index] != nil {
				continue
			}
			if !r.isLaneSection(section) {
				isComplete = false
			} else if summary := view.FindReported(digest); summary != nil && summary.Section == section {
				a.summaries[section][index] = summary
			} else if !isCertified || !view.IsStored(section, digest, a.header.Height) {
				isComplete = false
			}
		}
	}
	if isComplete {
		block.Batches, block.RemoteDigests = a.content.Split()
		block.Summaries = a.listSummaries()
	}
	return isComplete
}

// resolveAssembly completes an entry that has an assembly.
func (r *Replica) resolveAssembly(e *entry) {
	if r.completeAssembly(e.assembly, e.Block) {
		e.assembly, e.missingCount = nil, 0
	} else if e.assembly.isOversized() {
		r.env.ReportMisbehavior(r.committee.GetLeader(e.Header.Term), fmt.Errorf("batches of block %d are larger than its header states", e.Header.Height))
		e.assembly = nil
	}
}

// assembleProposal takes a new entry whose proposal lists every section.
func (r *Replica) assembleProposal(e *entry, message *wire.Proposal) error {
	if len(message.RemoteDigests) != r.Directory.ShardCount {
		return fmt.Errorf("proposal lists %d shard sections, expected %d", len(message.RemoteDigests), r.Directory.ShardCount)
	}
	content, err := e.Header.ParsePartialBlock(append(slices.Clone(message.RemoteDigests), message.BatchDigests), nil)
	if err != nil {
		return err
	}
	e.Batches, e.proposal.digests, e.missingCount = nil, nil, 1
	e.assembly = r.newAssembly(e.Header, content, e.supplier)
	return nil
}

// isPartial reports whether a fetched block of a shared collection lacks bodies.
func (r *Replica) isPartial(block *wire.Block) bool {
	return hasOmittedBatches(block) || r.committee.countSeats() > 1 && len(block.GetRemoteDigests()) > 0
}

// parsePartialContent takes a fetched block for which isPartial holds.
func (r *Replica) parsePartialContent(header *ledger.Header, encoded *wire.Block) (ledger.PartialBlock, error) {
	batches, err := r.Directory.ParseBatches(r.Collection, encoded.Batches)
	if err != nil {
		return nil, err
	}
	if hasOmittedBatches(encoded) {
		return header.ParsePartialBlock(encoded.OmittedDigests, batches)
	}
	return header.ParsePartialBlock(encoded.RemoteDigests, batches)
}

// addPartialBlock takes a certified block without content, for which the replica has no complete entry.
// It reports whether the replica lacked the digests.
func (r *Replica) addPartialBlock(supplier ledger.NodeID, block *Block, content ledger.PartialBlock) (isNew bool) {
	e := r.findEntry(block.Header.Hash[:])
	if e == nil {
		e = &entry{Block: &Block{Header: block.Header}, supplier: supplier}
		r.addEntry(e)
	}
	if isNew = e.assembly == nil; isNew {
		e.Batches, e.missingCount, e.assembly = nil, 1, r.newAssembly(block.Header, content, supplier)
	} else {
		for _, section := range content {
			e.assembly.addBatches(section.Batches)
		}
	}
	r.acceptCertificate(block.Certificate)
	return isNew
}

// isAssemblingAncestor reports whether the next block on the way to target has all of its digests, so that fetching it would add nothing.
// The certified blocks of one term form one chain. Stolen keys can certify a block whose batches nobody has, so that ends after a timeout.
func (r *Replica) isAssemblingAncestor(target *wire.Votes) bool {
	return slices.ContainsFunc(r.entries, func(e *entry) bool {
		return e.assembly != nil && e.Certificate != nil && e.Header.Term == target.Term && e.Header.Height <= target.Height &&
			r.findLinkedHeader(e.Header.ParentHash) != nil && timing.GetRemaining(assemblyTimeout, e.assembly.startedAt, r.env.Now()) > 0
	})
}
