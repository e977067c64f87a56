package memorykv

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/google/btree"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

const treeDegree = 16

// Store is an in-memory kv.Store.
type Store struct {
	mutex      sync.Mutex
	tree       *btree.BTreeG[*kv.Entry]
	undoLogs   [][]undoStep // one per unsynced batch, oldest first
	closeError error        // kv.ErrClosed after Close
	writeError error
	syncError  error
	files      *files.MemoryDirectory
}

var _ kv.Store = (*Store)(nil)

// undoStep reverts one change: it reinserts entry if existed, else deletes it.
type undoStep struct {
	entry   *kv.Entry
	existed bool
}

// New returns an empty store.
func New() *Store {
	isLess := func(a, b *kv.Entry) bool { return kv.CompareEntries(*a, *b) < 0 }
	return &Store{tree: btree.NewG(treeDegree, isLess), files: files.NewMemoryDirectory()}
}

// GetFiles implements kv.Store.
func (s *Store) GetFiles() files.Directory { return s.files }

// GetFileMemoryBytes implements kv.Store.
func (*Store) GetFileMemoryBytes() int64 { return 0 }

// Get implements kv.Store.
func (s *Store) Get(key []byte, maxVersion uint64) (kv.Entry, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeError != nil {
		return kv.Entry{}, false, s.closeError
	}
	entry := s.findEntry(key, maxVersion)
	if entry == nil {
		return kv.Entry{}, false, nil
	}
	return kv.Entry{Key: key, Version: entry.Version, Value: bytes.Clone(entry.Value)}, true, nil
}

func (s *Store) findEntry(key []byte, maxVersion uint64) (result *kv.Entry) {
	s.tree.AscendGreaterOrEqual(&kv.Entry{Key: key, Version: maxVersion}, func(entry *kv.Entry) bool {
		if bytes.Equal(entry.Key, key) {
			result = entry
		}
		return false
	})
	return result
}

// Scan implements kv.Store.
func (s *Store) Scan(start, end []byte, visit func(kv.Entry) bool) error {
	s.mutex.Lock()
	snapshot, err := s.tree.Clone(), s.closeError
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	snapshot.AscendGreaterOrEqual(&kv.Entry{Key: start, Version: kv.LatestVersion}, func(entry *kv.Entry) bool {
		return (len(end) == 0 || bytes.Compare(entry.Key, end) < 0) && visit(*entry)
	})
	return nil
}

// Apply implements kv.Store. An empty batch does not count as unsynced.
func (s *Store) Apply(batch *kv.Batch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.closeError, s.writeError); err != nil || batch.Len() == 0 {
		return err
	}
	undoLog := make([]undoStep, 0, batch.Len())
	for operation := range batch.All() {
		undoLog = s.applyOperation(operation, undoLog)
	}
	s.undoLogs = append(s.undoLogs, undoLog)
	return nil
}

func (s *Store) applyOperation(operation kv.Operation, undoLog []undoStep) []undoStep {
	switch operation.Kind {
	case kv.OperationSet:
		entry := copyEntry(operation.Entry)
		previous, existed := s.tree.ReplaceOrInsert(entry)
		undoLog = append(undoLog, undoStep{cmp.Or(previous, entry), existed})
	case kv.OperationDelete:
		if previous, existed := s.tree.Delete(&kv.Entry{Key: operation.Key, Version: operation.Version}); existed {
			undoLog = append(undoLog, undoStep{previous, true})
		}
	case kv.OperationDeleteRange:
		firstStep := len(undoLog)
		start := &kv.Entry{Key: operation.Key, Version: kv.LatestVersion}
		end := &kv.Entry{Key: operation.Value, Version: kv.LatestVersion}
		s.tree.AscendRange(start, end, func(entry *kv.Entry) bool {
			undoLog = append(undoLog, undoStep{entry, true})
			return true
		})
		for _, step := range undoLog[firstStep:] {
			s.tree.Delete(step.entry)
		}
	}
	return undoLog
}

func copyEntry(entry kv.Entry) *kv.Entry {
	data, keyEnd := slices.Clip(slices.Concat(entry.Key, entry.Value)), len(entry.Key)
	return &kv.Entry{Key: data[:keyEnd:keyEnd], Version: entry.Version, Value: data[keyEnd:]}
}

// Sync implements kv.Store.
func (s *Store) Sync() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncLocked()
}

func (s *Store) syncLocked() error {
	if err := cmp.Or(s.closeError, s.syncError); err != nil {
		return err
	}
	s.undoLogs = nil
	return nil
}

// Excise implements kv.Store.
func (s *Store) Excise(start, end []byte) error {
	var batch kv.Batch
	batch.DeleteRange(start, end)
	return cmp.Or(s.Apply(&batch), s.Sync())
}

// StartRewrite implements kv.Store. The store keeps no deleted entry.
func (*Store) StartRewrite() func() (bool, error) { return func() (bool, error) { return true, nil } }

// Close implements kv.Store. Crash reopens a closed store.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.syncLocked()
	s.closeError = kv.ErrClosed
	return err
}
