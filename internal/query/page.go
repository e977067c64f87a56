package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// Iterator moves over record versions, as records.VersionIterator does.
type Iterator interface {
	Seek(key []byte, position uint64) bool
	Next() bool
	SkipKey(maxCount int) (olderCount int, isValid bool)
	FindPreviousKey(key []byte) []byte
	GetKey() (key []byte, position uint64)
	GetValue() (data []byte, exists bool)
	IsDeleted() bool
	FindDeletedRange(expiry snapshot.TombstoneExpiry) (start, end []byte)
}

// BlockChanges is what a stored block changed on a shard.
type BlockChanges struct {
	// Writes holds the user records' versions, in ascending order of key. The callee may reorder it.
	Writes []*wire.RecordWrite
	// Events is the block's ChangeLog.GetEvents.
	Events []byte
	// ByteCount is how much had to be read. All honest executors of a cluster must agree on it.
	ByteCount int
}

// Storage is one shard of one collection. It is complete through the horizon, and may hold later versions.
type Storage interface {
	// GetRecord returns the NewVersionRow of a user record at position. A key that was never written is absent since position 0.
	GetRecord(key []byte, position uint64) (Row, error)
	// IterateRecords covers the user records in [start, end). An empty end means no bound.
	IterateRecords(start, end []byte, read func(Iterator)) error
	// IterateSummaries covers the results of ChangeLog.BuildSummary.
	IterateSummaries(read func(Iterator)) error
	// LoadChanges returns a result that is valid until its next call.
	LoadChanges(height uint64) (BlockChanges, error)
	// LoadOutcome returns the encoded Outcome of the query's signer as of position, or nil.
	LoadOutcome(idempotencyKey []byte, position uint64) ([]byte, error)
}

// Source is the state that a query reads.
type Source struct {
	Storage Storage
	// Horizon is the last position of a block.
	Horizon uint64
	// EarliestPosition is the lowest one at which records can be read. Only the changes after it are retained.
	EarliestPosition uint64
	// TombstoneExpiry is that of the horizon. Storage may or may not have the expired tombstones that are not sampled.
	TombstoneExpiry snapshot.TombstoneExpiry
	// LastPurgePosition is that of the shard's last purge through the horizon, or zero. LoadPurgePosition returns that of a key.
	LastPurgePosition uint64
	LoadPurgePosition func(key []byte) (uint64, error)
	// AddedMemberNames has each member of the collection that its descriptor lacks.
	AddedMemberNames map[uint32]string
	// HasReverseScans and HasScanRanges are those of the rules of the query's block.
	HasReverseScans, HasScanRanges bool
	// Restarts are those of the collection through the horizon.
	Restarts ledger.Restarts
	// TimestampNs and KeyOwnership are those of the query's own block.
	TimestampNs  int64
	KeyOwnership wire.KeyOwnership
	// ResolveStamp replaces the VectorDelta of a stored stamp by the whole vector.
	ResolveStamp func(*wire.BlockStamp) error
	// FilterVector, unless nil, returns the part of a vector in a BlockStamp that the page may show.
	FilterVector func(addedIDs, positions []uint64) (namedIDs, shownPositions []uint64)
}

// pageBuilder is the state of one answer.
type pageBuilder struct {
	Source
	page     *wire.QueryPage
	position uint64

	work, allowance int
	// itemCount counts the transactions of a feed, and otherwise rows.
	itemCount, itemLimit int
	authorNumbers        map[authorKey]uint64
	purgeErr             error
}

// rowsPool holds buffers for the rows of a page, which its encoding copies.
var rowsPool = sync.Pool{New: func() any { return new([]byte) }}

// Answer returns the result of query, and charges its work to b. An error is the storage's.
func (b *Budget) Answer(query *wire.Query, source Source) (*wire.Result, error) {
	p := &pageBuilder{
		Source: source, page: &wire.QueryPage{Horizon: source.Horizon}, position: source.Horizon,
		allowance: b.takeAllowance(), itemLimit: math.MaxInt,
	}
	if Validate(query) != nil {
		return &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_MALFORMED}, nil
	}
	if p.allowance == 0 {
		return &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_RESULT_TOO_LARGE}, nil
	}
	if query.Position != nil {
		p.position = *query.Position
	}
	if source.Restarts.IsLost(p.position) || source.Restarts.IsLost(query.GetFeed().GetAfter()) {
		return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_POSITION_LOST}, nil
	}
	if p.isPruned(query) {
		return BuildPrunedResult(source.EarliestPosition), nil
	}
	if query.RowLimit > 0 {
		p.itemLimit = int(query.RowLimit)
	}
	rows := rowsPool.Get().(*[]byte)
	defer rowsPool.Put(rows)
	p.page.Rows = (*rows)[:0]
	if p.position <= source.Horizon {
		if err := p.answerQuery(query); err != nil || p.purgeErr != nil {
			return nil, cmp.Or(err, p.purgeErr)
		}
	}
	*rows = p.page.Rows
	b.remainingWork -= queryWork + p.work
	return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Exists: true, Data: wire.Encode(p.page)}}}, nil
}

func (p *pageBuilder) isPruned(query *wire.Query) bool {
	switch kind := query.Kind.(type) {
	case *wire.Query_Feed:
		return kind.Feed.GetAfter() < p.EarliestPosition
	case *wire.Query_History:
		return p.EarliestPosition > 0 && p.position <= p.EarliestPosition
	}
	return p.position < p.EarliestPosition
}

// BuildPrunedResult returns the refusal of a query that needs a position before earliestPosition.
func BuildPrunedResult(earliestPosition uint64) *wire.Result {
	return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_HISTORY_PRUNED, EarliestPosition: earliestPosition}
}

func (p *pageBuilder) answerQuery(query *wire.Query) (err error) {
	switch kind := query.Kind.(type) {
	case *wire.Query_Get:
		err = p.answerGet(kind.Get.GetKeys())
	case *wire.Query_Scan:
		// The record of an expired tombstone existed at an earlier position.
		p.page.StableSince = p.TombstoneExpiry.GetPosition()
		if p.HasReverseScans && isReversed(kind.Scan) {
			return p.answerReverseScan(kind.Scan.GetPrefix(), kind.Scan.GetStart())
		}
		err = p.answerScan(kind.Scan)
	case *wire.Query_History:
		err = p.answerHistory(kind.History.GetKey())
	case *wire.Query_Feed:
		err = p.answerFeed(kind.Feed.GetPrefix(), kind.Feed.GetAfter())
	case *wire.Query_Outcome:
		p.page.TimestampNs, p.page.KeyOwnership = p.TimestampNs, p.KeyOwnership
		p.page.Outcome, err = p.Storage.LoadOutcome(kind.Outcome.GetIdempotencyKey(), p.position)
		p.work += seekWork + len(p.page.Outcome)
	}
	return err
}

// truncateIfFull must be called only when more of the answer may follow.
func (p *pageBuilder) truncateIfFull() bool {
	p.page.IsTruncated = p.work >= p.allowance || p.itemCount >= p.itemLimit
	return p.page.IsTruncated
}

func (p *pageBuilder) addRow(row *Row, source origin) {
	// Doubling copies less than append does at this size.
	if rows := p.page.Rows; cap(rows)-len(rows) < len(row.Key)+len(row.Data)+maxRowHeaderBytes {
		p.page.Rows = slices.Grow(rows, len(rows)+len(row.Key)+len(row.Data)+maxRowHeaderBytes)
	}
	p.page.Rows = appendRow(p.page.Rows, row, source)
	p.page.RowCount++
	p.work += len(row.Data)
}

func isAtKey(iterator Iterator, key []byte) bool {
	actual, _ := iterator.GetKey()
	return bytes.Equal(actual, key)
}

// NewVersionRow returns the row, without a key, of the version that was written at position.
func NewVersionRow(position uint64, data []byte, exists bool) Row {
	return Row{Kind: getRecordKind(exists), Position: position, Data: data}
}

// answerGet returns rows without keys, in the order of keys.
func (p *pageBuilder) answerGet(keys [][]byte) error {
	for _, key := range keys {
		if p.truncateIfFull() {
			break
		}
		row, err := p.Storage.GetRecord(key, p.position)
		if err != nil {
			return err
		}
		if row.Kind == RowAbsent {
			row.Position = max(row.Position, p.TombstoneExpiry.GetPosition())
		}
		p.addRow(p.hidePurgedVersion(key, &row), origin{})
		p.page.StableSince = max(p.page.StableSince, row.Position)
		p.work += seekWork
		p.itemCount++
	}
	return nil
}

func (p *pageBuilder) answerScan(scan *wire.ScanQuery) error {
	start, end, scanRange := scan.GetStart(), kv.GetPrefixEnd(scan.GetPrefix()), &wire.ScanRange{}
	if bytes.Compare(start, scan.GetPrefix()) < 0 {
		start = scan.GetPrefix()
	}
	if p.HasScanRanges {
		scanRange = decodeScanRange(scan)
	}
	if len(scanRange.End) > 0 && (len(end) == 0 || bytes.Compare(scanRange.End, end) < 0) {
		end = scanRange.End
	}
	return p.Storage.IterateRecords(start, end, func(iterator Iterator) {
		var key []byte
		keyCount := 0
		for isValid := iterator.Seek(start, p.Horizon); isValid; {
			storedKey, newestPosition := iterator.GetKey()
			key = append(key[:0], storedKey...)
			switch {
			case newestPosition > p.Horizon:
				isValid = iterator.Seek(key, p.Horizon)
			case p.isUnsampledTombstone(iterator):
				isValid = p.skipUnsampledTombstones(iterator)
			case p.truncateIfFull():
				p.page.ResumeKey = key
				p.addSplitKeys(iterator, keyCount, int(min(scanRange.SplitCount, maxRangeCount)))
				return
			default:
				isValid, keyCount = p.scanKey(iterator, key, newestPosition), keyCount+1
			}
		}
	})
}

// scanKey starts at the newest version of key within the horizon, and moves to the next key.
// It steps over a few versions, and seeks past more.
func (p *pageBuilder) scanKey(iterator Iterator, key []byte, position uint64) (isValid bool) {
	p.work += rowWork + len(key)
	stepCount := 0
	for ; position > p.position; stepCount++ {
		if stepCount < maxSteppedVersions {
			p.work, isValid = p.work+rowWork, iterator.Next()
		} else {
			p.work, isValid = p.work+seekWork, iterator.Seek(key, p.position)
		}
		if !isValid || !isAtKey(iterator, key) {
			return isValid
		}
		_, position = iterator.GetKey()
	}
	if p.isExpiredTombstone(iterator) {
		// Without a step, this is the key's newest version, which the caller has found to be sampled.
		if stepCount == 0 {
			p.work += sampledTombstoneWork
		}
		_, isValid = iterator.SkipKey(0)
		return isValid
	}
	p.page.StableSince = max(p.page.StableSince, position)
	if data, exists := iterator.GetValue(); exists && !p.isPurged(key, position, true) {
		p.addRow(&Row{Kind: RowRecord, Position: position, Key: key, Data: data}, origin{})
		p.itemCount++
	}
	olderCount, isValid := p.skipOlderVersions(iterator, key, position)
	p.work += olderCount * rowWork
	if olderCount == maxSteppedVersions {
		p.work += seekWork
	}
	return isValid
}
