package consensus

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A response to a BlockRequest ends at either limit, in which omitted batches count.
	maxFetchedBlocks = 64
	maxFetchedBytes  = ledger.MaxBlockBytes
	// A block with up to maxWholeBlockBytes of batches costs less whole than with a second request.
	maxWholeBlockBytes = 4 << 10
)

func (r *Replica) handleBlockRequest(from ledger.NodeID, message *wire.Message) {
	request := message.GetBlockRequest()
	r.Fetcher.ServeQuery(from, message, fetch.SelectPriority(request.GetFirstHeight(), r.committed.Height), func(respond fetch.Responder) {
		// A voter of this cluster shares the fetch of the omitted batches.
		if request.GetOmitBatches() && from.Cluster() == r.Self.Cluster() {
			if blocks := r.encodeBacklog(request.FirstHeight); len(blocks) > 0 {
				respond(r.wrapBlocks(blocks), 0)
				return
			}
		}
		r.serveBlocks(from, request, r.committed.Height, r.encodeSavedChain(request.GetTipHash()), respond)
	})
}

// encodeSavedChain returns the saved successors of the committed block that lead to tipHash, or else to the highest notarized block.
func (r *Replica) encodeSavedChain(tipHash []byte) (chain []*wire.Block) {
	if tip := r.findEntry(tipHash); tip == nil || !tip.isSaved {
		tipHash = r.notarization.GetBlockHash()
	}
	for index, block := range r.listChain(tipHash) {
		if !r.findEntry(block.Header.Hash[:]).isSaved || block.Header.Height != r.committed.Height+1+uint64(index) {
			break
		}
		chain = append(chain, block.Encode())
	}
	return chain
}

func (p *participant) wrapBlocks(blocks []*wire.Block) *wire.Message {
	return &wire.Message{Epoch: p.committee.Epoch, Body: &wire.Message_Blocks{Blocks: &wire.Blocks{Blocks: blocks}}}
}

// serveBlocks answers request with the epoch's blocks through committedHeight, and then with tail, which holds their successors.
func (p *participant) serveBlocks(to ledger.NodeID, request *wire.BlockRequest, committedHeight uint64, tail []*wire.Block, respond fetch.Responder) {
	omitsBatches := request.GetOmitBatches()
	_, isVoter := p.committee.FindSeat(to)
	if !isVoter {
		omitsBatches, tail = false, nil
	}
	firstHeight := max(request.GetFirstHeight(), p.committee.Genesis.Height+1)
	isResponseFull := func(blockCount, byteCount int) bool {
		return blockCount >= maxFetchedBlocks || byteCount >= maxFetchedBytes
	}
	// A voter of another member may be far away, and gets more blocks per round trip.
	isNearby := to.Cluster() == p.Self.Cluster()
	respondWithTail := func(committed []*Block) {
		var blocks []*wire.Block
		byteCount := 0
		addBlock := func(block *wire.Block) { blocks, byteCount = append(blocks, block), byteCount+block.SizeVT() }
		for _, block := range committed {
			addBlock(block.Encode())
			// A follower whose seat is disconnected needs only its own sections.
			if !isVoter {
				sections := slices.Concat(ledger.SelectSection(block.Batches, to.Cluster().Shard), ledger.SelectSection(block.Batches, p.Directory.ShardCount))
				blocks[len(blocks)-1].Batches = ledger.EncodeBatches(sections)
			}
		}
		finalCount := countFinalBlocks(blocks)
		hasOmitted := omitsBatches && !isNearby && omitLargeBatches(blocks[:finalCount], committed)
		if hasOmitted || omitsBatches && len(request.TipHash) == 0 {
			blocks, tail = blocks[:finalCount], nil
		}
		for index, block := range tail {
			if isNext := committedHeight+1+uint64(index) == firstHeight+uint64(len(blocks)); isNext && !isResponseFull(len(blocks), byteCount) {
				addBlock(block)
			}
		}
		response := p.wrapBlocks(blocks)
		respond(response, max(byteCount-response.SizeVT(), 0)+max(len(blocks), len(committed))*peers.BlockReadCostBytes)
	}
	if firstHeight > committedHeight {
		respondWithTail(nil)
		return
	}
	p.storage.ReadCommitted(firstHeight, committedHeight, func(blockCount, byteCount int) bool {
		return isResponseFull(blockCount, byteCount) || isNearby && peers.IsCatchUpStepFull(blockCount, byteCount)
	}, respondWithTail)
}

// omitLargeBatches replaces the batches of each large one of encoded, which is aligned with blocks, by their digests.
func omitLargeBatches(encoded []*wire.Block, blocks []*Block) (hasOmitted bool) {
	for index, each := range encoded {
		if block := blocks[index]; block.Header.CountBytes() > maxWholeBlockBytes {
			each.Batches, each.RemoteDigests, each.OmittedDigests, hasOmitted = nil, nil, block.ListSectionDigests(), true
		}
	}
	return hasOmitted
}
