package release

import (
	"crypto/sha256"
	"fmt"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Keys provides a collection's keys by key epoch. It is safe for concurrent use.
type Keys interface {
	HasEpoch(keyEpoch uint32) bool
	GetOpener(header *ledger.Header) *submission.Opener
	ComputeStateMAC(keyEpoch uint32, digest ledger.Hash) []byte
	ComputeSaltMAC(keyEpoch uint32, digest ledger.Hash) ledger.Hash
}

// Builder builds the block records and the releases of one collection. It is immutable, and its methods run in jobs.
type Builder struct {
	Directory  *ledger.Directory
	Collection *ledger.Collection
	Cluster    ledger.ClusterID
	Store      *records.Store
	Keys       Keys
	// Signer holds this executor's share of the cluster's key, whose generation is ShareGeneration.
	Signer          crypto.Signer
	ShareGeneration uint32
	// NextSigner holds its share of the next generation during a resharing, and is otherwise nil.
	NextSigner crypto.Signer
}

// Record is a block record in both of its forms.
type Record struct {
	wire.BlockRecord
	ParsedHeader *ledger.Header
	// After BuildRecord, the caller sets Encoded, which may lack the writes, and Digest.
	Encoded []byte
	Digest  ledger.Hash
	// Bundle holds the fields that BuildRecord separates for storing apart. It is nil in format 1.
	Bundle *wire.BlockRecord
}

// ParseRecord decodes a stored or verified record with the given digest.
func (b *Builder) ParseRecord(encoded []byte, digest ledger.Hash) (*Record, error) {
	record := &Record{Encoded: encoded, Digest: digest}
	err := record.UnmarshalVTUnsafe(encoded)
	if err == nil {
		record.ParsedHeader, err = b.Directory.ParseHeader(b.Collection, record.Header)
	}
	if err != nil || len(record.PreviousDigest) != len(digest) {
		return nil, fmt.Errorf("%w: block record of %d bytes", kv.ErrInconsistent, len(encoded))
	}
	return record, nil
}

func (b *Builder) parseStoredRecord(encoded []byte) (*Record, error) {
	digest, err := statedigest.Compute(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrInconsistent, err)
	}
	return b.ParseRecord(encoded, digest)
}

// BuildRecord returns the record, without the writes, of a completed run whose bundle, if it has one, is signed.
// sequence is the number of releases through the block.
func (b *Builder) BuildRecord(r *apply.Run, bundle *Bundle, parentDigest ledger.Hash, sequence uint64) *Record {
	header, stored := r.Block.Header, &bundle.stored
	record := &Record{ParsedHeader: header, BlockRecord: wire.BlockRecord{
		Header: header.Encoded, PreviousDigest: parentDigest[:], Events: r.Events, Sequence: sequence,
		BundleStatement: stored.BundleStatement, BundleBody: stored.BundleBody, Queries: stored.Queries,
	}}
	b.setEncapsulations(record, r.Block.Encapsulations)
	if header.GetRules().StoresBundlesSeparately {
		record.Bundle, record.SaltSeed = separateBundle(&record.BlockRecord), b.deriveSaltSeed(r.Block)
	}
	return record
}

// deriveSaltSeed hashes a secret of each submission that the shard executes. It cannot be computed again once their ciphertext is deleted.
func (b *Builder) deriveSaltSeed(block *plan.Block) []byte {
	hasher, isSecret := sha256.New(), block.Header.GetRules().HasSecretSaltSeeds
	hasher.Write(ledger.FrameMessage("record salts", block.Header.Hash[:]))
	isHashed := false
	for _, transactions := range [...][]plan.Transaction{block.Local.Transactions, block.Cross.Transactions} {
		for index := range transactions {
			t := &transactions[index]
			if isHashed = isHashed && t.Index > 0; !isHashed && !t.IsOutsideSlice && (isSecret || t.Index == 0) {
				isHashed = true
				hasher.Write(t.Opened.GetSaltSeed())
			}
		}
	}
	seed := ledger.Hash(hasher.Sum(nil))
	if isSecret {
		seed = b.Keys.ComputeSaltMAC(block.Header.KeyEpoch, seed)
	}
	return seed[:statedigest.SeedBytes]
}
