package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// Minimum is a lower bound on one entry of a block's dependency vector.
type Minimum struct {
	Collection CollectionID
	Position   uint64
}

// Batch is a well-formed batch.
type Batch struct {
	BatchSummary
	Encoded     []byte
	Submissions []*Submission
	// IsRecovery marks the empty batch of an orderer that lost its votes.
	IsRecovery bool
}

// ComputeBatchDigest returns the digest of an encoded batch.
func ComputeBatchDigest(encoded []byte) Hash { return ComputeHash("batch", encoded) }

// ParseBatch decodes and validates a batch of collection.
func (p Parameters) ParseBatch(collection *Collection, encoded []byte) (*Batch, error) {
	batch, err := p.ParseHashedBatch(collection, encoded, Hash{})
	if err == nil {
		batch.Digest = ComputeBatchDigest(encoded)
	}
	return batch, err
}

// maxSubmissionsPerAllocation bounds the memory that a malformed batch takes before its first invalid submission is found.
const maxSubmissionsPerAllocation = 32

// ParseHashedBatch is ParseBatch for a caller that has computed the digest of encoded.
func (p Parameters) ParseHashedBatch(collection *Collection, encoded []byte, digest Hash) (*Batch, error) {
	if len(encoded) > MaxBatchBytes {
		return nil, fmt.Errorf("batch of %d bytes exceeds %d", len(encoded), MaxBatchBytes)
	}
	var body wire.Batch
	if limit := MaxTransactionsPerBatch + 3; wire.ExceedsFieldLimit(&body, encoded, limit) {
		return nil, fmt.Errorf("batch is malformed, or its field count exceeds %d", limit)
	}
	if err := body.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode batch: %w", err)
	}
	batch := &Batch{
		Encoded: encoded,
		BatchSummary: BatchSummary{
			Digest: digest, Origin: NodeID(body.Origin), BaseHeight: body.BaseHeight, ByteCount: len(encoded),
		},
		Submissions: make([]*Submission, 0, len(body.Submissions)),
		IsRecovery:  len(body.RecoveryNonce) > 0,
	}
	cluster := batch.Origin.Cluster()
	if err := p.checkOrigin(collection, batch.Origin); err != nil {
		return nil, err
	}
	if batch.IsRecovery != (len(body.Submissions) == 0) {
		return nil, errors.New("batch must hold either submissions or a recovery nonce")
	}
	batch.Section = cluster.Shard
	if body.CrossShard {
		batch.Section = p.ShardCount
	}
	var unused []Submission
	for index, encodedSubmission := range body.Submissions {
		if len(unused) == 0 {
			unused = make([]Submission, min(len(body.Submissions)-index, maxSubmissionsPerAllocation))
		}
		submission := &unused[0]
		unused = unused[1:]
		if err := submission.decodeFields(collection, encodedSubmission); err != nil {
			return nil, err
		}
		if submission.GetReplyingCluster() != cluster || submission.Envelope.CrossShard != body.CrossShard {
			return nil, errors.New("submission belongs in another cluster's batch or another section")
		}
		if hasStepsPrefix(encoded) {
			submission.ExtraSteps = submission.decodeExtraSteps()
		}
		if batch.addSubmission(submission); len(batch.Minimums) > collection.getMaxMinimumCount() {
			return nil, fmt.Errorf("batch has minimum positions for over %d collections", collection.getMaxMinimumCount())
		}
	}
	if batch.TransactionCount > MaxTransactionsPerBatch {
		return nil, fmt.Errorf("batch of %d transactions exceeds %d", batch.TransactionCount, MaxTransactionsPerBatch)
	}
	return batch, nil
}

func (b *Batch) addSubmission(submission *Submission) {
	b.Submissions = append(b.Submissions, submission)
	b.TransactionCount += int(submission.Envelope.TransactionCount)
	b.ReservedBytes = addReservedBytes(b.ReservedBytes, submission.Envelope.ResultBytes)
	b.StepBytes = addReservedBytes(b.StepBytes, submission.computeStepBytes())
	if len(submission.Envelope.Minimums) > 0 && (len(b.Minimums) == 0 || b.AllowsStaleReads) {
		b.AllowsStaleReads = submission.AllowsStaleReads()
	}
	for _, minimum := range submission.Envelope.Minimums {
		id := CollectionID(minimum.Collection)
		index, found := slices.BinarySearchFunc(b.Minimums, id, func(m Minimum, id CollectionID) int { return cmp.Compare(m.Collection, id) })
		if !found {
			b.Minimums = slices.Insert(b.Minimums, index, Minimum{Collection: id})
		}
		b.Minimums[index].Position = max(b.Minimums[index].Position, minimum.Position)
	}
}

// ParseBatches applies ParseBatch to a copy of each of encoded, so that a batch
// does not retain a message whose size its sender chose.
func (p Parameters) ParseBatches(collection *Collection, encoded [][]byte) ([]*Batch, error) {
	if len(encoded) > MaxBatchesPerBlock {
		return nil, fmt.Errorf("%d batches exceed %d", len(encoded), MaxBatchesPerBlock)
	}
	batches := make([]*Batch, len(encoded))
	for index := range encoded {
		var err error
		if batches[index], err = p.ParseBatch(collection, bytes.Clone(encoded[index])); err != nil {
			return nil, err
		}
	}
	return batches, nil
}

// EncodeBatches returns the encoding of each batch.
func EncodeBatches(batches []*Batch) [][]byte {
	encoded := make([][]byte, len(batches))
	for index, batch := range batches {
		encoded[index] = batch.Encoded
	}
	return encoded
}

// SummarizeSection returns the header's commitment to a section's batches, in the current format.
func SummarizeSection(batches []*Batch) *wire.SectionSummary {
	return summarizeSection(batches, CurrentFormat.GetRules())
}

func summarizeSection(batches []*Batch, rules *Rules) *wire.SectionSummary {
	var builder sectionBuilder
	for _, batch := range batches {
		builder.addBatch(&batch.BatchSummary, rules)
	}
	return builder.buildSummary()
}

// SummarizeSections returns the header's commitment to each section, and each section's
// concatenated digests, for a block with the given batches in position order.
func (p Parameters) SummarizeSections(batches []*BatchSummary, rules *Rules) (sections []*wire.SectionSummary, digests [][]byte) {
	sections, digests = make([]*wire.SectionSummary, p.ShardCount+1), make([][]byte, p.ShardCount+1)
	builders := make([]sectionBuilder, len(sections))
	for _, batch := range batches {
		builders[batch.Section].addBatch(batch, rules)
	}
	for section := range sections {
		sections[section], digests[section] = builders[section].buildSummary(), builders[section].digests
	}
	return sections, digests
}

type sectionBuilder struct {
	transactionCount, byteCount int
	reservedBytes               uint32
	digests                     []byte
}

func (b *sectionBuilder) addBatch(batch *BatchSummary, rules *Rules) {
	b.transactionCount += batch.TransactionCount
	b.byteCount += batch.ByteCount
	b.reservedBytes = addReservedBytes(b.reservedBytes, batch.ComputeReservation(rules))
	b.digests = append(b.digests, batch.Digest[:]...)
}

func (b *sectionBuilder) buildSummary() *wire.SectionSummary {
	return &wire.SectionSummary{
		TransactionCount: uint32(b.transactionCount), ByteCount: uint32(min(b.byteCount, math.MaxUint32)),
		Digest: computeSectionDigest(b.digests), ReservedBytes: b.reservedBytes,
	}
}

// computeSectionDigest takes the concatenated digests of a section's batches. An empty section has no digest.
func computeSectionDigest(batchDigests []byte) []byte {
	if len(batchDigests) == 0 {
		return nil
	}
	digest := ComputeHash("section", batchDigests)
	return digest[:]
}

// SelectSection returns the part of batches, which are in position order, in one section.
func SelectSection(batches []*Batch, section int) []*Batch {
	compare := func(batch *Batch, section int) int { return batch.Section - section }
	start, _ := slices.BinarySearchFunc(batches, section, compare)
	end, _ := slices.BinarySearchFunc(batches, section+1, compare)
	return batches[start:end]
}
