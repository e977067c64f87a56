package ledger

import (
	"fmt"
	"slices"
)

// HasLanes reports whether a voter may lack the bodies of other shards' batches in this shared block, because its company's
// clusters of those shards hold them. See docs/internals/lanes.md.
func (h *Header) HasLanes() bool { return h.GetRules().HasLanes && !h.HasOneSeat() }

// PartialSection has all digests of one section of a block, and some of its bodies.
type PartialSection struct {
	Digests []Hash
	// Batches is aligned with Digests. An element is nil if that body is missing.
	Batches []*Batch
}

// IsComplete reports whether the section has every body.
func (s PartialSection) IsComplete() bool { return !slices.Contains(s.Batches, nil) }

// JoinDigests returns the concatenated digests.
func (s PartialSection) JoinDigests() []byte {
	joined := make([]byte, 0, len(s.Digests)*len(Hash{}))
	for _, digest := range s.Digests {
		joined = append(joined, digest[:]...)
	}
	return joined
}

// ParsePartialSection checks the concatenated digests of a section against the header, and adds the matching elements of
// batches. If digests is empty, batches must include the whole section in position order. Other batches are ignored.
func (h *Header) ParsePartialSection(section int, digests []byte, batches []*Batch) (PartialSection, error) {
	batches = slices.DeleteFunc(slices.Clone(batches), func(batch *Batch) bool { return batch.Section != section })
	if len(digests) == 0 {
		digests = JoinDigests(batches)
	}
	parsed, err := ParseDigests(digests)
	if err != nil {
		return PartialSection{}, err
	}
	if err := h.CheckSectionDigests(section, digests); err != nil {
		return PartialSection{}, err
	}
	batchByDigest := make(map[Hash]*Batch, len(batches))
	for _, batch := range batches {
		batchByDigest[batch.Digest] = batch
	}
	partial := PartialSection{Digests: parsed, Batches: make([]*Batch, len(parsed))}
	for index, digest := range parsed {
		partial.Batches[index] = batchByDigest[digest]
	}
	return partial, nil
}

// PartialBlock has an element for each section of a block.
type PartialBlock []PartialSection

// ParsePartialBlock is ParsePartialSection for every section. digests is indexed by section, and may be shorter than the block.
func (h *Header) ParsePartialBlock(digests [][]byte, batches []*Batch) (PartialBlock, error) {
	if len(digests) > len(h.Sections) {
		return nil, fmt.Errorf("block %d lists the digests of %d sections, expected at most %d", h.Height, len(digests), len(h.Sections))
	}
	block, batchCount := make(PartialBlock, len(h.Sections)), 0
	for section := range block {
		var err error
		if block[section], err = h.ParsePartialSection(section, RemoteDigests(digests).GetSection(section), batches); err != nil {
			return nil, err
		}
		if batchCount += len(block[section].Digests); batchCount > MaxBatchesPerBlock {
			return nil, fmt.Errorf("block %d has more than %d batches", h.Height, MaxBatchesPerBlock)
		}
	}
	return block, nil
}

// HasVoterSections reports whether the block has every body of the two sections that a voter of votingShard executes.
func (b PartialBlock) HasVoterSections(votingShard int) bool {
	return b[votingShard].IsComplete() && b[len(b)-1].IsComplete()
}

// Split returns the bodies in position order, and the digests of each shard's section that lacks one. The cross section must be complete.
func (b PartialBlock) Split() (batches []*Batch, incomplete RemoteDigests) {
	for section, partial := range b {
		for _, batch := range partial.Batches {
			if batch != nil {
				batches = append(batches, batch)
			}
		}
		if !partial.IsComplete() {
			incomplete = append(incomplete, make(RemoteDigests, len(b)-1-len(incomplete))...)
			incomplete[section] = partial.JoinDigests()
		}
	}
	return batches, incomplete
}
