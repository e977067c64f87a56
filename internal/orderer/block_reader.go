package orderer

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// blockSelection names committed blocks, all of which the store must hold.
type blockSelection struct {
	heights []uint64
	// shard is the argument of readBlock.
	shard int
	// isFull ends the selection early. It runs off the event loop, after each block.
	isFull func(blockCount, byteCount int) bool
	// requestedBatches holds, by height, the only bodies that are needed. Any other block is read whole.
	requestedBatches map[uint64]*wire.BlockDigests
	// isForPeer means that a peer chose the heights. It could send the same request to every orderer, so an absent record stops none.
	isForPeer bool
}

// maxListedHeights is at least the number of blocks in any response.
const maxListedHeights = 128

// listHeights returns up to maxListedHeights heights from start to stop inclusive, in either direction.
func listHeights(start, stop uint64) []uint64 {
	heights := []uint64{start}
	for height := start; height != stop && len(heights) < maxListedHeights; {
		if height < stop {
			height++
		} else {
			height--
		}
		heights = append(heights, height)
	}
	return heights
}

// flushedRecords reads the store behind the buffered writes, and may be used off the event loop.
type flushedRecords struct{ store kv.Store }

func (r flushedRecords) GetRecord(key []byte, version uint64) (value []byte, found bool, err error) {
	entry, found, err := r.store.Get(key, version)
	return entry.Value, found && entry.Version == version, err
}

// locatedBlock is a block whose records have been read, and whose bodies have not.
type locatedBlock struct {
	content      *wire.StoredBlock
	certificate  *wire.Votes
	attestations []*wire.Signature
	readBodies   []func() ([]byte, error)
}

// readBlocks calls done with the selected blocks, unless the node fails. It waits for the disk only off the event loop.
// The blocks end before the first damaged or pruned one.
func (s *logStore) readBlocks(selected blockSelection, done func([]*committedBlock)) {
	if index := slices.IndexFunc(selected.heights, s.lacksBodies); index >= 0 {
		selected.heights = selected.heights[:index]
	}
	release := s.protectHeight(slices.Min(append([]uint64{math.MaxUint64}, selected.heights...)))
	var located []*locatedBlock
	var blocks []*committedBlock
	locateBlocks := func() (err error) {
		located, err = s.locateBlocks(selected)
		return err
	}
	decodeBlocks := func() error {
		for _, each := range located {
			block, err := s.decodeContent(each.content, each.readBodies)
			if err != nil {
				return err
			}
			block.Certificate = each.certificate
			blocks = append(blocks, &committedBlock{*block, each.attestations})
		}
		return nil
	}
	s.awaitFlush(selected.heights, func() {
		s.runRead(s.guardRead(selected, locateBlocks), func() {
			for _, each := range located {
				each.readBodies = s.prepareReads(each.content)
			}
			s.runRead(s.guardRead(selected, decodeBlocks), func() {
				release()
				done(blocks)
			})
		})
	})
}

// guardRead returns read, except that an inconsistency only shortens the answer to a peer.
func (s *logStore) guardRead(selected blockSelection, read func() error) func() error {
	logger := s.env.Logger()
	return func() error {
		err := read()
		if selected.isForPeer && errors.Is(err, kv.ErrInconsistent) {
			logger.Error("cannot answer a request", "collection", s.collection.Name, "cause", err)
			return nil
		}
		return err
	}
}

// awaitFlush calls then once the records of heights have left the write buffer. The steps of a long catch-up wait for no sync.
func (s *logStore) awaitFlush(heights []uint64, then func()) {
	if !slices.ContainsFunc(heights, func(height uint64) bool { return height > s.flushedHeight }) {
		then()
		return
	}
	deliveredHeight := s.deliveredHeight
	s.Sync(func() {
		s.flushedHeight = max(s.flushedHeight, deliveredHeight)
		then()
	})
}

func (s *logStore) runRead(read func() error, then func()) {
	var err error
	s.env.RunAsync(func() { err = read() }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("read stored blocks of collection %s: %w", s.collection.Name, err))
			return
		}
		then()
	})
}

// locateBlocks runs off the event loop, once the blocks' records have been flushed.
func (s *logStore) locateBlocks(selected blockSelection) (located []*locatedBlock, err error) {
	reader := recordReader{flushedRecords{s.records}, s.parameters, s.collection}
	byteCount := 0
	for _, height := range selected.heights {
		block, err := reader.locateBlock(height, selected.shard)
		if err != nil {
			return nil, err
		}
		if requested := selected.requestedBatches[height]; requested != nil {
			if block.content.Locations, err = reader.selectRequested(block.content.Locations, requested); err != nil {
				return nil, err
			}
		}
		located, byteCount = append(located, block), byteCount+block.content.SizeVT()+block.certificate.SizeVT()
		for _, location := range block.content.Locations {
			byteCount += int(location.ByteCount)
		}
		if selected.isFull(len(located), byteCount) {
			break
		}
	}
	return located, nil
}

// selectRequested takes all locations of a block, which are aligned with the first of its stored digests.
// It returns all of them if the store has no digests.
func (r recordReader) selectRequested(locations []*wire.BatchLocation, requested *wire.BlockDigests) ([]*wire.BatchLocation, error) {
	stored := &wire.BlockDigests{}
	if found, err := r.readVersion(r.buildKey(keyDigests), requested.Height, stored); err != nil || !found {
		return locations, err
	}
	isRequested := map[ledger.Hash]bool{}
	for digest := range ledger.SplitDigests(requested.Digests) {
		isRequested[digest] = true
	}
	var selected []*wire.BatchLocation
	for index, digest := range slices.Collect(ledger.SplitDigests(stored.Digests)) {
		if index < len(locations) && isRequested[digest] {
			selected = append(selected, locations[index])
		}
	}
	return selected, nil
}

// locateBlock leaves out the certificate at a follower, and the attestations of a block that is not delivered.
func (r recordReader) locateBlock(height uint64, shard int) (*locatedBlock, error) {
	header, err := r.readHeader(height)
	if err != nil {
		return nil, err
	}
	block, certificate, delivery := &locatedBlock{}, &wire.Votes{}, &wire.Delivery{}
	if block.content, err = r.readContent(header, shard); err != nil {
		return nil, err
	}
	isCertified, err := r.readVersion(r.buildBlockKey(header), versionBlockCertificate, certificate)
	if err != nil {
		return nil, err
	}
	if isCertified {
		block.certificate = certificate
	}
	_, err = r.readVersion(r.buildKey(keyAttestations), height, delivery)
	block.attestations = delivery.Attestations
	return block, err
}

func (s *logStore) ReadCommitted(
	firstHeight, lastHeight uint64, isFull func(blockCount, byteCount int) bool, done func([]*consensus.Block),
) {
	if firstHeight < s.firstHeight {
		done(nil)
		return
	}
	s.readBlocks(blockSelection{heights: listHeights(firstHeight, lastHeight), shard: allSections, isFull: isFull, isForPeer: true}, func(stored []*committedBlock) {
		blocks := make([]*consensus.Block, len(stored))
		for index, block := range stored {
			blocks[index] = &block.Block
		}
		done(blocks)
	})
}
