package lanes

import (
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// These bound how far above a follower's delivered height the block of a fetch request is, for a recent block and during a catch-up.
const (
	MaxRequestLeadBlocks = 16
	MaxBacklogLeadBlocks = 256
)

// RequestTable has the batches that a follower's voters have asked it to fetch. The zero value is empty.
type RequestTable struct {
	// requestsByHeight has each voter's last request for a height, by voter index.
	requestsByHeight map[uint64][][]ledger.Hash
}

// AddRequest replaces the voter's request for height. It returns those of digests that exactly faultBound other
// voters have requested for height too. An honest voter has then seen each of them in a block.
func (t *RequestTable) AddRequest(voterIndex int, height uint64, digests []ledger.Hash, parameters ledger.Parameters) (confirmed []ledger.Hash) {
	if t.requestsByHeight == nil {
		t.requestsByHeight = map[uint64][][]ledger.Hash{}
	}
	if t.requestsByHeight[height] == nil {
		t.requestsByHeight[height] = make([][]ledger.Hash, parameters.OrdererCount())
	}
	requests, requesters := t.requestsByHeight[height], map[ledger.Hash]uint32{}
	for index, request := range requests {
		for _, digest := range request {
			requesters[digest] |= 1 << index
		}
	}
	requests[voterIndex] = digests
	return slices.DeleteFunc(slices.Clone(digests), func(digest ledger.Hash) bool {
		others := requesters[digest]
		requesters[digest] |= 1 << voterIndex
		return others&(1<<voterIndex) != 0 || bits.OnesCount32(others) != parameters.OrdererFaults
	})
}

// RemoveHeight takes each delivered height.
func (t *RequestTable) RemoveHeight(height uint64) { delete(t.requestsByHeight, height) }
