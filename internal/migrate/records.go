package migrate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// An executor of format 1 kept everything in its kv.Store. A key is one of these bytes, the
// collection's big-endian ID, and what the comment names.
const (
	format1Block        = 'b' // height
	format1ChunkBounds  = 'c' // chunk index
	format1Dependencies = 'd'
	format1GenesisRoot  = 'g'
	format1ChunkList    = 'l'
	format1Progress     = 'p'
	format1Record       = 'r' // namespace and key; the value is a tag byte and the data
	format1Release      = 's' // sequence number
)

// Options are the inputs of ConvertRecords.
type Options struct {
	Limits records.Limits
	Logger *slog.Logger
	// PreserveStore keeps a copy of the store, and returns its path. It is called before records are
	// deleted that could not be converted.
	PreserveStore func() (path string, err error)
	// InstallImport installs the collection's genesis in store from the files of its import. It is called instead of
	// failing with cause, an ErrUnsalvageableGenesis, which it must return if there are no such files.
	InstallImport func(store *records.Store, collection uint64, cause error) error
}

// ConvertRecords moves an executor's format-1 records out of backend, into the files of package records.
// It takes one read if there are none.
func ConvertRecords(ctx context.Context, backend kv.Store, options Options) error {
	collections, err := listCollections(backend)
	if err != nil {
		return err
	}
	c := &conversion{Options: options, backend: backend, store: records.NewStoreWithLimits(backend, options.Limits)}
	for index, id := range collections {
		options.Logger.Info("converting records to the current storage format", "collection_number", index+1, "collection_count", len(collections))
		c.collection = id
		if err := c.convertCollection(ctx); err != nil {
			return fmt.Errorf("convert the collection with ID %016x: %w", id, err)
		}
	}
	return nil
}

func listCollections(backend kv.Store) ([]uint64, error) {
	// A collection's first write was its chunk list.
	var collections []uint64
	err := backend.Scan([]byte{format1ChunkList}, []byte{format1ChunkList + 1}, func(entry kv.Entry) bool {
		if len(entry.Key) == 9 {
			collections = append(collections, binary.BigEndian.Uint64(entry.Key[1:]))
		}
		return true
	})
	return collections, err
}

// conversion is that of one collection.
type conversion struct {
	Options
	backend    kv.Store
	store      *records.Store
	collection uint64
}

func (c *conversion) buildKey(kind byte) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, c.collection)
}

// scanEntries visits the entries in [start, end), until visit fails or ctx is done.
func (c *conversion) scanEntries(ctx context.Context, start, end []byte, visit func(kv.Entry) error) error {
	var visitError error
	err := c.backend.Scan(start, end, func(entry kv.Entry) bool {
		if visitError = ctx.Err(); visitError == nil {
			visitError = visit(entry)
		}
		return visitError == nil
	})
	return errors.Join(err, visitError)
}

// convertCollection drops what an unfinished transfer had stored. The executor fetches that again.
func (c *conversion) convertCollection(ctx context.Context) error {
	root, hasGenesis, err := c.backend.Get(c.buildKey(format1GenesisRoot), 0)
	if err != nil {
		return err
	}
	if hasGenesis {
		if err := c.convertHistory(ctx, root.Value); err != nil {
			return err
		}
	}
	// Without the root a later start converts nothing, and with the chunk list it deletes the rest.
	for _, kind := range []byte{
		format1GenesisRoot, format1Block, format1ChunkBounds, format1Dependencies,
		format1Progress, format1Record, format1Release, format1ChunkList,
	} {
		if err := c.backend.Excise(c.buildKey(kind), kv.GetPrefixEnd(c.buildKey(kind))); err != nil {
			return err
		}
	}
	return nil
}

// convertHistory converts the genesis and the blocks. Format 1 installed imported records without verifying
// them, so every executor of a cluster may have the same bad ones, and none may discard its store for that.
func (c *conversion) convertHistory(ctx context.Context, root []byte) error {
	err := c.convertGenesis(ctx, root)
	if errors.Is(err, errWrongGenesis) {
		// The blocks were computed from the wrong records.
		return c.preserveAndReport("a collection's imported records are wrong; fetching the whole collection", err)
	}
	if errors.Is(err, kv.ErrCorrupt) {
		// No block has read the damaged records, since they fail their checksum.
		damage := err
		if err = c.salvageGenesis(ctx); errors.Is(err, ErrUnsalvageableGenesis) {
			err = c.InstallImport(c.store, c.collection, err)
		} else if err == nil {
			err = c.preserveAndReport("a collection's imported records are damaged; fetching them", damage)
		}
	}
	if err != nil {
		return err
	}
	reached := &wire.ExecutorProgress{Digest: bytes.Clone(root)}
	err = c.convertBlocks(ctx, reached)
	if _, isConvertedFile := records.FindDamagedFile(err); isConvertedFile || !errors.Is(err, kv.ErrCorrupt) {
		return err
	}
	if err := c.preserveAndReport("a collection's block records are damaged; fetching them", err); err != nil {
		return err
	}
	return c.salvageBlocks(ctx, reached.Height)
}

func (c *conversion) preserveAndReport(problem string, cause error) error {
	path, err := c.PreserveStore()
	if err != nil {
		return fmt.Errorf("keep a copy of the store: %s", err.Error())
	}
	c.Logger.Error(problem+" from the cluster's other executors. If all of them report this, see docs/upgrade-v0.1.0.md",
		"collection_id", fmt.Sprintf("%016x", c.collection), "cause", cause, "old_store", path)
	return nil
}

// convertGenesis writes the versions at position 0 to tables, and verifies them against root.
func (c *conversion) convertGenesis(ctx context.Context, root []byte) error {
	if _, isConverted, err := c.store.GetGenesisRoot(c.collection); err != nil || isConverted {
		return err
	}
	list, _, err := c.backend.Get(c.buildKey(format1ChunkList), 0)
	if err != nil {
		return err
	}
	if len(root) != sha256.Size {
		return fmt.Errorf("%w: the genesis root has %d bytes", kv.ErrCorrupt, len(root))
	}
	receiver, err := c.store.NewGenesisReceiver(c.collection, records.GenesisRoot(root), list.Value)
	if err == nil {
		prefix := c.buildKey(format1Record)
		err = receiver.AddSortedRecords(func(add func(records.GenesisRecord) error) error {
			return c.scanGenesis(ctx, prefix, kv.GetPrefixEnd(prefix), add)
		})
	}
	if err == nil {
		err = receiver.Finish()
	}
	if errors.Is(err, records.ErrInvalidChunk) || errors.Is(err, records.ErrNoGenesis) {
		return errWrongGenesis
	}
	return err
}

var errWrongGenesis = errors.New("the records at position 0 are not the agreed ones")

func (c *conversion) scanGenesis(ctx context.Context, start, end []byte, add func(records.GenesisRecord) error) error {
	return c.scanEntries(ctx, start, end, func(entry kv.Entry) error { return addGenesisEntry(entry, add) })
}

// addGenesisEntry passes a record version at position 0 to add, and skips any other.
func addGenesisEntry(entry kv.Entry, add func(records.GenesisRecord) error) error {
	const prefixBytes = 9
	switch key := entry.Key[prefixBytes:]; {
	case entry.Version != 0:
		return nil
	case len(key) == 0 || len(entry.Value) == 0:
		return records.ErrInvalidChunk
	default:
		return add(records.GenesisRecord{Namespace: records.Namespace(key[0]), Key: key[1:], Value: entry.Value[1:]})
	}
}

// convertBlocks appends the block records through the stored progress to the value log. They hold every
// later version, and their hash chain shows that they are complete. It advances reached from the genesis.
func (c *conversion) convertBlocks(ctx context.Context, reached *wire.ExecutorProgress) error {
	stored, found, err := c.backend.Get(c.buildKey(format1Progress), 0)
	if err != nil || !found {
		return err
	}
	converted, _, err := c.store.GetProgress(c.collection)
	if err != nil {
		return err
	}
	target := &wire.ExecutorProgress{}
	if target.UnmarshalVT(stored.Value) != nil || reached.UnmarshalVT(converted) != nil {
		return fmt.Errorf("%w: progress record", kv.ErrCorrupt)
	}
	start := binary.BigEndian.AppendUint64(c.buildKey(format1Block), reached.Height+1)
	end := binary.BigEndian.AppendUint64(c.buildKey(format1Block), target.Height+1)
	if err := c.scanEntries(ctx, start, end, func(entry kv.Entry) error { return c.convertBlock(entry.Value, reached, target) }); err != nil {
		return err
	}
	if reached.Height != target.Height || !bytes.Equal(reached.Digest, target.Digest) {
		return fmt.Errorf("%w: the block records do not end with the digest of block %d", kv.ErrCorrupt, target.Height)
	}
	return c.store.Sync(c.collection)
}

// convertBlock appends the record after reached, and advances reached. Until the target, a progress
// record has only the fields that the conversion needs.
func (c *conversion) convertBlock(encoded []byte, reached, target *wire.ExecutorProgress) error {
	var record wire.BlockRecord
	var header wire.Header
	isValid := record.UnmarshalVTUnsafe(encoded) == nil && ledger.DecodeHeaderFields(&header, record.Header) == nil
	if !isValid || !bytes.Equal(record.PreviousDigest, reached.Digest) || record.Sequence-reached.Sequence > 2 {
		return fmt.Errorf("%w: the record of block %d does not follow its parent", kv.ErrCorrupt, reached.Height+1)
	}
	digest, firstSequence, progress := sha256.Sum256(encoded), reached.Sequence+1, reached
	reached.Height, reached.Sequence, reached.Digest = header.Height, record.Sequence, digest[:]
	if bytes.Equal(reached.Digest, target.Digest) {
		progress = target
	}
	err := c.store.Update(c.collection, func(batch *records.Batch) {
		batch.PutWrites(header.Height, record.Writes)
		if len(record.Writes) > 0 && len(header.DependencyPositions) > 0 {
			batch.PutDependencyPositions(header.FirstPosition, header.DependencyPositions)
		}
		batch.PutBlock(header.Height, encoded)
		for sequence := firstSequence; sequence <= record.Sequence; sequence++ {
			batch.PutReleaseHeight(sequence, header.Height)
		}
		batch.PutProgress(wire.Encode(progress))
	})
	for err == nil && c.store.NeedsMaintenance() {
		err = c.store.Maintain()
	}
	return err
}
