package query

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrPositionNotReached reports a query for a position past the horizon.
var ErrPositionNotReached = errors.New("the collection has not reached the position")

// Answer is a certified page.
type Answer struct {
	Page *wire.QueryPage
	// LogPosition is the position of the query itself.
	LogPosition uint64
	// Receipts has the signed statement of the page's bundle. It is set only for a query of message records.
	Receipts *wire.Receipts
}

// Reader reads a whole answer in rounds. A round has at most one query per shard.
type Reader interface {
	// BuildQueries returns the next round, or nothing once the answer is complete.
	// It returns the same round until AddAnswers has accepted one.
	BuildQueries() []*wire.Query
	// AddAnswers takes the answers to the round, in its order, and returns the rows that
	// now have their final order. After ErrPositionNotReached the round may be repeated.
	AddAnswers(answers []Answer) ([]Row, error)
	// PredictQueries returns, in order, the queries that can stand for those of later rounds after query has got page.
	// query is of a round, or an earlier prediction. The method may run concurrently with every other.
	PredictQueries(query *wire.Query, page *wire.QueryPage) []*wire.Query
	// DiscardRows drops the rows that wait to be merged with other shards' rows. Later rounds read them again.
	DiscardRows()
}

// Scope is what all queries of a Reader share.
type Scope struct {
	// Collection is wire.Query.Collection.
	Collection ledger.CollectionID
	ShardCount int
	// Position, if nil, is set by the first round.
	Position *uint64
	// Limit, if positive, is how many rows or changes the caller needs. It only sizes the pages.
	Limit int
}

func (s *Scope) newQuery(shard int) *wire.Query {
	return &wire.Query{Collection: uint64(s.Collection), Shard: uint32(shard), Position: s.Position, RowLimit: uint32(min(max(s.Limit, 0), math.MaxInt32))}
}

// settlePosition returns, by answer, whether the page holds at s.Position. The first round
// selects the lowest horizon, which follows everything that completed before that round.
// A page from a higher horizon holds there too unless it shows a later write.
func (s *Scope) settlePosition(answers []Answer) (isUsable []bool, err error) {
	horizon := findLowestHorizon(answers)
	if s.Position == nil {
		s.Position = &horizon
	}
	for _, answer := range answers {
		isUsable = append(isUsable, answer.Page.StableSince <= *s.Position)
	}
	return isUsable, checkPosition(*s.Position, horizon)
}

func findLowestHorizon(answers []Answer) uint64 {
	horizon := uint64(math.MaxUint64)
	for _, answer := range answers {
		horizon = min(horizon, answer.Page.Horizon)
	}
	return horizon
}

func checkPosition(position, horizon uint64) error {
	if position > horizon {
		return fmt.Errorf("%w: expected %d, but it is at %d", ErrPositionNotReached, position, horizon)
	}
	return nil
}

// HasWholeTag reports whether all keys with prefix lie on the shard of prefix itself.
func HasWholeTag(prefix []byte) bool {
	_, rest, isOpened := bytes.Cut(prefix, []byte("{"))
	return isOpened && bytes.IndexByte(rest, '}') > 0
}

// listPrefixShards returns the shards that can hold a key with prefix.
func listPrefixShards(prefix []byte, shardCount int) (shards []int) {
	if HasWholeTag(prefix) {
		return []int{ledger.ComputeShard(prefix, shardCount)}
	}
	for shard := range shardCount {
		shards = append(shards, shard)
	}
	return shards
}

// GetReader reads keys. Its last round returns one row per key, in order.
type GetReader struct {
	Scope
	rows []Row
	// unread holds, by shard, the indexes of the rows that have no answer.
	unread [][]int
	round  []*wire.Query
	// isStarted is true after the first round, which a reader without keys needs too.
	isStarted bool
}

// NewGetReader returns the reader of keys.
func NewGetReader(scope Scope, keys [][]byte) *GetReader {
	scope.Limit = 0
	r := &GetReader{Scope: scope, unread: make([][]int, scope.ShardCount)}
	for index, key := range keys {
		shard := ledger.ComputeShard(key, scope.ShardCount)
		r.rows, r.unread[shard] = append(r.rows, Row{Key: key}), append(r.unread[shard], index)
	}
	return r
}

// BuildQueries implements Reader.
func (r *GetReader) BuildQueries() []*wire.Query {
	r.round = nil
	for shard, indexes := range r.unread {
		if len(indexes) == 0 && (shard > 0 || len(r.rows) > 0 || r.isStarted) {
			continue
		}
		query, get := r.newQuery(shard), &wire.GetQuery{}
		for _, index := range indexes {
			get.Keys = append(get.Keys, r.rows[index].Key)
		}
		query.Kind, r.round = &wire.Query_Get{Get: get}, append(r.round, query)
	}
	return r.round
}

// AddAnswers implements Reader.
func (r *GetReader) AddAnswers(answers []Answer) ([]Row, error) {
	isUsable, err := r.settlePosition(answers)
	if err != nil {
		return nil, err
	}
	r.isStarted = true
	for index, answer := range answers {
		unread := &r.unread[r.round[index].Shard]
		rows, err := AppendRows(nil, answer.Page)
		if err != nil || len(rows) > len(*unread) {
			return nil, errInvalidPage
		}
		if isUsable[index] {
			for _, row := range rows {
				target := &r.rows[(*unread)[0]]
				row.Key = target.Key
				*target, *unread = row, (*unread)[1:]
			}
		}
	}
	if slices.ContainsFunc(r.unread, func(indexes []int) bool { return len(indexes) > 0 }) {
		return nil, nil
	}
	return r.rows, nil
}

// PredictQueries implements Reader. Few gets need a second round.
func (*GetReader) PredictQueries(*wire.Query, *wire.QueryPage) []*wire.Query { return nil }

// DiscardRows implements Reader. A get merges nothing.
func (*GetReader) DiscardRows() {}

// HistoryReader reads the versions of a key, newest first.
type HistoryReader struct {
	Scope
	key []byte
	// next, if set, is the position of the next page.
	next       *uint64
	isComplete bool
}

// NewHistoryReader returns the reader of key. next, if not nil, is the highest position to return.
func NewHistoryReader(scope Scope, key []byte, next *uint64) *HistoryReader {
	return &HistoryReader{Scope: scope, key: key, next: next}
}

// BuildQueries implements Reader.
func (r *HistoryReader) BuildQueries() []*wire.Query {
	if r.isComplete {
		return nil
	}
	return []*wire.Query{r.buildQuery(r.next)}
}

func (r *HistoryReader) buildQuery(next *uint64) *wire.Query {
	query := r.newQuery(ledger.ComputeShard(r.key, r.ShardCount))
	query.Kind = &wire.Query_History{History: &wire.HistoryQuery{Key: r.key}}
	if next != nil {
		query.Position = new(min(*next, *r.Position))
	}
	return query
}

// PredictQueries implements Reader.
func (r *HistoryReader) PredictQueries(query *wire.Query, page *wire.QueryPage) []*wire.Query {
	if !page.IsTruncated || query.Position == nil {
		return nil
	}
	return []*wire.Query{r.buildQuery(&page.ResumePosition)}
}

// AddAnswers implements Reader.
func (r *HistoryReader) AddAnswers(answers []Answer) ([]Row, error) {
	if _, err := r.settlePosition(answers); err != nil {
		return nil, err
	}
	page := answers[0].Page
	r.next, r.isComplete = &page.ResumePosition, !page.IsTruncated
	return AppendRows(nil, page)
}

// DiscardRows implements Reader. A history has one shard.
func (*HistoryReader) DiscardRows() {}

// GetNextPosition returns the highest position that the rounds so far have not covered. It needs one round.
func (r *HistoryReader) GetNextPosition() uint64 { return *r.next }
