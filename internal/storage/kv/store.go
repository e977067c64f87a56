package kv

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"pinegate.example/cordon/internal/storage/files"
)

// LatestVersion is the maxVersion that selects the newest version of a key.
const LatestVersion uint64 = math.MaxUint64

var (
	// ErrCorrupt marks disk damage: a failed checksum, or a short or missing file. A node discards the damaged data,
	// so only the packages that verify files may return it.
	ErrCorrupt = files.ErrCorrupt
	// ErrInconsistent marks a record that is absent or invalid although the files are intact. The other nodes of the
	// cluster may have the same records, so a node keeps its store.
	ErrInconsistent = errors.New("the stored records are inconsistent")
	// ErrSuperseded marks an intact store for whose content the node has verified a replacement. The node moves it aside.
	ErrSuperseded = errors.New("the store is superseded")
	// ErrForeignStore marks an intact store that another node, cluster or ledger wrote.
	ErrForeignStore = errors.New("the store belongs to another node, cluster or ledger")
	// ErrClosed is returned by every method of a closed store.
	ErrClosed = errors.New("store is closed")
	// ErrUnsorted is returned for a table whose entries do not strictly ascend.
	ErrUnsorted = errors.New("entries are not in strictly ascending order")
)

// Entry is one version of one key.
type Entry struct {
	Key     []byte
	Version uint64
	Value   []byte
}

// CompareEntries orders entries by ascending key, then by descending version.
func CompareEntries(a, b Entry) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(b.Version, a.Version)
}

// Store is an ordered, versioned key-value store, safe for concurrent use.
//
// An entry passed to a visit function is read-only and valid only during that
// call. A visit function may call any method of the store except Close.
type Store interface {
	// Get returns the newest version of key that is at most maxVersion. The
	// caller owns entry.Value; entry.Key is the key argument.
	Get(key []byte, maxVersion uint64) (entry Entry, found bool, err error)

	// Scan visits every version of the keys in [start, end), in the order of
	// CompareEntries, until visit returns false. An empty end means no upper bound.
	Scan(start, end []byte, visit func(Entry) bool) error

	// Apply writes batch atomically. The writes are visible at once and durable
	// after the next Sync. Apply neither modifies nor retains batch.
	Apply(batch *Batch) error

	// Sync makes every earlier Apply durable. Concurrent calls share an fsync.
	Sync() error

	// Excise durably deletes the entries in [start, end), where start < end, and makes every earlier
	// Apply durable. It frees their disk space at once, and reads only those at the ends of the range.
	Excise(start, end []byte) error

	// StartRewrite begins to write all entries to new files, in the background. Once isFinished, which does not block, returns
	// true without an error, no file holds an entry whose deletion preceded the call.
	StartRewrite() (isFinished func() (bool, error))

	// GetFiles returns the files that share the store's disk, backups and quarantine. Sync does not cover them.
	GetFiles() files.Directory

	// GetFileMemoryBytes returns how much memory the owner may use to index and cache those files, or 0 for no bound.
	GetFileMemoryBytes() int64

	// Close waits for running calls, syncs, and releases the store.
	Close() error
}

// GetPrefixEnd returns the exclusive upper bound of the keys that start with
// prefix. It returns nil if prefix is empty or consists of 0xff bytes.
func GetPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			end := bytes.Clone(prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}
