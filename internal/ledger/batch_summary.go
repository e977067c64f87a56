package ledger

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// BatchLifetimeBlocks is the number of blocks in which a batch, or an availability vote, is valid.
const BatchLifetimeBlocks = 1024

// BatchSummary is what ordering needs to know about a batch.
type BatchSummary struct {
	Digest Hash
	Origin NodeID
	// Section is the origin's shard, or the shard count for the cross section.
	Section int
	// BaseHeight precedes the first block that may hold the batch.
	BaseHeight                  uint64
	TransactionCount, ByteCount int
	// ReservedBytes is the size that the submissions reserve for results, up to maxCountedReservedBytes.
	ReservedBytes uint32
	// StepBytes is the same for their declared steps.
	StepBytes uint32
	// Minimums holds the submissions' highest minimum for each collection, in ascending order of ID.
	Minimums []Minimum
	// AllowsStaleReads is set if the batch has a minimum, and Submission.AllowsStaleReads holds for each submission that has one.
	AllowsStaleReads bool
}

// EncodeSummary returns the encoded wire.BatchSummary.
func (s *BatchSummary) EncodeSummary() []byte {
	fields := &wire.BatchSummary{
		Digest: s.Digest[:], Origin: uint32(s.Origin), BaseHeight: s.BaseHeight,
		TransactionCount: uint32(s.TransactionCount), ByteCount: uint32(s.ByteCount), ReservedBytes: s.ReservedBytes,
		StepBytes: s.StepBytes, AllowsStaleReads: s.AllowsStaleReads, IsCrossShard: s.Section != s.Origin.Cluster().Shard,
	}
	for _, minimum := range s.Minimums {
		fields.Minimums = append(fields.Minimums,
			&wire.MinimumPosition{Collection: uint64(minimum.Collection), Position: minimum.Position})
	}
	return wire.Encode(fields)
}

// ParseBatchSummary decodes the summary of a batch of collection.
// Only an availability certificate shows that the summary is true.
func (p Parameters) ParseBatchSummary(collection *Collection, encoded []byte) (*BatchSummary, error) {
	if limit := 96 + 24*collection.getMaxMinimumCount(); len(encoded) > limit {
		return nil, fmt.Errorf("batch summary of %d bytes exceeds %d", len(encoded), limit)
	}
	var fields wire.BatchSummary
	if err := fields.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode batch summary: %w", err)
	}
	digest, isDigest := ParseHash(fields.Digest)
	if !isDigest || len(fields.Minimums) > collection.getMaxMinimumCount() {
		return nil, errors.New("batch summary lacks a digest, or has too many minimum positions")
	}
	summary := &BatchSummary{
		Digest: digest, Origin: NodeID(fields.Origin), Section: NodeID(fields.Origin).Cluster().Shard,
		BaseHeight: fields.BaseHeight, TransactionCount: int(fields.TransactionCount), ByteCount: int(fields.ByteCount),
		ReservedBytes: fields.ReservedBytes, StepBytes: fields.StepBytes, AllowsStaleReads: fields.AllowsStaleReads,
	}
	if fields.IsCrossShard {
		summary.Section = p.ShardCount
	}
	for _, minimum := range fields.Minimums {
		summary.Minimums = append(summary.Minimums, Minimum{CollectionID(minimum.Collection), minimum.Position})
	}
	return summary, p.checkOrigin(collection, summary.Origin)
}

// ErrUnknownMember is no misbehavior at a node whose log has added a member that its directory lacks.
var ErrUnknownMember = errors.New("the directory has no such member")

func (p Parameters) checkOrigin(collection *Collection, origin NodeID) error {
	if origin.Role() != RoleOrderer || !p.IsNode(origin) {
		return fmt.Errorf("batch origin %s is not a member's orderer", origin)
	}
	if !collection.HasMember(origin.Cluster().Company) {
		return fmt.Errorf("batch origin %s is not a member's orderer: %w", origin, ErrUnknownMember)
	}
	return nil
}

// IsSatisfiedBy reports whether each entry of header's vector meets the batch's minimum.
func (s *BatchSummary) IsSatisfiedBy(header *Header) bool {
	for _, minimum := range s.Minimums {
		index, found := header.FindDependency(minimum.Collection)
		if found && header.DependencyPositions[index] < minimum.Position {
			return false
		}
	}
	return true
}

// IsExpiredAfter reports whether no block above height may hold the batch. epochStart is
// the height of the last block, at or below height, that ended an epoch, or zero.
func (s *BatchSummary) IsExpiredAfter(height, epochStart uint64) bool {
	return s.BaseHeight < epochStart || s.BaseHeight <= height && height-s.BaseHeight >= BatchLifetimeBlocks
}

// ParseDigests splits the concatenated digests of at most a block's batches.
func ParseDigests(concatenated []byte) ([]Hash, error) {
	const size = len(Hash{})
	if len(concatenated)%size != 0 || len(concatenated)/size > MaxBatchesPerBlock {
		return nil, fmt.Errorf("%d bytes are not a list of batch digests", len(concatenated))
	}
	return slices.AppendSeq(make([]Hash, 0, len(concatenated)/size), SplitDigests(concatenated)), nil
}

// SplitDigests yields each whole digest of concatenated.
func SplitDigests(concatenated []byte) iter.Seq[Hash] {
	return func(yield func(Hash) bool) {
		for rest := concatenated; len(rest) >= len(Hash{}) && yield(Hash(rest)); {
			rest = rest[len(Hash{}):]
		}
	}
}

// JoinDigests returns the concatenated digests of batches.
func JoinDigests(batches []*Batch) []byte {
	digests := make([]byte, 0, len(batches)*len(Hash{}))
	for _, batch := range batches {
		digests = append(digests, batch.Digest[:]...)
	}
	return digests
}

// IsEqual reports whether both summaries have the same encoding.
func (s *BatchSummary) IsEqual(other *BatchSummary) bool {
	return s.Digest == other.Digest && s.Origin == other.Origin && s.Section == other.Section && s.BaseHeight == other.BaseHeight &&
		s.TransactionCount == other.TransactionCount && s.ByteCount == other.ByteCount && s.ReservedBytes == other.ReservedBytes &&
		s.StepBytes == other.StepBytes && s.AllowsStaleReads == other.AllowsStaleReads && slices.Equal(s.Minimums, other.Minimums)
}
