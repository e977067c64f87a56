package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// The key bytes include those that pebblekv uses as terminators.
var (
	keyGenerator     = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 9, 0xff}), 0, 11)
	versionGenerator = rapid.SampledFrom([]uint64{0, 1, 2, 256, kv.LatestVersion - 9, kv.LatestVersion})
	valueGenerator   = rapid.Custom(func(t *rapid.T) []byte {
		return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.SampledFrom([]int{0, 1, 20, 5000}).Draw(t, "length"))
	})
)

// model is the naive reference: a sorted slice.
type model []kv.Entry

func (m model) applyOperation(operation kv.Operation) model {
	m = slices.DeleteFunc(slices.Clone(m), func(entry kv.Entry) bool {
		if operation.Kind == kv.OperationDeleteRange {
			return bytes.Compare(entry.Key, operation.Key) >= 0 && bytes.Compare(entry.Key, operation.Value) < 0
		}
		return kv.CompareEntries(entry, operation.Entry) == 0
	})
	if operation.Kind == kv.OperationSet {
		m = append(m, operation.Entry)
		slices.SortFunc(m, kv.CompareEntries)
	}
	return m
}

func (m model) getEntry(key []byte, maxVersion uint64) string {
	for _, entry := range m {
		if bytes.Equal(entry.Key, key) && entry.Version <= maxVersion {
			return formatEntry(entry)
		}
	}
	return ""
}

func (m model) scanRange(start, end []byte) (result []string) {
	for _, entry := range m {
		if bytes.Compare(entry.Key, start) >= 0 && (len(end) == 0 || bytes.Compare(entry.Key, end) < 0) {
			result = append(result, formatEntry(entry))
		}
	}
	return result
}

func formatEntry(entry kv.Entry) string {
	return fmt.Sprintf("%x@%d=%.4x*%d", entry.Key, entry.Version, entry.Value, len(entry.Value))
}

func scanStore(t rapid.TB, store kv.Store, start, end []byte) (result []string) {
	require.NoError(t, store.Scan(start, end, func(entry kv.Entry) bool {
		result = append(result, formatEntry(entry))
		return true
	}))
	return result
}

// storeMachine runs the same operations on both stores and on the model.
type storeMachine struct {
	options     pebblekv.Options
	fileSystem  *vfs.MemFS
	diskStore   *pebblekv.Store
	memoryStore *memorykv.Store
	keys        *rapid.Generator[[]byte]
	states      []model // the last synced state, then the state after each later batch
}

func (m *storeMachine) getStores() []kv.Store { return []kv.Store{m.diskStore, m.memoryStore} }
func (m *storeMachine) getState() model       { return m.states[len(m.states)-1] }

func (m *storeMachine) openDiskStore(t *rapid.T) {
	var err error
	m.options.FileSystem = m.fileSystem
	m.diskStore, err = pebblekv.Open("/node/store", m.options)
	require.NoError(t, err)
}

func (m *storeMachine) ApplyBatch(t *rapid.T) {
	var batch kv.Batch
	batch.Set(m.keys.Draw(t, "key"), versionGenerator.Draw(t, "version"), valueGenerator.Draw(t, "value"))
	for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 9), 0, 12).Draw(t, "kinds") {
		switch key, version := m.keys.Draw(t, "key"), versionGenerator.Draw(t, "version"); kind {
		case 5:
			batch.DeleteRange(key, m.keys.Draw(t, "end"))
		case 6, 7:
			batch.Delete(key, version)
		default:
			batch.Set(key, version, valueGenerator.Draw(t, "value"))
		}
	}
	state := m.getState()
	for operation := range batch.All() {
		state = state.applyOperation(operation)
	}
	m.states = append(m.states, state)
	for _, store := range m.getStores() {
		require.NoError(t, store.Apply(&batch))
	}
}

func (m *storeMachine) SyncStores(t *rapid.T) {
	for _, store := range m.getStores() {
		require.NoError(t, store.Sync())
	}
	m.states = []model{m.getState()}
}

func (m *storeMachine) ExciseRange(t *rapid.T) {
	start, end := m.keys.Draw(t, "start"), m.keys.Draw(t, "end")
	if bytes.Compare(start, end) >= 0 {
		t.Skip("the range is empty")
	}
	for _, store := range m.getStores() {
		require.NoError(t, store.Excise(start, end))
	}
	m.states = []model{m.getState().applyOperation(kv.Operation{Kind: kv.OperationDeleteRange, Entry: kv.Entry{Key: start, Value: end}})}
}

// CrashStores requires that Pebble recovers a prefix of the unsynced batches,
// and has memorykv keep the same prefix.
func (m *storeMachine) CrashStores(t *rapid.T) {
	m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, m.diskStore.Close())
	m.openDiskStore(t)
	recovered := scanStore(t, m.diskStore, nil, nil)
	keptCount := slices.IndexFunc(m.states, func(state model) bool { return slices.Equal(state.scanRange(nil, nil), recovered) })
	if keptCount < 0 {
		t.Fatalf("recovered state %v is not a prefix of the unsynced batches", recovered)
	}
	m.memoryStore.Crash(keptCount)
	m.states = []model{m.states[keptCount]}
}

func (m *storeMachine) CrashMemoryClone(t *rapid.T) {
	keptCount := rapid.IntRange(0, len(m.states)-1).Draw(t, "keptCount")
	clone := m.memoryStore.Clone()
	clone.Crash(keptCount)
	if actual, expected := scanStore(t, clone, nil, nil), m.states[keptCount].scanRange(nil, nil); !slices.Equal(actual, expected) {
		t.Fatalf("Crash(%d) left %v, expected %v", keptCount, actual, expected)
	}
}

func (m *storeMachine) Check(t *rapid.T) {
	if count := m.memoryStore.CountUnsyncedBatches(); count != len(m.states)-1 {
		t.Fatalf("CountUnsyncedBatches = %d, expected %d", count, len(m.states)-1)
	}
	keys, maxVersion := rapid.SliceOfN(m.keys, 2, 6).Draw(t, "keys"), versionGenerator.Draw(t, "maxVersion")
	for _, store := range m.getStores() {
		for _, bounds := range [][][]byte{{nil, nil}, keys} {
			if actual, expected := scanStore(t, store, bounds[0], bounds[1]), m.getState().scanRange(bounds[0], bounds[1]); !slices.Equal(actual, expected) {
				t.Fatalf("%T: Scan = %v, expected %v", store, actual, expected)
			}
		}
		for _, key := range keys {
			expected := m.getState().getEntry(key, maxVersion)
			entry, found, err := store.Get(key, maxVersion)
			if err != nil || found != (expected != "") || found && formatEntry(entry) != expected {
				t.Fatalf("%T: Get = %s, %v, %v; expected %q", store, formatEntry(entry), found, err, expected)
			}
			clear(entry.Value) // The caller owns the value.
		}
	}
}

func TestStoresMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &storeMachine{
			options:     rapid.SampledFrom([]pebblekv.Options{pebblekv.LogOptions(), pebblekv.RecordOptions()}).Draw(t, "options"),
			fileSystem:  vfs.NewCrashableMem(),
			memoryStore: memorykv.New(),
			keys:        rapid.SampledFrom(rapid.SliceOfN(keyGenerator, 2, 12).Draw(t, "keyPool")),
			states:      []model{nil},
		}
		machine.options.MemTableBytes = 64 << 10
		machine.openDiskStore(t)
		t.Repeat(rapid.StateMachineActions(machine))
		for _, store := range machine.getStores() {
			require.NoError(t, store.Close())
			_, _, getError := store.Get(nil, 0)
			for _, err := range []error{getError, store.Scan(nil, nil, nil), store.Apply(&kv.Batch{}), store.Sync(), store.Close()} {
				if !errors.Is(err, kv.ErrClosed) {
					t.Fatalf("%T: call after Close returned %v", store, err)
				}
			}
		}
	})
}

func TestGetPrefixEnd(t *testing.T) {
	for prefix, expected := range map[string]string{"": "", "\xff": "", "a": "b", "a\xff\xff": "b", "a\x00": "a\x01"} {
		if actual := kv.GetPrefixEnd([]byte(prefix)); string(actual) != expected {
			t.Errorf("GetPrefixEnd(%q) = %q, expected %q", prefix, actual, expected)
		}
	}
}
