package pebblekv

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// keyBufferBytes is the initial capacity of a buffer for encoded keys.
const keyBufferBytes = 96

// Store is a kv.Store on disk.
type Store struct {
	database        *pebble.DB
	lock            *pebble.Lock
	prefixes        *syncedPrefixes
	tail            logTail
	reporter        *reporter
	fileSystem      vfs.FS
	directory       string
	files           *files.DiskDirectory
	fileMemoryBytes int64
	rewriter        rewriter
	observeSync     func(sequence uint64)

	// Every call holds closeLock for reading, through TryRLock. Close takes it
	// for writing and keeps it, so later calls fail instead of panicking in Pebble.
	closeLock sync.RWMutex
	closed    atomic.Bool
}

var _ kv.Store = (*Store)(nil)

// GetFiles implements kv.Store. The files are those of the operating system, whatever Options.FileSystem is.
func (s *Store) GetFiles() files.Directory { return s.files }

// GetFileMemoryBytes implements kv.Store.
func (s *Store) GetFileMemoryBytes() int64 { return s.fileMemoryBytes }

// Get implements kv.Store.
func (s *Store) Get(key []byte, maxVersion uint64) (entry kv.Entry, found bool, err error) {
	err = s.runWithIterator(nil, func(iterator *pebble.Iterator) error {
		if !iterator.SeekPrefixGE(appendKey(make([]byte, 0, keyBufferBytes), key, maxVersion)) {
			return nil
		}
		stored, err := readEntry(iterator)
		entry, found = kv.Entry{Key: key, Version: stored.Version, Value: bytes.Clone(stored.Value)}, err == nil
		return err
	})
	return entry, found, err
}

// Scan implements kv.Store.
func (s *Store) Scan(start, end []byte, visit func(kv.Entry) bool) error {
	return s.runWithIterator(buildBounds(start, end), func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			if entry, err := readEntry(iterator); err != nil || !visit(entry) {
				return err
			}
		}
		return nil
	})
}

func buildBounds(start, end []byte) *pebble.IterOptions {
	options := &pebble.IterOptions{LowerBound: appendPrefix(nil, start)}
	if len(end) > 0 {
		// Pebble requires UpperBound >= LowerBound.
		options.UpperBound = slices.MaxFunc([][]byte{options.LowerBound, appendPrefix(nil, end)}, bytes.Compare)
	}
	return options
}

// runWithIterator returns the error of read, or else that of the iterator.
func (s *Store) runWithIterator(options *pebble.IterOptions, read func(*pebble.Iterator) error) (err error) {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	iterator, err := s.database.NewIter(options)
	if err != nil {
		return convertError(err)
	}
	defer func() { err = cmp.Or(err, convertError(iterator.Close())) }()
	defer recoverBlobCorruption(&err)
	return read(iterator)
}

func readEntry(iterator *pebble.Iterator) (kv.Entry, error) {
	key, version, err := decodeKey(iterator.Key())
	if err != nil {
		return kv.Entry{}, err
	}
	value, err := iterator.ValueAndErr()
	return kv.Entry{Key: key, Version: version, Value: value}, convertError(err)
}

// Apply implements kv.Store. It blocks while flushes or compactions lag.
func (s *Store) Apply(batch *kv.Batch) error {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	pebbleBatch := s.database.NewBatch()
	err := encodeBatch(pebbleBatch, batch)
	if err == nil {
		err = pebbleBatch.Commit(pebble.NoSync)
	}
	return convertError(cmp.Or(err, pebbleBatch.Close()))
}

func encodeBatch(pebbleBatch *pebble.Batch, batch *kv.Batch) (err error) {
	encoded := make([]byte, 0, keyBufferBytes)
	for operation := range batch.All() {
		encoded = appendKey(encoded[:0], operation.Key, operation.Version)
		switch operation.Kind {
		case kv.OperationSet:
			err = pebbleBatch.Set(encoded, operation.Value, nil)
		case kv.OperationDelete:
			err = pebbleBatch.Delete(encoded, nil)
		case kv.OperationDeleteRange:
			err = pebbleBatch.DeleteRange(encoded[:splitKey(encoded)], appendPrefix(nil, operation.Value), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Sync implements kv.Store.
func (s *Store) Sync() error {
	sequence, err := s.SyncAndGetSequence()
	if err == nil && s.observeSync != nil {
		s.observeSync(sequence)
	}
	return err
}

// SyncAndGetSequence is Sync without its observer. The sequence number rises with each write,
// and no crash makes a later call return a lower one.
func (s *Store) SyncAndGetSequence() (sequence uint64, _ error) {
	if !s.closeLock.TryRLock() {
		return 0, kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	// Pebble skips an empty batch, sync included; a log-only record is not empty.
	batch := s.database.NewBatch()
	if err := cmp.Or(batch.LogData(nil, nil), batch.Commit(pebble.Sync)); err != nil {
		return 0, convertError(err) // Pebble may still refer to the batch.
	}
	sequence = uint64(batch.SeqNum())
	return sequence, batch.Close()
}

// ObserveSyncs makes each successful Sync pass its sequence number to observe before it returns. It must precede concurrent use.
func (s *Store) ObserveSyncs(observe func(sequence uint64)) { s.observeSync = observe }

// Excise implements kv.Store.
func (s *Store) Excise(start, end []byte) error {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	// An excise can bypass the log, and could otherwise outlive earlier batches.
	if err := s.Sync(); err != nil {
		return err
	}
	return convertError(s.database.Excise(context.Background(), pebble.KeyRange{Start: appendPrefix(nil, start), End: appendPrefix(nil, end)}))
}

// Close implements kv.Store.
func (s *Store) Close() error {
	if s.closed.Swap(true) {
		return kv.ErrClosed
	}
	if s.rewriter.cancel != nil {
		s.rewriter.cancel()
	}
	s.closeLock.Lock()
	// Open also closes a store that it has opened only in part.
	var err error
	if s.database != nil {
		err = convertError(s.database.Close())
	}
	if s.prefixes != nil {
		err = cmp.Or(err, s.closeLogTail(), s.prefixes.Close())
	}
	if s.lock != nil {
		err = cmp.Or(err, s.lock.Close())
	}
	return err
}
