package records

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// generateRecords returns count shuffled records of 1 KB on average.
func generateRecords(count int) []GenesisRecord {
	var records []GenesisRecord
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		records = append(records, GenesisRecord{Namespace(index % 2), fmt.Appendf(nil, "confidential/{%d}", index/2), bytes.Repeat([]byte{byte(index)}, index%2000), 0})
	}
	return records
}

func buildArtifact(t testing.TB, records []GenesisRecord, runBytes int) (*GenesisArtifact, error) {
	builder, err := NewGenesisBuilder(t.TempDir(), testCollection)
	require.NoError(t, err)
	builder.runBytes = runBytes
	for _, record := range records {
		require.NoError(t, builder.AddRecord(record.Namespace, record.Key, record.Value))
	}
	return builder.Finish()
}

func requireGenesis(t *testing.T, store *Store, expectedRoot GenesisRoot, records []GenesisRecord) {
	t.Helper()
	if root, complete, err := store.GetGenesisRoot(testCollection); err != nil || !complete || root != expectedRoot {
		t.Fatalf("GetGenesisRoot = %x, %v, %v; expected %x", root, complete, err, expectedRoot)
	}
	require.NoError(t, store.VerifyGenesis(testCollection))
	for _, record := range records {
		value, err := store.GetRecord(testCollection, record.Namespace, record.Key, 0)
		if err != nil || !value.Exists || !bytes.Equal(value.Data, record.Value) {
			t.Fatalf("record %q: exists %v, %d bytes, error %v", record.Key, value.Exists, len(value.Data), err)
		}
	}
}

func transferGenesis(t testing.TB, source, target *Store) {
	root, _, err := source.GetGenesisRoot(testCollection)
	require.NoError(t, err)
	list, err := source.GetChunkList(testCollection)
	require.NoError(t, err)
	receiver, err := target.NewGenesisReceiver(testCollection, root, list)
	require.NoError(t, err)
	var workers errgroup.Group
	workers.SetLimit(4)
	for _, index := range receiver.ListMissingChunks() {
		workers.Go(func() error {
			chunk, err := source.ReadChunk(testCollection, index)
			if err != nil {
				return err
			}
			return receiver.AddChunk(index, chunk)
		})
	}
	require.NoError(t, workers.Wait())
	require.NoError(t, receiver.Finish())
}

func TestGenesisRootMatchesSpecification(t *testing.T) {
	chunkHash := sha256.Sum256([]byte("\x02\x01\x00b1" + "\x02\x00\x01a"))
	root, err := ComputeGenesisRoot([]GenesisRecord{{NamespaceSystem, []byte("a"), nil, 0}, {NamespaceUser, []byte("b"), []byte("1"), 0}})
	if expected := sha256.Sum256(append([]byte{0}, chunkHash[:]...)); err != nil || root != expected {
		t.Errorf("root = %x, %v; expected %x", root, err, expected)
	}
	if root, err := ComputeGenesisRoot(nil); err != nil || root != sha256.Sum256(nil) {
		t.Errorf("empty root = %x, %v", root, err)
	}
}

func TestEveryInstallationPathYieldsSameGenesis(t *testing.T) {
	require.SkipIfShort(t)
	largest := GenesisRecord{Namespace: 0xff, Key: make([]byte, MaxGenesisKeyBytes), Value: make([]byte, MaxGenesisValueBytes)}
	for _, records := range [][]GenesisRecord{nil, {{}}, append(generateRecords(40_000), largest)} {
		artifact, err := buildArtifact(t, records, 3<<20)
		require.NoError(t, err)
		source, sibling, memoryStore, target := openDiskStore(t), openDiskStore(t), NewStore(memorykv.New()), openDiskStore(t)
		for _, store := range []*Store{source, sibling, source} {
			require.NoError(t, store.InstallGenesisArtifact(artifact))
		}
		require.NoError(t, os.RemoveAll(artifact.directory))
		_, err = memoryStore.InstallGenesisRecords(testCollection, records)
		require.NoError(t, err)

		// Later versions and keys must not show in the transferred chunks.
		for position := uint64(1); position < 200; position++ {
			putWrites(t, source, testCollection, position,
				&wire.RecordWrite{Key: []byte("confidential/{5}"), Position: position, Deleted: true},
				&wire.RecordWrite{Key: fmt.Appendf(nil, "confidential/{%d}x", position), Position: position})
		}
		transferGenesis(t, source, target)
		for _, store := range []*Store{source, sibling, memoryStore, target} {
			requireGenesis(t, store, artifact.Root, records)
			_, err := store.InstallGenesisRecords(testCollection, generateRecords(2))
			require.ErrorIs(t, err, ErrGenesisMismatch)
		}
	}
}

func TestBuilderRejectsBadRecords(t *testing.T) {
	records := generateRecords(500)
	for _, runBytes := range []int{32 << 10, defaultRunBytes} {
		_, err := buildArtifact(t, append(records, GenesisRecord{records[0].Namespace, records[0].Key, nil, 0}), runBytes)
		require.ErrorIs(t, err, ErrDuplicateKey)
		if strings.Contains(err.Error(), "confidential") {
			t.Errorf("error contains the key: %v", err)
		}
	}
	_, err := ComputeGenesisRoot([]GenesisRecord{{Value: make([]byte, MaxGenesisValueBytes+1)}})
	require.ErrorIs(t, err, ErrGenesisTooLarge)
}

func TestReceiverRejectsBadInputAndResumesAfterCrash(t *testing.T) {
	records := generateRecords(40_000)
	list, chunks, err := buildChunks(records)
	require.NoError(t, err)
	root, _ := list.ComputeRoot()
	backend := memorykv.New()
	store := NewStore(backend)
	for _, badList := range []ChunkList{list[1:], list[sha256.Size:], nil} {
		_, err := store.NewGenesisReceiver(testCollection, root, badList)
		require.ErrorIs(t, err, ErrInvalidChunk)
	}
	receiver, err := store.NewGenesisReceiver(testCollection, root, list)
	require.NoError(t, err)
	for _, index := range []int{1, -1, len(chunks)} {
		require.ErrorIs(t, receiver.AddChunk(index, chunks[0]), ErrInvalidChunk)
	}
	for index := range 2 * (chunksPerTable + 3) {
		require.NoError(t, receiver.AddChunk(index/2, chunks[index/2]))
	}
	require.ErrorIs(t, receiver.Finish(), ErrNoGenesis)
	backend.Crash(backend.CountUnsyncedBatches())
	_, err = store.ReadChunk(testCollection, 0)
	require.ErrorIs(t, err, ErrNoGenesis)

	// Another genesis replaces the incomplete one without a trace.
	otherStore := NewStore(backend.Clone())
	otherRoot, err := otherStore.InstallGenesisRecords(testCollection, records[:3])
	require.NoError(t, err)
	requireGenesis(t, otherStore, otherRoot, records[:3])

	receiver, err = store.NewGenesisReceiver(testCollection, root, list)
	require.NoError(t, err)
	missing := receiver.ListMissingChunks()
	if len(missing) != len(chunks)-chunksPerTable {
		t.Fatalf("missing chunks = %v, expected all from %d", missing, chunksPerTable)
	}
	for _, index := range slices.Backward(missing) {
		require.NoError(t, receiver.AddChunk(index, chunks[index]))
	}
	require.NoError(t, receiver.Finish())
	backend.Crash(0)
	requireGenesis(t, store, root, records)
	_, err = store.ReadChunk(testCollection, len(chunks))
	require.ErrorIs(t, err, ErrChunkIndex)
}

func TestAlteredGenesisIsReportedAsCorrupt(t *testing.T) {
	store, records := NewStore(memorykv.New()), generateRecords(10)
	_, err := store.InstallGenesisRecords(testCollection, records)
	require.NoError(t, err)
	records[0].Value = []byte("altered")
	_, chunks, err := buildChunks(records)
	require.NoError(t, errors.Join(err, writeGenesisTable(store.backend.GetFiles(), formatGenesisTableName(testCollection, 0), chunks)))
	store = NewStore(store.backend)
	_, err = store.ReadChunk(testCollection, 0)
	require.ErrorIs(t, err, kv.ErrCorrupt)
	require.ErrorIs(t, store.VerifyGenesis(testCollection), kv.ErrCorrupt)
}

// FuzzReceiveChunks gives the receiver arbitrary chunks under a matching root.
// Whatever it accepts must read back unchanged.
func FuzzReceiveChunks(f *testing.F) {
	first, second := appendRecord(nil, GenesisRecord{Key: []byte("a"), Value: []byte("1")}), appendRecord(nil, GenesisRecord{Namespace: 1})
	f.Add(first, second)
	f.Add(second, first)
	f.Add(first, first)
	f.Add([]byte("\x81\x00\x00\x00"), second)
	f.Add(first[:3], []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		list := appendChunkHash(appendChunkHash(nil, first), second)
		root, _ := list.ComputeRoot()
		store := NewStore(memorykv.New())
		receiver, err := store.NewGenesisReceiver(testCollection, root, list)
		require.NoError(t, err)
		if err := errors.Join(receiver.AddChunk(0, first), receiver.AddChunk(1, second)); err != nil {
			require.ErrorIs(t, err, ErrInvalidChunk)
			return
		}
		require.NoError(t, receiver.Finish())
		for index, expected := range [][]byte{first, second} {
			if chunk, err := store.ReadChunk(testCollection, index); err != nil || !bytes.Equal(chunk, expected) {
				t.Fatalf("ReadChunk(%d) = %x, %v; expected %x", index, chunk, err, expected)
			}
		}
	})
}

func FuzzDecodeStoredData(f *testing.F) {
	f.Add([]byte(`{"Format":"cordon-genesis-1","Bounds":[{}]}`))
	f.Add(chunkBounds{[]byte("a"), []byte("b")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if artifact, err := decodeManifest(data); err == nil && len(artifact.manifest.Bounds) != artifact.manifest.ChunkList.GetChunkCount() {
			t.Fatal("accepted a manifest whose bounds and chunk list differ in length")
		}
		if bounds, err := decodeChunkBounds(data); err == nil && !bytes.Equal(bounds.encode(), data) {
			t.Fatal("chunk bounds do not round-trip")
		}
		if pointer, err := decodeLogPointer(data); err == nil && (pointer.offset < 0 || pointer.offset+pointer.length < 0) {
			t.Fatal("decoded pointer overflows")
		}
		_ = newMemtable(0, nil).addFrame(0, data)
	})
}

func TestSortedGenesisRefusesDescendingKeys(t *testing.T) {
	_, err := BuildSortedGenesis(t.TempDir(), 1, func(add func(Namespace, []byte, []byte) error) error {
		return errors.Join(add(NamespaceUser, []byte("b"), nil), add(NamespaceUser, []byte("a"), nil))
	})
	if err == nil || !strings.Contains(err.Error(), "record 2 is not in ascending key order") {
		t.Errorf("error = %v, expected one about the order of record 2", err)
	}
}
