package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// A tool that writes back only changed content, in place and without times, changes an orderer's files exactly as the orderer does.
// The sync marker is a file that such a tool skips, since it is always empty. After each sync of the store, and before any vote that
// waits for it, the marker's modification time becomes the store's sequence number. A store that opens with a lower one has lost synced writes.
//
// The marker is never synced. A power loss can therefore make it too low, which hides a copy, but never too high.

const (
	syncMarkerName = "SYNC-MARKER"
	// markerModulus keeps the time, in seconds, within the range of every file system, and below that of any write to the marker.
	markerModulus = 1 << 30
)

// openCheckedStore opens the store in directory. It first records whether an orderer's store is a copy that was
// written back after a crash, since any use of the store destroys that evidence.
func openCheckedStore(directory string, options pebblekv.Options) (*pebblekv.Store, error) {
	if err := recordOverwrittenStore(directory); err != nil {
		return nil, err
	}
	store, err := pebblekv.Open(directory, options)
	if err != nil {
		return nil, err
	}
	if err := recordLostWrites(directory, store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// recordLostWrites makes directory count as a copy if store lacks a write that its crashed run has synced.
func recordLostWrites(directory string, store *pebblekv.Store) error {
	marker, err := os.Stat(filepath.Join(directory, syncMarkerName))
	if err != nil || marker.ModTime().Unix() >= markerModulus || !hasCrashed(directory) {
		return nil //nolint:nilerr // Without a marker, the other checks remain.
	}
	sequence, err := store.SyncAndGetSequence()
	if lostCount := (uint64(marker.ModTime().Unix()) - sequence) % markerModulus; err == nil && lostCount > 0 && lostCount < markerModulus/2 {
		return invalidateStoreIdentity(directory)
	}
	return err
}

// startSyncMarker makes each later sync of store update the marker in directory. No other goroutine may use store yet.
func startSyncMarker(directory string, store *pebblekv.Store) error {
	path := filepath.Join(directory, syncMarkerName)
	if durable.IsAbsent(path) {
		if err := errors.Join(os.WriteFile(path, nil, 0o600), durable.SyncPath(directory)); err != nil {
			return err
		}
	}
	var mutex sync.Mutex
	var markedSequence uint64
	store.ObserveSyncs(func(sequence uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		if sequence > markedSequence {
			markedSequence = sequence
			_ = os.Chtimes(path, time.Time{}, time.Unix(int64(sequence%markerModulus), 0)) // A failure only leaves the marker too low.
		}
	})
	return store.Sync()
}
