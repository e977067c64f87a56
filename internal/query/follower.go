package query

import (
	"cmp"
	"math"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// minQuietRounds keeps a busy feed from the rounds of one query, after which a change takes a second round.
const minQuietRounds = 8

// feedShard has every change through a position.
type feedShard struct {
	shardBuffer
	through uint64
	// isTruncated is that of the last page.
	isTruncated bool
}

// FeedReader reads the change feed. It is complete only at Scope.Position, which no round sets.
//
// A position that holds one of the reader's own queries holds no change. While the log has
// nothing else, one shard's answer therefore advances all shards, and a round has one query.
type FeedReader struct {
	Scope
	prefix        []byte
	shards, round []*feedShard
	// returned is the position through which all changes were returned, and head the highest one known.
	returned, head uint64
	// horizon is the lowest one of the last round, and firstHorizon that of the first round, or nil before it.
	horizon      uint64
	firstHorizon *uint64
	// quietCount is the number of consecutive rounds that found only the reader's own queries.
	quietCount int
	isCaughtUp bool
	// needsStartCheck is set while the range is empty, and no answer has shown that its start was reached.
	needsStartCheck bool
}

// NewFeedReader returns the reader of the changes after a position.
func NewFeedReader(scope Scope, prefix []byte, after uint64) *FeedReader {
	r := &FeedReader{Scope: scope, prefix: prefix, returned: after, head: after}
	r.needsStartCheck = after >= r.getEnd()
	for _, shard := range listPrefixShards(prefix, scope.ShardCount) {
		r.shards = append(r.shards, &feedShard{shardBuffer: shardBuffer{shard: shard}, through: after})
	}
	return r
}

// GetReturnedPosition returns the position through which every change was returned.
func (r *FeedReader) GetReturnedPosition() uint64 { return r.returned }

// IsCaughtUp reports whether the last round left nothing to read. The caller should wait before the next.
func (r *FeedReader) IsCaughtUp() bool { return r.isCaughtUp }

// GetHorizon returns the last position of a block through which a reader that has caught up has every change.
func (r *FeedReader) GetHorizon() uint64 { return r.horizon }

// ExpectChanges makes the next round ask every shard.
func (r *FeedReader) ExpectChanges() { r.quietCount = 0 }

// HasReachedFirstHorizon reports whether every change that completed before the first round was returned.
// Unlike IsCaughtUp, it becomes true even if one shard has rows past another's horizon in every round.
func (r *FeedReader) HasReachedFirstHorizon() bool {
	return r.firstHorizon != nil && r.returned >= *r.firstHorizon
}

// HasReachedEnd reports whether every change through Scope.Position was returned.
func (r *FeedReader) HasReachedEnd() bool { return r.Position != nil && r.returned >= *r.Position }

func (r *FeedReader) getEnd() uint64 {
	if r.Position == nil {
		return math.MaxUint64
	}
	return *r.Position
}

// BuildQueries implements Reader.
func (r *FeedReader) BuildQueries() (queries []*wire.Query) {
	if r.needsStartCheck {
		query := r.newQuery(r.shards[0].shard)
		query.Position, query.Kind = nil, &wire.Query_Get{Get: &wire.GetQuery{}}
		return []*wire.Query{query}
	}
	r.round = r.round[:0]
	for index, s := range r.shards {
		if r.Position != nil && s.through >= *r.Position || !s.hasRoom() || r.isAheadOfBacklog(s) || r.quietCount >= minQuietRounds && index > 0 {
			continue
		}
		queries, r.round = append(queries, r.buildQuery(s.shard, s.through)), append(r.round, s)
	}
	return queries
}

// isAheadOfBacklog reports whether s has caught up, and another shard has yet to reach it. Asking s would slow that one
// to a page per round trip.
func (r *FeedReader) isAheadOfBacklog(s *feedShard) bool {
	return !s.isTruncated && slices.ContainsFunc(r.shards, func(other *feedShard) bool { return other.isTruncated && other.through < s.through })
}

func (r *FeedReader) buildQuery(shard int, after uint64) *wire.Query {
	query := r.newQuery(shard)
	// The end may be a position that the collection has yet to reach.
	query.Position, query.Kind = nil, &wire.Query_Feed{Feed: &wire.FeedQuery{After: after, Prefix: r.prefix}}
	// A position holds at most one change, so this limit keeps a short range from filling a page with later changes.
	if positionCount := r.getEnd() - after; positionCount < uint64(cmp.Or(query.RowLimit, math.MaxInt32)) {
		query.RowLimit = uint32(positionCount)
	}
	return query
}

// AddAnswers implements Reader.
func (r *FeedReader) AddAnswers(answers []Answer) ([]Row, error) {
	horizon, previousHead := findLowestHorizon(answers), r.head
	if err := checkPosition(r.returned, horizon); err != nil {
		return nil, err
	}
	if r.needsStartCheck {
		r.needsStartCheck, r.horizon = false, horizon
		return nil, nil
	}
	if r.horizon = horizon; r.firstHorizon == nil {
		r.firstHorizon = new(horizon)
	}
	var ownPositions []uint64
	isTruncated := false
	for index, s := range r.round {
		page := answers[index].Page
		if err := s.addPage(page); err != nil {
			return nil, err
		}
		s.through, s.isTruncated, isTruncated = page.ResumePosition, page.IsTruncated, isTruncated || page.IsTruncated
		if r.head = max(r.head, page.Horizon); r.Collection == 0 {
			ownPositions = append(ownPositions, answers[index].LogPosition)
		}
	}
	r.returned = r.getEnd()
	for _, s := range r.shards {
		for slices.Contains(ownPositions, s.through+1) {
			s.through++
		}
		r.returned, r.head = min(r.returned, s.through), max(r.head, s.through)
	}
	rows := r.mergeRows()
	if r.quietCount++; horizon > previousHead || r.returned < r.head {
		r.quietCount = 0
	}
	r.isCaughtUp = !isTruncated && r.returned >= horizon && !slices.ContainsFunc(r.shards, func(s *feedShard) bool { return len(s.rows) > 0 })
	return rows, nil
}

// DiscardRows implements Reader.
func (r *FeedReader) DiscardRows() {
	for _, s := range r.shards {
		if len(s.rows) > 0 {
			s.through = s.rows[0].Position - 1
		}
		s.rows, s.memory = nil, nil
	}
}

// mergeRows returns the rows through r.returned. Each shard of a transaction has all of its events.
func (r *FeedReader) mergeRows() []Row {
	runs := make([][]Row, len(r.shards))
	// eventSources holds, by position, the index of the shard whose events are kept.
	var eventSources map[uint64]int
	for index, s := range r.shards {
		count := 0
		for count < len(s.rows) && s.rows[count].Position <= r.returned {
			count++
		}
		runs[index], s.rows = s.rows[:count:count], s.rows[count:]
		runs[index] = slices.DeleteFunc(runs[index], func(row Row) bool {
			if row.Kind != RowEvent {
				return false
			}
			if eventSources == nil {
				eventSources = map[uint64]int{}
			}
			if _, found := eventSources[row.Position]; !found {
				eventSources[row.Position] = index
			}
			return eventSources[row.Position] != index
		})
	}
	return mergeRuns(runs, func(a, b *Row) int { return compareChanges(*a, *b) })
}
