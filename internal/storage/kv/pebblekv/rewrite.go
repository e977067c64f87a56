package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pinegate.example/cordon/internal/storage/kv"
)

// Pebble keeps a deleted entry until a compaction happens to rewrite its table, and a blob file until the last reference to it is
// gone. A manual compaction skips or only moves a table that overlaps no other. A rewrite therefore first writes two keys that
// enclose all others, and makes the compactions copy the values in blob files.
var rewriteBounds = [2][]byte{{0x00}, {0xff, 0xff, 0xff}}

const obsoleteFilePollPeriod, maxRewriteAttempts = 20 * time.Millisecond, 4

// maxLogFlushCount is well above the 5 logs that Pebble keeps for reuse, since it deletes others in the background.
const maxLogFlushCount = 100

// ErrRewriteNeedsSpace is the error of a rewrite for which the disk is too full. The store is unchanged.
var ErrRewriteNeedsSpace = errors.New("the disk has too little free space for a copy of the database")

// rewriter lets one rewrite run at a time.
type rewriter struct {
	mutex     sync.Mutex
	isRunning atomic.Bool
	// closing ends with the start of Close.
	closing context.Context
	cancel  context.CancelFunc
}

// StartRewrite implements kv.Store.
func (s *Store) StartRewrite() func() (bool, error) {
	var result atomic.Pointer[error]
	go func() { result.Store(new(s.rewriteFiles(s.rewriter.closing))) }()
	return func() (bool, error) {
		if err := result.Load(); err != nil {
			return true, *err
		}
		return false, nil
	}
}

// RewriteExcisedTables is a blocking StartRewrite. It does nothing unless Excise has left deleted entries in a table's file.
func (s *Store) RewriteExcisedTables(ctx context.Context) error {
	if s.database.Metrics().Table.BackingTableCount == 0 {
		return nil
	}
	return s.rewriteFiles(ctx)
}

func (s *Store) rewriteFiles(ctx context.Context) error {
	if !s.closeLock.TryRLock() {
		return kv.ErrClosed
	}
	defer s.closeLock.RUnlock()
	s.rewriter.mutex.Lock()
	defer s.rewriter.mutex.Unlock()
	// A failed compaction would stop the node.
	total := s.database.Metrics().Total()
	if freeBytes, err := s.files.MeasureFreeBytes(); err == nil && freeBytes < uint64(total.AggregateSize()) {
		return ErrRewriteNeedsSpace
	}
	s.rewriter.isRunning.Store(true)
	defer s.rewriter.isRunning.Store(false)
	if err := s.replaceWriteAheadLogs(ctx); err != nil {
		return err
	}
	// An automatic compaction may separate the two keys, so that a table remains.
	oldNames, err := s.listFiles(".sst", ".blob")
	for attempt := 0; err == nil && len(oldNames) > 0; attempt++ {
		if attempt == maxRewriteAttempts {
			return fmt.Errorf("%s remains after %d compactions", oldNames[0], attempt)
		}
		if err := s.compactAll(ctx); err != nil {
			return err
		}
		oldNames, err = s.listRemainingFiles(oldNames)
	}
	return errors.Join(err, syncPath(s.fileSystem, s.directory))
}

// replaceWriteAheadLogs flushes until every present log is deleted, and its copy in LOG-TAIL overwritten. Each flush takes the oldest one that Pebble keeps for reuse.
func (s *Store) replaceWriteAheadLogs(ctx context.Context) error {
	s.reporter.stopOnError(s.tail.requestWipe())
	// This waits for any reuse that began before the rewrite, and renames a log.
	if err := s.database.Flush(); err != nil {
		return convertError(err)
	}
	oldNames, err := s.listFiles(".log")
	for flushCount := 0; err == nil && len(oldNames) > 0; flushCount++ {
		if flushCount == maxLogFlushCount {
			return fmt.Errorf("%s remains after %d flushes", oldNames[0], flushCount)
		}
		if err := cmp.Or(ctx.Err(), convertError(s.database.Flush())); err != nil {
			return err
		}
		time.Sleep(obsoleteFilePollPeriod)
		oldNames, err = s.listRemainingFiles(oldNames)
	}
	return err
}

func (s *Store) listFiles(extensions ...string) ([]string, error) {
	names, err := s.fileSystem.List(s.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(extensions, filepath.Ext(name)) }), err
}

func (s *Store) listRemainingFiles(oldNames []string) ([]string, error) {
	names, err := s.fileSystem.List(s.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(oldNames, name) }), err
}

// compactAll returns once the replaced files are deleted.
func (s *Store) compactAll(ctx context.Context) error {
	first, last := appendKey(nil, rewriteBounds[0], 0), appendKey(nil, rewriteBounds[1], 0)
	err := errors.Join(s.database.Set(first, nil, pebble.NoSync), s.database.Set(last, nil, pebble.NoSync))
	if err == nil {
		err = s.database.Compact(ctx, first, last, false)
	}
	if err = errors.Join(err, s.database.Delete(first, pebble.NoSync), s.database.Delete(last, pebble.NoSync)); err != nil {
		return convertError(err)
	}
	// An iterator may still use a replaced file.
	for metrics := s.database.Metrics(); ctx.Err() == nil; metrics = s.database.Metrics() {
		if metrics.Table.ObsoleteCount+metrics.Table.ZombieCount == 0 && metrics.BlobFiles.ObsoleteCount+metrics.BlobFiles.ZombieCount == 0 {
			return nil
		}
		time.Sleep(obsoleteFilePollPeriod)
	}
	return ctx.Err()
}

// wrapSeparationPolicy returns getPolicy, except that no compaction refers to an older blob file during a rewrite.
func (r *rewriter) wrapSeparationPolicy(getPolicy func() pebble.ValueSeparationPolicy) func() pebble.ValueSeparationPolicy {
	return func() pebble.ValueSeparationPolicy {
		policy := getPolicy()
		if r.isRunning.Load() {
			policy.MaxBlobReferenceDepth = 0
		}
		return policy
	}
}
