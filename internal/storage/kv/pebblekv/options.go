package pebblekv

import (
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	pebbleFormat    = pebble.FormatValueSeparation
	bloomBitsPerKey = 10
	// maxTableBytes keeps a table's bloom filter well below the 4 MiB of the
	// smallest cache shard.
	maxTableBytes = 16 << 20
)

// Options configures a Store. Start from LogOptions or RecordOptions.
type Options struct {
	// CacheBytes limits the block cache, which grows only as blocks are read.
	CacheBytes int64
	// MemTableBytes limits one memtable. Memtables start at 256 KiB and double
	// as they fill. Two are resident under load, and four before writes stall.
	MemTableBytes int64
	// FileMemoryBytes is the result of GetFileMemoryBytes.
	FileMemoryBytes int64
	// Logger receives Pebble's messages at debug level. Nil means slog.Default().
	Logger *slog.Logger
	// OnFatal is called once, on any goroutine, after a failed write or fsync, a
	// failed compaction or a broken invariant. It must end the process and must
	// not wait for the store: the failed call never returns, and others may block
	// behind it. Nil means log the error and exit with status 1.
	OnFatal func(error)
	// FileSystem holds the store's files. Nil means that of the operating system.
	FileSystem vfs.FS
	// DisablesCompactions suits a store that is opened only to move its entries elsewhere.
	DisablesCompactions bool
	// IsReadOnly suits a damaged store: no background work reads it. Open then
	// fails unless the store exists in the current format, which shows the loss of a synced write.
	IsReadOnly bool

	// isBackup makes Open accept entries without a format marker and synced prefixes.
	isBackup   bool
	blockBytes int
	// levelZeroDepth is how many overlapping flushes accumulate before they are compacted.
	// Each adds a bloom filter to a read, and divides the rewriting of the next level.
	levelZeroDepth int
	// firstLevelBytes bounds the level that takes those flushes. The size of a table doubles with each level, from minTableBytes.
	firstLevelBytes, minTableBytes int64
	// blobValueBytes is the size from which a value goes to a blob file.
	blobValueBytes int
	// writesValueBlocks lets a test write the tables of v0.4.0, which keep each key's older versions in separate blocks.
	writesValueBlocks bool
}

// LogOptions suits an orderer: large incompressible values under ascending keys,
// frequent syncs and rare reads.
func LogOptions() Options {
	return Options{
		CacheBytes:     8 << 20,
		MemTableBytes:  8 << 20,
		blockBytes:     8 << 10,
		blobValueBytes: 512,
		// A flush has about 1 MB that stays, and extends several ranges of keys for each collection. Larger tables, or a larger
		// first level, would be rewritten for each few such flushes. See journal/orderer-disk.md.
		levelZeroDepth:  12,
		firstLevelBytes: 8 << 20,
		minTableBytes:   512 << 10,
	}
}

// RecordOptions suits an executor, whose records are in the files of GetFiles: a few small entries.
func RecordOptions() Options {
	return Options{CacheBytes: 8 << 20, MemTableBytes: 1 << 20, blockBytes: 4 << 10, levelZeroDepth: 2, firstLevelBytes: 64 << 20, minTableBytes: 4 << 20}
}

// buildPebbleOptions returns the settings that determine table layout and
// resource use. Open adds the file system and the failure handling.
func (o Options) buildPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		Comparer:           comparer,
		FormatMajorVersion: pebbleFormat,
		ReadOnly:           o.IsReadOnly,
		// Pebble charges memtables to the block cache.
		CacheSize:                   o.CacheBytes + 2*o.MemTableBytes,
		MemTableSize:                uint64(o.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		// Pebble compacts at half of this many sublevels.
		L0CompactionThreshold: 2 * o.levelZeroDepth,
		L0StopWritesThreshold: 48,
		LBaseMaxBytes:         o.firstLevelBytes,
		MaxOpenFiles:          8192,
		// A nil FS would add Pebble's disk health checks, which poll.
		FS: vfs.Default,
	}
	// The default scheduler polls every 100 ms for a changed concurrency limit.
	// This is the same scheduler without the polling; here the limit changes only when
	// a flush or a compaction ends, and either wakes it.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Experimental.FileCacheShards = 4
	// Reads must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	// An orderer's headers are versions of one key. Pebble would buffer all but the newest until their table is complete.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: !o.writesValueBlocks}, nil, nil
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// Compactions move references to blob files instead of the values. A blob
		// file is never rewritten, and is deleted with its last reference.
		return pebble.ValueSeparationPolicy{Enabled: o.blobValueBytes > 0, MinimumSize: o.blobValueBytes, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
	}
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:    o.blockBytes,
			FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey),
			Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
		options.TargetFileSizes[level] = min(o.minTableBytes<<level, maxTableBytes)
	}
	if o.DisablesCompactions {
		options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, math.MaxInt32
	}
	options.EnsureDefaults()
	return options
}
