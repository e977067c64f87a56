package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
)

const damagedStoreDirectory = "/store"

// TestOneDamagedByteNeverChangesAnswer flips single bytes throughout a table and
// a blob file. Each store must report corruption or return every entry unchanged.
func TestOneDamagedByteNeverChangesAnswer(t *testing.T) {
	require.SkipIfShort(t)
	const dataStrideBytes, metadataStrideBytes, metadataBytes, footerBytes = 499, 17, 1200, 64
	var keys, values [][]byte
	var batch kv.Batch
	for index := range 120 {
		keys = append(keys, fmt.Appendf(nil, "key%03d", index))
		values = append(values, bytes.Repeat([]byte{byte(index)}, 100+index/118*3000))
		batch.Set(keys[index], 1, values[index])
	}
	original, options := vfs.NewMem(), RecordOptions()
	options.blobValueBytes = 2 << 10
	options.FileSystem, options.Logger = original, slog.New(slog.DiscardHandler)
	store := openTestStore(t, damagedStoreDirectory, options)
	require.NoError(t, errors.Join(store.Apply(&batch), store.database.Flush(), store.Close()))
	names, err := original.List(damagedStoreDirectory)
	require.NoError(t, err)

	detectionCounts := map[string]int{}
	for _, name := range names {
		_, extension, _ := strings.Cut(name, ".")
		if extension != "sst" && extension != "blob" {
			continue
		}
		path := original.PathJoin(damagedStoreDirectory, name)
		file, err := original.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		for offset := range content {
			remainingBytes := len(content) - offset
			if offset%dataStrideBytes != 0 && remainingBytes > footerBytes && (offset%metadataStrideBytes != 0 || remainingBytes > metadataBytes) {
				continue
			}
			damaged := bytes.Clone(content)
			damaged[offset] ^= 0xff
			options.FileSystem = cloneWithFile(t, original, path, damaged)
			if err := checkEntries(options, keys, values); errors.Is(err, kv.ErrCorrupt) {
				detectionCounts[extension]++
			} else if err != nil {
				t.Errorf("byte %d of %d in %s: %v", offset, len(content), name, err)
			}
		}
	}
	if t.Logf("detections: %v", detectionCounts); len(detectionCounts) != 2 {
		t.Error("expected detections in a table and in a blob file")
	}
}

func cloneWithFile(t *testing.T, original vfs.FS, path string, content []byte) vfs.FS {
	clone := vfs.NewMem()
	_, err := vfs.Clone(original, clone, damagedStoreDirectory, damagedStoreDirectory)
	require.NoError(t, err)
	file, err := clone.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Close()))
	return clone
}

// checkEntries returns the first error of a read or of the store's background work.
func checkEntries(options Options, keys, values [][]byte) error {
	results := make(chan error, 2)
	options.OnFatal = func(err error) { results <- err }
	go func() {
		store, err := Open(damagedStoreDirectory, options)
		if err != nil {
			results <- err
			return
		}
		matchCount, scannedCount := 0, 0
		countMatch := func(index int, entry kv.Entry) {
			if index < len(keys) && bytes.Equal(entry.Key, keys[index]) && bytes.Equal(entry.Value, values[index]) {
				matchCount++
			}
		}
		for index := 0; index < len(keys) && err == nil; index++ {
			var entry kv.Entry
			entry, _, err = store.Get(keys[index], kv.LatestVersion)
			countMatch(index, entry)
		}
		if err == nil && matchCount == len(keys) {
			err = store.Scan(nil, nil, func(entry kv.Entry) bool {
				countMatch(scannedCount, entry)
				scannedCount++
				return true
			})
		}
		if err == nil && (matchCount != 2*len(keys) || scannedCount != len(keys)) {
			err = fmt.Errorf("%d of %d reads are correct, without an error", matchCount, 2*len(keys))
		}
		results <- errors.Join(err, store.Close())
	}()
	return <-results
}
