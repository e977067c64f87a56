package consensus

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Block is a header with its content, as far as voters hold it.
type Block struct {
	Header *ledger.Header
	// Batches holds the bodies that the voter has, in position order.
	Batches []*ledger.Batch
	// RemoteDigests has all digests of each section of which Batches omits a body: a remote section, or one with a batch that a lane holds.
	RemoteDigests ledger.RemoteDigests
	// Certificate is a finalization or a notarization, or nil if neither is known.
	Certificate *wire.Votes

	// Availability certifies the batches of the remote sections. It is set only in a proposed block.
	Availability []byte
	// InlineBatches is the part of Batches that the leader sends with its proposal.
	InlineBatches []*ledger.Batch
	// Summaries has every batch in position order. It is set only in a proposed block with a batch that travels in a lane.
	Summaries []*ledger.BatchSummary
}

// ListSectionDigests returns the concatenated digests of each section.
func (b *Block) ListSectionDigests() [][]byte {
	digests := make([][]byte, len(b.Header.Sections))
	for section := range digests {
		if digests[section] = b.RemoteDigests.GetSection(section); len(digests[section]) == 0 {
			digests[section] = ledger.JoinDigests(ledger.SelectSection(b.Batches, section))
		}
	}
	return digests
}

// Encode returns the wire form of the block.
func (b *Block) Encode() *wire.Block {
	return &wire.Block{
		Header: b.Header.Encoded, Batches: ledger.EncodeBatches(b.Batches), RemoteDigests: b.RemoteDigests,
		Certificate: b.Certificate,
	}
}

func (b *Block) containsBatch(digest ledger.Hash) bool {
	for _, section := range b.RemoteDigests {
		for remote := range ledger.SplitDigests(section) {
			if remote == digest {
				return true
			}
		}
	}
	return slices.ContainsFunc(b.Batches, func(batch *ledger.Batch) bool { return batch.Digest == digest })
}

func (b *Block) endsEpoch() bool { return b.Header.EndsEpoch() }

// HasEpochEnd reports whether one of blocks ends its epoch.
func HasEpochEnd(blocks []*Block) bool { return slices.ContainsFunc(blocks, (*Block).endsEpoch) }

// ErrDeferred is returned by Application.CheckBlock for a block that it may accept later.
var ErrDeferred = errors.New("block cannot be checked yet")

// Application decides the content of blocks and receives the committed ones.
type Application interface {
	// BuildBlock returns a child of parent, or nil if there is nothing to propose
	// yet. uncommitted holds the ancestors after the committed block. If
	// isRequired is set, BuildBlock returns a block even if it is empty. After
	// a block that ends the epoch, it must be empty and have no change.
	BuildBlock(term uint64, parent *ledger.Header, uncommitted []*Block, isRequired bool) *Block
	// CheckBlock decides whether to vote for a well-formed, uncertified child of
	// parent that arrived at receivedAt.
	CheckBlock(block *Block, parent *ledger.Header, receivedAt time.Time) error
	// IsVoteDelayed reports whether flow control holds back the vote for a block that CheckBlock has not refused.
	// The application calls Advance when that may have changed.
	IsVoteDelayed(block *Block, receivedAt time.Time) bool
	// FindBatch returns a pending batch, or nil.
	FindBatch(digest ledger.Hash) *ledger.Batch
	// FindUncheckedBatch also returns a batch that is still being checked.
	FindUncheckedBatch(digest ledger.Hash) *ledger.Batch
	// HandleCommit receives each block once, in order, after Storage.SaveCommit.
	// The replica does nothing more after a block that ends the epoch.
	HandleCommit(block *Block)
	// HandleNewTerm reports a change of leader.
	HandleNewTerm()
	// HandleRecoveryStart reports that the replica has found its voting record superseded, and needs a recovery batch ordered.
	HandleRecoveryStart()
}

// Storage persists a replica. Writes become durable in order; a failure stops the node.
type Storage interface {
	SaveRecord(record *wire.VotingRecord)
	// SaveBlock writes the header and the batches.
	SaveBlock(block *Block)
	// SaveCertificate writes the certificate of a saved block.
	SaveCertificate(block *Block)
	// SaveCommit marks a saved block as the next committed one.
	SaveCommit(block *Block)
	// SaveEpochEnd writes the header and certificate of the block that ends the epoch,
	// and of its closing blocks, before that block's SaveCommit. The last one is finalized.
	SaveEpochEnd(epoch uint32, proof *wire.Blocks)
	// DeleteBlock removes a saved block that can never commit.
	DeleteBlock(block *Block)
	// Sync calls then, on the event loop, once all earlier writes are durable.
	Sync(then func())
	// ReadCommitted calls done, now or later, with the committed blocks from firstHeight and their certificates. They end
	// at lastHeight, once isFull holds, or before a block that is not stored. isFull may run off the event loop.
	ReadCommitted(firstHeight, lastHeight uint64, isFull func(blockCount, byteCount int) bool, done func([]*Block))
}

// Snapshot is what Storage held when the node started.
type Snapshot struct {
	// Record is nil if the disk is empty: the replica then assumes that it lost votes.
	Record *wire.VotingRecord
	// Committed is the last committed header, or the genesis header.
	Committed *ledger.Header
	// Finalization is the certificate of Committed, if that is a finalization in this epoch.
	Finalization *wire.Votes
	// Blocks are the saved blocks above Committed, in ascending height.
	Blocks []*Block
	// IsCaughtUp means that the node saw the epoch begin, and need not ask for the committee's height.
	IsCaughtUp bool
	// MayHaveVoted means that an earlier run may have seen the epoch begin too. It matters only if IsCaughtUp is set.
	MayHaveVoted bool
}
