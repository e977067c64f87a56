package executor

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
)

// The vector of a dependent that cannot read a collection does not show which of its blocks follow a base, and timestamps
// are no proof. The cluster's orderers therefore submit the tag of the collection's stable checkpoint to that dependent.
// No node can compute a tag before its checkpoint exists, so the descendants of a block with the tag are later than that checkpoint.
// The state is in memory only, since the orderers repeat their tags. See docs/internals/retention.md, "Bases".

const (
	// maxKnownTags is the number of a collection's stable checkpoints by which the execution of a dependent may lag.
	maxKnownTags = 256
	// maxTagSightings is the number of tags by which a dependent's stable checkpoint may lag behind its execution.
	maxTagSightings = 64
)

// taggedCheckpoint is a stable checkpoint of the collection of source.
type taggedCheckpoint struct {
	source *pipeline
	height uint64
}

// tagSighting says that a dependent's block at readerHeight has the tag of the checkpoint at sourceHeight.
type tagSighting struct{ sourceHeight, readerHeight uint64 }

// tagHistory is a pipeline's record of its own tags.
type tagHistory struct {
	// tags are the pipeline's keys in sharedServices.checkpointsByTag, oldest first. The last one is that of lastHeight.
	tags       []ledger.Hash
	lastHeight uint64
	// sightings are ascending in both heights.
	sightings map[ledger.CollectionID][]tagSighting
}

// registerCheckpointTag records the tag of the stable checkpoint, once the collection has a base and a dependent.
func (p *pipeline) registerCheckpointTag() {
	h, checkpoint, schedule := &p.tagHistory, p.inbox.checkpoint, p.progress.schedule
	hasBase := schedule.GetCertified().GetBase() != nil || schedule.GetPending().GetBase() != nil
	if checkpoint.Height <= h.lastHeight || !hasBase || len(p.pruner.readers) == 1 {
		return
	}
	if len(h.tags) == maxKnownTags {
		delete(p.checkpointsByTag, h.tags[0])
		h.tags = h.tags[1:]
	}
	tag := checkpoint.ComputeTag()
	h.tags, h.lastHeight, p.checkpointsByTag[tag] = append(h.tags, tag), checkpoint.Height, taggedCheckpoint{p, checkpoint.Height}
}

// recordTagSightings takes each executed block.
func (p *pipeline) recordTagSightings(block *plan.Block) {
	if len(p.checkpointsByTag) == 0 {
		return
	}
	for _, tag := range block.ListCheckpointTags() {
		if checkpoint, found := p.checkpointsByTag[tag]; found {
			checkpoint.source.tagHistory.addSighting(p.worker.collection.ID, tagSighting{checkpoint.height, block.Header.Height})
		}
	}
}

// addSighting ignores a repeated tag, so that no client can displace the recent ones.
func (h *tagHistory) addSighting(reader ledger.CollectionID, sighting tagSighting) {
	sightings := h.sightings[reader]
	if len(sightings) == 0 || sighting.sourceHeight > sightings[len(sightings)-1].sourceHeight {
		h.sightings[reader] = append(sightings[max(len(sightings)+1-maxTagSightings, 0):], sighting)
	}
}

// findPrecedingHeight returns the height of the last checkpoint that is known to precede the block of reader at readerHeight, or zero.
func (h *tagHistory) findPrecedingHeight(reader ledger.CollectionID, readerHeight uint64) uint64 {
	for _, sighting := range slices.Backward(h.sightings[reader]) {
		if sighting.readerHeight <= readerHeight {
			return sighting.sourceHeight
		}
	}
	return 0
}

// findFirstSighting returns the first sighting in reader of a checkpoint at or after sourceHeight, or the zero value.
func (h *tagHistory) findFirstSighting(reader ledger.CollectionID, sourceHeight uint64) tagSighting {
	for _, sighting := range h.sightings[reader] {
		if sighting.sourceHeight >= sourceHeight {
			return sighting
		}
	}
	return tagSighting{}
}
