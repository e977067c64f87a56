package records

import (
	"bytes"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/wire"
)

// A base is an installed snapshot that includes the genesis, and whose history gap is permanent.
// This file installs one that the store has computed itself. prune.go then deletes what it replaces.

// getBase returns the installed base, or nil.
func (v *view) getBase() *wire.Snapshot { return findBase(v.history) }

func findBase(history *wire.HistoryState) *wire.Snapshot {
	if installed := history.GetGap().GetSnapshot(); installed.GetBase() != nil {
		return installed
	}
	return nil
}

// GetBase returns the read-only description of an open collection's installed base, or nil. It does not block.
func (s *Store) GetBase(collection uint64) *wire.Snapshot {
	if c := s.findCollection(collection); c != nil {
		return c.view.Load().getBase()
	}
	return nil
}

// ReadBase is GetBase for a collection that need not be open. It may run beside the Store that has it open.
func (s *Store) ReadBase(collection uint64) (*wire.Snapshot, error) {
	history, err := s.loadHistoryState(collection)
	return findBase(history), err
}

// ReadHistoryState returns the stored state of a collection, under the same conditions as ReadBase.
func (s *Store) ReadHistoryState(collection uint64) (*wire.HistoryState, error) {
	return s.loadHistoryState(collection)
}

// GetReleasedHeight returns the last height that an open collection's ReleaseBase has stored. It does not block.
func (s *Store) GetReleasedHeight(collection uint64) uint64 {
	return s.findCollection(collection).view.Load().history.GetReleasedHeight()
}

// ReleaseBase records that no reader needs what precedes the base at height, and deletes those blocks' bundles.
// readerHeights replaces HistoryState.ReaderHeights.
func (s *Store) ReleaseBase(collection, height uint64, readerHeights []*wire.ReaderHeight) error {
	if err := s.DropBundlesBefore(collection, height+1); err != nil {
		return err
	}
	return s.findCollection(collection).updateHistory(func(history *wire.HistoryState) {
		history.ReleasedHeight, history.ReaderHeights = height, readerHeights
	})
}

// MarkBasePassed returns the time of the first call for the base at height, which is durable. It replaces a time after now.
func (s *Store) MarkBasePassed(collection, height uint64, now time.Time) (passedAt time.Time, err error) {
	c := s.findCollection(collection)
	if history := c.view.Load().history; history.GetPassedHeight() == height && history.PassedAtNs <= now.UnixNano() {
		return time.Unix(0, history.PassedAtNs), nil
	}
	return now, c.updateHistory(func(history *wire.HistoryState) { history.PassedHeight, history.PassedAtNs = height, now.UnixNano() })
}

// updateHistory durably applies change, which must keep the gap, to a copy of the history state.
func (c *collection) updateHistory(change func(*wire.HistoryState)) error {
	c.historyMutex.Lock()
	defer c.historyMutex.Unlock()
	current := c.view.Load()
	history := proto.CloneOf(current.history)
	change(history)
	return c.storeHistory(history, current.snapshotTables)
}

// BaseInstaller writes a computed base to tables, as if it came from a peer. It counts as the collection's SnapshotReceiver.
type BaseInstaller struct {
	receiver      *SnapshotReceiver
	missingChunks []int
	readerHeights []*wire.ReaderHeight
	// stream is nil before the first step. Its next chunk has chunkIndex.
	stream     *chunkStream
	chunkIndex int
}

// NewBaseInstaller starts or resumes the installation of certified. The error is ErrNoSnapshot until that is computed.
// The installer passes readerHeights to ReleaseBase.
func (s *Store) NewBaseInstaller(collection uint64, certified *wire.Snapshot, readerHeights ...*wire.ReaderHeight) (*BaseInstaller, error) {
	list, err := s.GetSnapshotChunkList(collection, certified.Height)
	if err != nil {
		return nil, err
	}
	receiver, err := s.NewSnapshotReceiver(collection, certified, list)
	if err != nil {
		return nil, err
	}
	return &BaseInstaller{receiver: receiver, missingChunks: receiver.ListMissingChunks(), readerHeights: readerHeights}, nil
}

// RunStep does a few milliseconds of work. The installer must not be used after an error.
func (i *BaseInstaller) RunStep() (isInstalled bool, err error) {
	c := i.receiver.collection
	if len(i.missingChunks) == 0 {
		if err := c.store.ReleaseBase(c.id, i.receiver.snapshot.Height, i.readerHeights); err != nil {
			return false, err
		}
		return true, i.receiver.Install(nil, nil)
	}
	if i.stream == nil {
		reader, err := c.store.NewSnapshotChunkReader(c.id, i.receiver.snapshot.Height, i.missingChunks[0])
		if err != nil {
			return false, err
		}
		i.stream, i.chunkIndex = &chunkStream{scanner: reader.scanner, isOfInstaller: true}, i.missingChunks[0]
	}
	isComplete, err := i.stream.runStep(i.addChunk)
	switch {
	case errors.Is(err, ErrHistoryMissing):
		return false, ErrNoSnapshot
	case errors.Is(err, ErrInvalidChunk), isComplete && len(i.missingChunks) > 0:
		return false, c.buildChangedChunkError(i.receiver.snapshot.Height, i.missingChunks[0])
	case len(i.missingChunks) == 0:
		i.stream.abandonWindow()
	}
	return false, err
}

func (i *BaseInstaller) addChunk(_ *wire.SnapshotChunk, chunk []byte) (err error) {
	if len(i.missingChunks) > 0 && i.missingChunks[0] == i.chunkIndex {
		if err = i.receiver.AddChunk(i.chunkIndex, bytes.Clone(chunk)); err == nil {
			i.missingChunks = i.missingChunks[1:]
		}
	}
	i.chunkIndex++
	return err
}

// EstimateGenesisCost returns about what the complete genesis adds to a base. The executors of a cluster agree on it.
func (s *Store) EstimateGenesisCost(collection uint64) (uint64, error) {
	list, err := s.GetChunkList(collection)
	return 2 * targetChunkBytes * uint64(max(list.GetChunkCount()-1, 0)), err
}
