package query

import (
	"bytes"
	"slices"
	"sort"

	"pinegate.example/cordon/internal/wire"
)

// shardBuffer holds the rows of one shard that wait for the other shards.
type shardBuffer struct {
	shard int
	// rows is a suffix of memory.
	rows, memory []Row
	// pageRowCount is the size of the last page.
	pageRowCount int
}

// hasRoom bounds the buffer to two pages.
func (b *shardBuffer) hasRoom() bool { return len(b.rows) == 0 || len(b.rows) < b.pageRowCount }

func (b *shardBuffer) addPage(page *wire.QueryPage) (err error) {
	previousCount := len(b.rows)
	b.memory, err = AppendRows(append(b.memory[:0], b.rows...), page)
	clear(b.memory[len(b.memory):cap(b.memory)]) // Those rows would retain earlier pages.
	b.rows, b.pageRowCount = b.memory, len(b.memory)-previousCount
	return err
}

// scanShard has every key that precedes the bound nextKey, or every key if isComplete.
type scanShard struct {
	shardBuffer
	nextKey    []byte
	isComplete bool
}

// ScanReader reads the records with a prefix, in key order. A bound lies immediately below the key that names it.
type ScanReader struct {
	Scope
	// IsReversed makes the keys descend.
	IsReversed bool
	// End, unless it is empty, is the bound at which the reader stops.
	End           []byte
	prefix        []byte
	shards, round []*scanShard
	isStarted     bool
}

// NewScanReader returns the reader of the keys with prefix from the bound start, which may be empty.
func NewScanReader(scope Scope, prefix, start []byte) *ScanReader {
	r := &ScanReader{Scope: scope, prefix: prefix}
	for _, shard := range listPrefixShards(prefix, scope.ShardCount) {
		r.shards = append(r.shards, &scanShard{shardBuffer: shardBuffer{shard: shard}, nextKey: start})
	}
	return r
}

// BuildQueries implements Reader.
func (r *ScanReader) BuildQueries() (queries []*wire.Query) {
	r.round = r.round[:0]
	for _, s := range r.shards {
		if s.isComplete || !s.hasRoom() {
			continue
		}
		query := r.buildQuery(s.shard, s.nextKey)
		if share := query.RowLimit / uint32(len(r.shards)); !r.isStarted {
			// Hashing spreads keys evenly, so a little more than an equal share is almost always enough.
			query.RowLimit = min(query.RowLimit, share+share/4+16)
		}
		queries, r.round = append(queries, query), append(r.round, s)
	}
	return queries
}

func (r *ScanReader) buildQuery(shard int, start []byte) *wire.Query {
	query := r.newQuery(shard)
	query.Kind = &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: r.prefix, Start: start}}
	if r.IsReversed {
		query.GetScan().ProtoReflect().SetUnknown(encodedReverseOrder)
	}
	return query
}

// compareKeys compares two keys, or two bounds, in the order of the scan. An empty bound comes first.
func (r *ScanReader) compareKeys(a, b []byte) int {
	if r.IsReversed && len(a) > 0 && len(b) > 0 {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

func (r *ScanReader) isPastEnd(bound []byte) bool {
	return len(r.End) > 0 && r.compareKeys(bound, r.End) >= 0
}

func (r *ScanReader) countRowsBefore(rows []Row, bound []byte) int {
	return sort.Search(len(rows), func(index int) bool {
		return len(bound) == 0 || bytes.Compare(rows[index].Key, bound) < 0 == r.IsReversed
	})
}

// AddAnswers implements Reader.
func (r *ScanReader) AddAnswers(answers []Answer) ([]Row, error) {
	isUsable, err := r.settlePosition(answers)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(answers, func(answer Answer) bool { return answer.Page.IsReversed != r.IsReversed }) {
		return nil, ErrReverseScanUnsupported
	}
	r.isStarted = true
	for index, s := range r.round {
		if page := answers[index].Page; isUsable[index] {
			if err := s.addPage(page); err != nil {
				return nil, err
			}
			s.nextKey, s.isComplete = page.ResumeKey, !page.IsTruncated || r.isPastEnd(page.ResumeKey)
			if len(r.End) > 0 {
				s.rows = s.rows[:r.countRowsBefore(s.rows, r.End)]
			}
		}
	}
	return r.mergeRows(), nil
}

// DiscardRows implements Reader.
func (r *ScanReader) DiscardRows() {
	for _, s := range r.shards {
		if len(s.rows) > 0 {
			s.nextKey, s.isComplete = bytes.Clone(s.rows[0].Key), false
			if r.IsReversed {
				s.nextKey = append(s.nextKey, 0)
			}
		}
		s.rows, s.memory = nil, nil
	}
}

// GetNextKey returns a bound that follows every returned row and no other, unless the scan is complete.
func (r *ScanReader) GetNextKey() (key []byte, isComplete bool) {
	isComplete = true
	for _, s := range r.shards {
		if !s.isComplete && (isComplete || r.compareKeys(s.nextKey, key) < 0) {
			key, isComplete = s.nextKey, false
		}
	}
	return key, isComplete
}

func (r *ScanReader) mergeRows() []Row {
	nextKey, isComplete := r.GetNextKey()
	runs := make([][]Row, len(r.shards))
	for index, s := range r.shards {
		count := len(s.rows)
		if !isComplete {
			count = r.countRowsBefore(s.rows, nextKey)
		}
		runs[index], s.rows = s.rows[:count:count], s.rows[count:]
	}
	return mergeRuns(runs, func(a, b *Row) int { return r.compareKeys(a.Key, b.Key) })
}

// mergeRuns copies sorted runs into one. Equal rows of one run keep their order.
func mergeRuns(runs [][]Row, compareRows func(a, b *Row) int) []Row {
	rowCount := 0
	for _, run := range runs {
		rowCount += len(run)
	}
	compareRuns := func(a, b []Row) int { return compareRows(&a[0], &b[0]) }
	runs = slices.DeleteFunc(runs, func(run []Row) bool { return len(run) == 0 })
	slices.SortFunc(runs, compareRuns)
	merged := make([]Row, 0, rowCount)
	for len(runs) > 0 {
		rest := runs[0][1:]
		if merged = append(merged, runs[0][0]); len(rest) == 0 {
			runs = runs[1:]
			continue
		}
		index, _ := slices.BinarySearchFunc(runs[1:], rest, compareRuns)
		copy(runs, runs[1:index+1])
		runs[index] = rest
	}
	return merged
}
