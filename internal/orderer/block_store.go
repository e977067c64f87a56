package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// allSections selects every section that a stored block has.
const allSections = -1

func encodeLocation(location batchlog.Location, section int) *wire.BatchLocation {
	return &wire.BatchLocation{
		Segment: location.Segment, Offset: location.Offset, ByteCount: location.ByteCount, Section: uint32(section),
	}
}

func decodeLocation(location *wire.BatchLocation) batchlog.Location {
	return batchlog.Location{Segment: location.Segment, Offset: location.Offset, ByteCount: location.ByteCount}
}

// saveBody writes a batch's body, unless saveUnordered has.
func (s *logStore) saveBody(batch *ledger.Batch) *wire.BatchLocation {
	if location := s.unorderedLocations[batch.Digest]; location != nil {
		return location
	}
	return encodeLocation(s.disk.AppendBody(batch.Encoded), batch.Section)
}

func (s *logStore) buildUnorderedKey(digest ledger.Hash) []byte {
	return append(s.buildKey(keyUnordered), digest[:]...)
}

func (s *logStore) saveUnordered(batch *ledger.Batch) {
	location := s.saveBody(batch)
	s.unorderedLocations[batch.Digest] = location
	s.disk.SetRecord(s.buildUnorderedKey(batch.Digest), 0, wire.Encode(location))
}

func (s *logStore) deleteUnordered(digest ledger.Hash) {
	delete(s.unorderedLocations, digest)
	s.disk.DeleteRecord(s.buildUnorderedKey(digest), 0)
}

func (s *logStore) saveContent(block *consensus.Block) {
	stored := &wire.StoredBlock{Header: block.Header.Encoded, RemoteDigests: block.RemoteDigests}
	for _, batch := range block.Batches {
		stored.Locations = append(stored.Locations, s.saveBody(batch))
	}
	s.disk.SetRecord(s.buildBlockKey(block.Header), versionBlockContent, wire.Encode(stored))
}

// readContent returns the record of a saved block. Unless shard is allSections, it omits the locations of other shards' bodies.
func (r recordReader) readContent(header *ledger.Header, shard int) (*wire.StoredBlock, error) {
	content := &wire.StoredBlock{}
	err := r.readMessage(r.buildBlockKey(header), versionBlockContent, content)
	content.Locations = slices.DeleteFunc(content.Locations, func(location *wire.BatchLocation) bool {
		return shard != allSections && int(location.Section) != shard && int(location.Section) != r.parameters.ShardCount
	})
	return content, err
}

// prepareReads returns a function for each body of content, which may run off the event loop.
func (s *logStore) prepareReads(content *wire.StoredBlock) (readBodies []func() ([]byte, error)) {
	for _, location := range content.Locations {
		readBodies = append(readBodies, s.disk.PrepareRead(decodeLocation(location)))
	}
	return readBodies
}

// decodeContent takes the result of prepareReads for content.
func (r recordReader) decodeContent(content *wire.StoredBlock, readBodies []func() ([]byte, error)) (_ *consensus.Block, err error) {
	bodies := content.Batches
	for _, readBody := range readBodies {
		body, err := readBody()
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	block := &consensus.Block{RemoteDigests: content.RemoteDigests}
	if block.Header, err = r.parameters.ParseHeader(r.collection, content.Header); err == nil {
		block.Batches, err = r.parameters.ParseBatches(r.collection, bodies)
	}
	return block, markInconsistent(err)
}

// decodeBlock returns the block in a stored record.
func (s *logStore) decodeBlock(record []byte) (*consensus.Block, error) {
	content := &wire.StoredBlock{}
	if err := content.UnmarshalVT(record); err != nil {
		return nil, markInconsistent(err)
	}
	return s.decodeContent(content, s.prepareReads(content))
}

// readBlock returns a saved block, with at least the bodies of shard's section and of the cross section.
func (s *logStore) readBlock(header *ledger.Header, shard int) (*consensus.Block, error) {
	content, err := s.readContent(header, shard)
	if err != nil {
		return nil, err
	}
	return s.decodeContent(content, s.prepareReads(content))
}

// readMempoolSnapshot runs at the start, when no write is buffered.
func (s *logStore) readMempoolSnapshot(committedHeight uint64) (snapshot mempool.Snapshot, err error) {
	err = s.scanRecords(keyDigests, nil, func(entry kv.Entry) (bool, error) {
		if entry.Version > committedHeight || entry.Version+ledger.BatchLifetimeBlocks <= committedHeight {
			return entry.Version > committedHeight, nil
		}
		digests := &wire.BlockDigests{}
		snapshot.Ordered = append(snapshot.Ordered, digests)
		return true, markInconsistent(digests.UnmarshalVT(entry.Value))
	})
	if err != nil {
		return snapshot, err
	}
	slices.Reverse(snapshot.Ordered)
	err = s.scanRecords(keyUnordered, nil, func(entry kv.Entry) (bool, error) {
		batch, err := s.loadUnordered(entry.Value)
		snapshot.Unordered = append(snapshot.Unordered, batch)
		return true, err
	})
	return snapshot, err
}

func (s *logStore) loadUnordered(record []byte) (*ledger.Batch, error) {
	location := &wire.BatchLocation{}
	if err := location.UnmarshalVT(record); err != nil {
		return nil, markInconsistent(err)
	}
	body, err := s.disk.ReadBody(decodeLocation(location))
	if err != nil {
		return nil, err
	}
	batch, err := s.parameters.ParseBatch(s.collection, body)
	if err != nil {
		return nil, markInconsistent(err)
	}
	s.unorderedLocations[batch.Digest] = location
	return batch, nil
}
