package delivery

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// followedBlock is this cluster's part of a block that another cluster ordered.
type followedBlock struct {
	tally
	shardBatches, crossBatches []*ledger.Batch
	// unresolved has digests until shardBatches holds the bodies of a remote section, or those that the voter has left to the lane.
	unresolved ledger.PartialSection
	// byteCount is the size of the block's message.
	byteCount int
}

// parseFollowedBlock checks a message's sections against its header, and any attestations in it.
func (m *member) parseFollowedBlock(header *ledger.Header, votingShard int, encoded *wire.Delivery) (*followedBlock, error) {
	block := &followedBlock{tally: tally{header: header}, byteCount: encoded.SizeVT()}
	own, shardCount := m.Self.Cluster(), m.Directory.ShardCount
	var err error
	if len(encoded.Attestations) > 0 {
		if block.valid, err = m.Directory.VerifyBlockAttestations(own, header, encoded.Attestations); err != nil {
			return nil, err
		}
		block.valid = ledger.CopySignatures(block.valid)
	}
	if block.crossBatches, err = m.parseSection(header, shardCount, encoded.CrossBatches); err != nil {
		return nil, err
	}
	if !header.IsRemoteSection(own.Shard, votingShard, shardCount) && (!header.HasLanes() || len(encoded.ShardDigests) == 0) {
		block.shardBatches, err = m.parseSection(header, own.Shard, encoded.ShardBatches)
		return block, err
	}
	supplied, err := m.Directory.ParseBatches(m.Collection, encoded.ShardBatches)
	if err != nil {
		return nil, err
	}
	block.unresolved, err = header.ParsePartialSection(own.Shard, encoded.ShardDigests, supplied)
	return block, err
}

func (b *followedBlock) lacksBodies() bool { return len(b.unresolved.Digests) > 0 }

func (m *member) parseSection(header *ledger.Header, section int, encoded [][]byte) ([]*ledger.Batch, error) {
	batches, err := m.Directory.ParseBatches(m.Collection, encoded)
	if err != nil {
		return nil, err
	}
	return batches, header.CheckSection(section, batches)
}

// blockQueue holds blocks at consecutive heights.
type blockQueue []*followedBlock

func (q blockQueue) countBytes() (byteCount int) {
	for _, block := range q {
		byteCount += block.byteCount
	}
	return byteCount
}

// hasRoom reports whether the queue is below twice what an honest source may have in flight.
func (q blockQueue) hasRoom() bool {
	return len(q) < 2*stream.WindowEntries && q.countBytes() < 2*stream.WindowBytes
}

// keepRange returns the blocks at the heights first..end-1.
func (q blockQueue) keepRange(first, end uint64) blockQueue {
	return slices.DeleteFunc(q, func(block *followedBlock) bool {
		return block.header.Height < first || block.header.Height >= end
	})
}
