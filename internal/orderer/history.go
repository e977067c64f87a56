package orderer

import (
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/renewal"
	"pinegate.example/cordon/internal/wire"
)

// The cache of recent blocks ends at either limit.
const (
	maxCachedBlocks = 256
	maxCachedBytes  = 2 * ledger.MaxBlockBytes
)

// committedBlock is a block of the history.
type committedBlock struct {
	consensus.Block
	// attestations is nil until the block is delivered.
	attestations []*wire.Signature
}

func (b *committedBlock) countHeldBytes() (byteCount int) {
	for _, batch := range b.Batches {
		byteCount += batch.ByteCount
	}
	for _, digests := range b.RemoteDigests {
		byteCount += len(digests)
	}
	return byteCount
}

// history is the committed chain of a collection. A block is delivered once it
// has f+1 attestations, which prove that this company holds it.
//
// A failed read stops the node; the getters then return a placeholder.
type history struct {
	store                *logStore
	renewer              *renewal.Renewer
	committed, delivered *ledger.Header
	// cache holds the blocks that end at committed.
	cache       []*committedBlock
	cachedBytes int
}

func loadHistory(store *logStore) (*history, error) {
	readLast := func(kind byte) (*ledger.Header, error) {
		height, err := store.readLastHeight(kind)
		if err != nil {
			return nil, err
		}
		return store.readHeader(height)
	}
	h := &history{store: store}
	var err error
	if store.firstHeight, err = store.readHeight(keyFirstHeight); err != nil {
		return nil, err
	}
	if store.horizon, err = store.readHeight(keyHorizon); err != nil {
		return nil, err
	}
	if err := store.loadDamagedHeights(); err != nil {
		return nil, err
	}
	if h.committed, err = readLast(keyCommit); err != nil {
		return nil, err
	}
	h.delivered, err = readLast(keyAttestations)
	return h, err
}

// appendCommitted adds a block that the store has just recorded as committed.
func (h *history) appendCommitted(block *consensus.Block) {
	if err := block.Header.ResolveVector(h.committed); err != nil {
		h.fail(block.Header.Height, err)
	}
	h.committed = block.Header
	cached := &committedBlock{
		Block: consensus.Block{Header: block.Header, Batches: block.Batches, RemoteDigests: block.RemoteDigests},
	}
	h.cache = append(h.cache, cached)
	h.cachedBytes += cached.countHeldBytes()
	for len(h.cache) > maxCachedBlocks || h.cachedBytes > maxCachedBytes {
		h.cachedBytes -= h.cache[0].countHeldBytes()
		h.cache[0] = nil
		h.cache = h.cache[1:]
	}
}

// markDelivered records the attestations of the next block.
func (h *history) markDelivered(header *ledger.Header, attestations []*wire.Signature) {
	if err := header.ResolveVector(h.delivered); err != nil {
		h.fail(header.Height, err)
	}
	h.delivered = header
	h.store.saveAttestations(header.Height, attestations)
	if block := h.findCached(header.Height); block != nil {
		block.attestations = attestations
	}
}

// releaseIdleCache empties the cache if the stable checkpoint covers every block.
func (h *history) releaseIdleCache(stableHeight uint64) {
	if stableHeight == h.committed.Height && h.delivered.Height >= stableHeight {
		h.cache, h.cachedBytes = nil, 0
	}
}

func (h *history) findCached(height uint64) *committedBlock {
	if height > h.committed.Height || h.committed.Height-height >= uint64(len(h.cache)) {
		return nil
	}
	return h.cache[uint64(len(h.cache))-1-(h.committed.Height-height)]
}

func (h *history) fail(height uint64, err error) {
	h.store.env.Fail(fmt.Errorf("read block %d of collection %s: %w", height, h.store.collection.Name, err))
}

// getHeader returns the header at a committed height, which is zero or at least store.firstHeight.
func (h *history) getHeader(height uint64) *ledger.Header {
	if height == h.delivered.Height {
		return h.delivered
	}
	if block := h.findCached(height); block != nil {
		return block.Header
	}
	header, err := h.store.readHeader(height)
	if err != nil {
		h.fail(height, err)
		return h.committed
	}
	return header
}

// loadBlock returns a committed block, or nil if it cannot be read. The result may omit the bodies of other shards than shard.
func (h *history) loadBlock(height uint64, shard int) *committedBlock {
	if block := h.findCached(height); block != nil {
		return block
	}
	if h.store.lacksBodies(height) {
		return nil
	}
	block, err := h.store.readBlock(h.getHeader(height), shard)
	var attestations []*wire.Signature
	if err == nil && height <= h.delivered.Height {
		attestations, err = h.store.readAttestations(height)
	}
	if err != nil {
		h.fail(height, err)
		return nil
	}
	return &committedBlock{*block, attestations}
}

// loadBatches returns the batches of loadBlock's result.
func (h *history) loadBatches(height uint64, shard int) []*ledger.Batch {
	if block := h.loadBlock(height, shard); block != nil {
		return block.Batches
	}
	return nil
}

// renewBlock returns block, which may be nil, with attestations that peers accept. It returns nil while they are being renewed.
func (h *history) renewBlock(block *committedBlock) *committedBlock {
	if block == nil || len(block.attestations) == 0 {
		return block
	}
	renewed := *block
	if renewed.attestations = h.renewer.FindAttestations(block.Header, block.attestations); renewed.attestations == nil {
		return nil
	}
	return &renewed
}

func (h *history) selectDelivery(block *committedBlock, shard int) *ledger.Delivery {
	return &ledger.Delivery{
		Header:       block.Header,
		Attestations: block.attestations,
		ShardBatches: ledger.SelectSection(block.Batches, shard),
		CrossBatches: ledger.SelectSection(block.Batches, h.store.parameters.ShardCount),
	}
}

// buildDelivery returns the message that carries block to the orderers of the given shard, or nil if renewBlock does.
func (h *history) buildDelivery(block *committedBlock, shard int) *wire.Message {
	if block = h.renewBlock(block); block == nil {
		return nil
	}
	message := h.selectDelivery(block, shard).BuildMessage()
	message.GetDelivery().ShardDigests = block.RemoteDigests.GetSection(shard)
	return message
}

// readDeliveries implements delivery.Log.ReadDeliveries for ascending heights. Cached blocks need no read and no sync.
func (h *history) readDeliveries(heights []uint64, shard, maxBytes int, done func([]*wire.Delivery)) {
	encodeBlocks := func(blocks []*committedBlock) {
		var deliveries []*wire.Delivery
		for index, byteCount := 0, 0; index < len(blocks) && byteCount < maxBytes; index++ {
			message := h.buildDelivery(blocks[index], shard)
			if message == nil {
				break
			}
			deliveries = append(deliveries, message.GetDelivery())
			byteCount += deliveries[index].SizeVT()
		}
		done(deliveries)
	}
	if len(heights) > 0 && h.findCached(heights[0]) == nil {
		isFull := func(_, byteCount int) bool { return byteCount >= maxBytes }
		h.store.readBlocks(blockSelection{heights: heights, shard: shard, isFull: isFull, isForPeer: true}, encodeBlocks)
		return
	}
	cached := make([]*committedBlock, len(heights))
	for index, height := range heights {
		cached[index] = h.findCached(height)
	}
	encodeBlocks(cached)
}
