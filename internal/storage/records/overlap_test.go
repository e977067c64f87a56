package records

import (
	"bytes"
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// uncachedDisk is a backend without a page cache. One wait completes every read that has been started.
type uncachedDisk struct {
	kv.Store
	files.Directory
	waitCount int
	// startedAt maps a file's name and an offset to the waitCount when its read was started.
	startedAt map[string]int
}

type uncachedFile struct {
	files.File
	disk *uncachedDisk
}

func (d *uncachedDisk) GetFiles() files.Directory { return d }

func (d *uncachedDisk) Open(name string) (files.File, error) {
	file, err := d.Directory.Open(name)
	return uncachedFile{file, d}, err
}

func (uncachedFile) TryReadAt([]byte, int64) bool { return false }

func (f uncachedFile) StartRead(offset, _ int64) {
	f.disk.startedAt[fmt.Sprint(f.GetName(), offset)] = f.disk.waitCount
}

func (f uncachedFile) ReadAt(buffer []byte, offset int64) error {
	if startedAt, isStarted := f.disk.startedAt[fmt.Sprint(f.GetName(), offset)]; !isStarted || startedAt == f.disk.waitCount {
		f.disk.waitCount++
	}
	return f.File.ReadAt(buffer, offset)
}

const uncachedKeyCount = 10_000

func buildUncachedData(key []byte) []byte { return bytes.Repeat(key, 25) }

// openUncachedStore returns a store whose keys were written in steps of stride.
func openUncachedStore(t *testing.T, stride uint64) (*Store, *uncachedDisk) {
	backend, limits := memorykv.New(), Limits{MemtableBytes: 128 << 10, TableCacheBytes: 1 << 20}
	store := NewStoreWithLimits(backend, limits)
	for position := uint64(1); position <= uncachedKeyCount; position++ {
		key := encodeNumber(position * stride % uncachedKeyCount)
		putWrites(t, store, testCollection, position, &wire.RecordWrite{Key: key, Position: position, Data: buildUncachedData(key)})
		finishMaintenance(t, store)
	}
	disk := &uncachedDisk{Store: backend, Directory: backend.GetFiles(), startedAt: map[string]int{}}
	store = NewStoreWithLimits(disk, limits)
	require.Value(store.getCollection(testCollection))
	disk.waitCount = 0
	return store, disk
}

func TestPointReadsOverlapTheirDiskReads(t *testing.T) {
	store, disk := openUncachedStore(t, 7919)
	var keys [][]byte
	for index := range uint64(10 * prefetchCount) {
		keys = append(keys, encodeNumber(index*31))
	}
	for index, value := range require.Value(store.GetRecords(testCollection, NamespaceUser, keys, kv.LatestVersion)) {
		if !bytes.Equal(value.Data, buildUncachedData(keys[index])) {
			t.Fatalf("key %d has the wrong data", index)
		}
	}
	// One after another, each key would wait for its data block and for its value.
	if disk.waitCount > len(keys)/4 {
		t.Errorf("%d keys waited for the disk %d times, expected at most %d", len(keys), disk.waitCount, len(keys)/4)
	}
}

func TestScansOverlapOrCombineTheirDiskReads(t *testing.T) {
	for _, stride := range []uint64{1, uncachedKeyCount - 1, 7919} {
		store, disk := openUncachedStore(t, stride)
		rowCount := 0
		require.NoError(t, store.ScanRecords(testCollection, NamespaceUser, nil, nil, kv.LatestVersion, func(key []byte, value Value) bool {
			rowCount++
			return bytes.Equal(value.Data, buildUncachedData(key))
		}))
		if rowCount != uncachedKeyCount || disk.waitCount > rowCount/4 {
			t.Errorf("stride %d: %d rows waited for the disk %d times", stride, rowCount, disk.waitCount)
		}
	}
}
