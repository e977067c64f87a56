package query

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A reader that is several pages behind divides what follows into ranges, so that it can request them together. The
// query of a range is that of the reader with an end: a position for a feed, and a key for a scan.

const (
	// maxRangeCount bounds the ranges that follow from one page.
	maxRangeCount = 12
	// A range has rangeFillPercent of the positions or keys of the last full page, so that it seldom needs two pages.
	rangeFillPercent = 85
)

// HasSameStart reports whether predicted, a result of Reader.PredictQueries, can stand for request.
func HasSameStart(predicted, request *wire.Query) bool {
	switch {
	case predicted.GetFeed() != nil && request.GetFeed() != nil:
		return predicted.GetFeed().After == request.GetFeed().After
	case predicted.GetScan() != nil && request.GetScan() != nil:
		return bytes.Equal(predicted.GetScan().Start, request.GetScan().Start)
	}
	return proto.Equal(predicted, request)
}

// ConvertRangePage makes the page of predicted a page of the same query without an end. It returns false if that is impossible.
func ConvertRangePage(predicted *wire.Query, page *wire.QueryPage) (isConverted bool) {
	end := decodeScanRange(predicted.GetScan()).End
	switch {
	case predicted.GetFeed() != nil && predicted.Position != nil:
		page.IsTruncated = true
		return page.Horizon >= *predicted.Position
	case len(end) > 0 && !page.IsTruncated:
		page.IsTruncated, page.ResumeKey = true, end
	}
	return true
}

// PredictQueries implements Reader.
func (r *FeedReader) PredictQueries(query *wire.Query, page *wire.QueryPage) (queries []*wire.Query) {
	after, shard, end := page.ResumePosition, int(query.Shard), min(page.Horizon, r.getEnd())
	if !page.IsTruncated || after >= r.getEnd() {
		return nil
	}
	if query.Position != nil {
		end = *query.Position
	}
	// A range that ends at a lost position would be refused.
	positionCount := max((after-query.GetFeed().GetAfter())*rangeFillPercent/100, 1)
	if isWorthDividing := end-after > positionCount && !ledger.SpansRestart(query.GetFeed().GetAfter(), end); isWorthDividing {
		for ; after < end && len(queries) < maxRangeCount; after = *queries[len(queries)-1].Position {
			queries = append(queries, r.buildQuery(shard, after))
			queries[len(queries)-1].Position = new(min(after+positionCount, end))
		}
	}
	if after >= r.getEnd() || query.Position != nil && after >= end {
		return queries
	}
	rest := r.buildQuery(shard, after)
	rest.Position = query.Position
	return append(queries, rest)
}

// PredictQueries implements Reader. The last query of an ascending scan asks for the keys that divide its remainder.
func (r *ScanReader) PredictQueries(query *wire.Query, page *wire.QueryPage) (queries []*wire.Query) {
	if !page.IsTruncated || query.Position == nil {
		return nil
	}
	start, end := page.ResumeKey, decodeScanRange(query.GetScan()).End
	for index := 0; index <= len(page.SplitKeys) && !r.isPastEnd(start); index++ {
		next, scanRange := r.buildQuery(int(query.Shard), start), &wire.ScanRange{End: end}
		if index < len(page.SplitKeys) {
			start, scanRange.End = page.SplitKeys[index], page.SplitKeys[index]
		} else if len(end) == 0 {
			scanRange.SplitCount = maxRangeCount
		}
		if !r.IsReversed {
			next.GetScan().ProtoReflect().SetUnknown(wire.Encode(scanRange))
		}
		queries = append(queries, next)
	}
	return queries
}
