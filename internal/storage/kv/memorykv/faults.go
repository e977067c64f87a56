package memorykv

import (
	"math/rand/v2"
	"slices"
)

// batchesPerFile makes a partial loss more likely than the loss of all or none of a file's unsynced bytes.
const batchesPerFile = 4

// Crash simulates a power loss and a restart. It keeps the oldest
// keptUnsyncedBatches unsynced batches (all, if there are fewer) and reverts the
// others. Afterwards the store is open, synced and free of injected errors.
//
// A file with unsynced bytes counts as batchesPerFile batches. If there is one, and some but not
// all batches are to be kept, then keptUnsyncedBatches seeds an independent loss in each file and in the entries.
func (s *Store) Crash(keptUnsyncedBatches int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch unsyncedCount := s.countUnsyncedLocked(); {
	case keptUnsyncedBatches == 0:
		s.files.Crash(func(int) int { return 0 })
	case keptUnsyncedBatches >= unsyncedCount || unsyncedCount == len(s.undoLogs):
		s.files.Crash(func(unsyncedBytes int) int { return unsyncedBytes })
	default:
		random := rand.New(rand.NewPCG(uint64(keptUnsyncedBatches), uint64(unsyncedCount)))
		s.files.Crash(func(unsyncedBytes int) int { return random.IntN(unsyncedBytes + 1) })
		keptUnsyncedBatches = random.IntN(len(s.undoLogs) + 1)
	}
	lostBatches := s.undoLogs[min(keptUnsyncedBatches, len(s.undoLogs)):]
	for _, undoLog := range slices.Backward(lostBatches) {
		for _, step := range slices.Backward(undoLog) {
			if step.existed {
				s.tree.ReplaceOrInsert(step.entry)
			} else {
				s.tree.Delete(step.entry)
			}
		}
	}
	s.undoLogs, s.closeError, s.writeError, s.syncError = nil, nil, nil, nil
}

// CountUnsyncedBatches returns the number of batches that Crash can revert.
func (s *Store) CountUnsyncedBatches() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.countUnsyncedLocked()
}

func (s *Store) countUnsyncedLocked() int {
	return len(s.undoLogs) + batchesPerFile*s.files.CountUnsyncedFiles()
}

// Clone returns an independent, open store with the same entries and unsynced
// batches, and no injected errors. Its cost is independent of the entry count.
func (s *Store) Clone() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &Store{tree: s.tree.Clone(), undoLogs: slices.Clone(s.undoLogs), files: s.files.Clone()}
}

// SetWriteError makes Apply and writes to files return err and write nothing, until Crash
// or a call with nil.
func (s *Store) SetWriteError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeError = err
	s.files.SetWriteError(err)
}

// SetSyncError makes Sync, Close and syncs of files return err and make nothing durable,
// until Crash or a call with nil.
func (s *Store) SetSyncError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncError = err
	s.files.SetSyncError(err)
}
