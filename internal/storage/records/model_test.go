package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

const (
	testCollection    = 7
	positionsPerBlock = 12
)

// tinyLimits makes a few blocks fill a memtable, a table, a segment and every cache.
var tinyLimits = Limits{MemtableBytes: 2 << 10, TableCacheBytes: 16 << 10, VersionCacheBytes: 1}

// drawKey returns a hot key, a key that is a prefix of others, or a long random one.
func drawKey(random *rand.Rand) []byte {
	switch random.IntN(3) {
	case 0:
		return []byte([]string{"", "a", "a\x00", "\xff"}[random.IntN(4)])
	case 1:
		return fmt.Append(nil, "key/", random.IntN(150))
	}
	return fmt.Appendf(nil, "%017d%x", random.IntN(3), rand.NewPCG(random.Uint64N(300), 0).Uint64())
}

func drawData(random *rand.Rand) []byte {
	data := make([]byte, []int{0, 4, maxInlineBytes, maxInlineBytes + 1, 200, 200, 3000}[random.IntN(7)])
	for index := range min(len(data), 32) {
		data[index] = byte(random.Int())
	}
	return data
}

// generateBlock returns a record that depends only on height.
func generateBlock(height uint64) *wire.BlockRecord {
	random := rand.New(rand.NewPCG(height, 1))
	record := &wire.BlockRecord{Header: drawData(random), PreviousDigest: []byte("digest"), Sequence: height, Events: drawData(random)}
	for offset := range random.Uint64N(positionsPerBlock + 1) {
		write := &wire.RecordWrite{Namespace: random.Uint32N(2), Key: drawKey(random), Position: height*positionsPerBlock + offset}
		if write.Deleted = random.IntN(6) == 0; !write.Deleted {
			write.Data = drawData(random)
		}
		record.Writes = append(record.Writes, write)
	}
	return record
}

func generateGenesis() (records []GenesisRecord) {
	random := rand.New(rand.NewPCG(0, 1))
	for index := range 50 {
		records = append(records, GenesisRecord{Key: fmt.Append(nil, "key/", 2*index), Value: drawData(random)})
	}
	return records
}

// modelBatch is one Update. The bundle of a block is a copy of its events.
type modelBatch struct {
	height    uint64
	hasBundle bool
}

// writeBatch stores batchCount as the progress record.
func (b modelBatch) writeBatch(store *Store, batchCount int) error {
	record := generateBlock(b.height)
	return store.Update(testCollection, func(batch *Batch) {
		batch.PutWrites(b.height, record.Writes)
		batch.PutDependencyPositions(b.height*positionsPerBlock, []uint64{b.height, 1 << 40})
		batch.PutBlock(b.height, wire.Encode(record))
		batch.PutReleaseHeight(10*b.height, b.height)
		if batch.PutProgress(encodeNumber(uint64(batchCount))); b.hasBundle {
			batch.PutBundle(b.height, &wire.BlockRecord{BundleBody: record.Events})
		}
	})
}

func countStoredBatches(t *testing.T, store *Store) int {
	t.Helper()
	progress, found, err := store.GetProgress(testCollection)
	if require.NoError(t, err); !found {
		return 0
	}
	return int(binary.BigEndian.Uint64(progress))
}

// model is the naive reference: every version, in the order of an iterator.
type model []*wire.RecordWrite

func compareWrites(a, b *wire.RecordWrite) int {
	return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), bytes.Compare(a.Key, b.Key), cmp.Compare(b.Position, a.Position))
}

func buildModel(batches []modelBatch) (m model) {
	for _, record := range generateGenesis() {
		m = append(m, &wire.RecordWrite{Key: record.Key, Data: record.Value})
	}
	for _, batch := range batches {
		m = append(m, generateBlock(batch.height).Writes...)
	}
	slices.SortFunc(m, compareWrites)
	return slices.CompactFunc(m, func(a, b *wire.RecordWrite) bool { return compareWrites(a, b) == 0 })
}

// listFrom returns the versions of the target's namespace from the target on, with keys below end.
func (m model) listFrom(target *wire.RecordWrite, end []byte) model {
	index, _ := slices.BinarySearchFunc(m, target, compareWrites)
	limit := index
	for limit < len(m) && m[limit].Namespace == target.Namespace && (len(end) == 0 || bytes.Compare(m[limit].Key, end) < 0) {
		limit++
	}
	return m[index:limit]
}

func isSameVersion(actual Value, expected *wire.RecordWrite) bool {
	return actual.Exists != expected.Deleted && actual.Position == expected.Position && bytes.Equal(actual.Data, expected.Data)
}

func (m model) checkGet(store *Store, target *wire.RecordWrite) error {
	expected := &wire.RecordWrite{Deleted: true}
	if versions := m.listFrom(target, append(bytes.Clone(target.Key), 0)); len(versions) > 0 {
		expected = versions[0]
	}
	values, err := store.GetRecords(testCollection, Namespace(target.Namespace), [][]byte{target.Key, []byte("a"), target.Key}, target.Position)
	if err == nil && (!isSameVersion(values[0], expected) || !isSameVersion(values[2], expected)) {
		return fmt.Errorf("%q at position %d has version %d, expected %d", target.Key, target.Position, values[0].Position, expected.Position)
	}
	return err
}

// checkMoves seeks the target, and then makes up to moveCount moves.
func (m model) checkMoves(store *Store, random *rand.Rand, target *wire.RecordWrite, end []byte, moveCount int) (mismatch error) {
	expected := m.listFrom(target, end)
	err := store.IterateVersions(testCollection, Namespace(target.Namespace), target.Key, end, func(v *VersionIterator) {
		isValid := v.Seek(target.Key, target.Position)
		for ; isValid && len(expected) > 0 && moveCount > 0; moveCount-- {
			key, position := v.GetKey()
			if data, exists := v.GetValue(); !bytes.Equal(key, expected[0].Key) || !isSameVersion(Value{data, exists, position}, expected[0]) {
				mismatch = fmt.Errorf("the iterator is at %q@%d, expected %q@%d", key, position, expected[0].Key, expected[0].Position)
				return
			}
			if random == nil || random.IntN(4) > 0 {
				expected, isValid = expected[1:], v.Next()
				continue
			}
			for len(expected) > 0 && bytes.Equal(expected[0].Key, key) {
				expected = expected[1:]
			}
			isValid = v.NextKey()
		}
		if isValid != (len(expected) > 0) {
			mismatch = fmt.Errorf("a move returned %v with %d versions left", isValid, len(expected))
		}
	})
	return cmp.Or(err, mismatch)
}

// checkBatch allows the bundles before firstBundleHeight to be gone.
func (b modelBatch) checkBatch(store *Store, firstBundleHeight uint64) error {
	expected := generateBlock(b.height)
	record, _, blockError := store.GetBlock(testCollection, b.height)
	height, _, releaseError := store.GetReleaseHeight(testCollection, 10*b.height)
	stamp, vectorError := store.GetDependencyVector(testCollection, b.height*positionsPerBlock+1)
	vector := stamp.GetDependencyPositions()
	bundle, hasBundle, bundleError := store.GetBundle(testCollection, b.height)
	switch err := cmp.Or(blockError, releaseError, vectorError, bundleError); {
	case err != nil:
		return err
	case !bytes.Equal(record, wire.Encode(expected)) || height != b.height || !slices.Equal(vector, []uint64{b.height, 1 << 40}):
		return fmt.Errorf("block %d has %d bytes, the release height %d and the vector %v", b.height, len(record), height, vector)
	case hasBundle && !bytes.Equal(bundle, wire.Encode(&wire.BlockRecord{BundleBody: expected.Events})), !hasBundle && b.hasBundle && b.height >= firstBundleHeight:
		return fmt.Errorf("the bundle of block %d is wrong or missing", b.height)
	}
	return nil
}

// checkStore compares all versions, and sampleCount reads of each other kind, with the model of batches.
func checkStore(store *Store, batches []modelBatch, firstBundleHeight uint64, random *rand.Rand, sampleCount int) (err error) {
	m := buildModel(batches)
	for namespace := range uint32(2) {
		err = cmp.Or(err, m.checkMoves(store, nil, &wire.RecordWrite{Namespace: namespace, Position: kv.LatestVersion}, nil, len(m)))
	}
	for range sampleCount {
		target := &wire.RecordWrite{Namespace: random.Uint32N(2), Key: drawKey(random), Position: kv.LatestVersion}
		if len(batches) > 0 {
			batch := batches[random.IntN(len(batches))]
			if err = cmp.Or(err, batch.checkBatch(store, firstBundleHeight)); random.IntN(2) == 0 {
				target.Position = batch.height*positionsPerBlock + random.Uint64N(positionsPerBlock)
			}
		}
		end := [][]byte{nil, append(bytes.Clone(target.Key), 0), drawKey(random)}[random.IntN(3)]
		err = cmp.Or(err, m.checkGet(store, target), m.checkMoves(store, random, target, end, 8))
	}
	return err
}
