package promises

import (
	"math"
	"time"

	"pinegate.example/cordon/client"
)

// With a retention, an absent key counts as deleted at the collection's earliest position, unless it was deleted later.
// The model does not know that position. It requires one per transaction and collection, which the retention can have passed,
// and which does not decrease along the collection's own log.

// earliestRange bounds the earliest position of a collection, as one transaction has seen it.
type earliestRange struct{ minimum, maximum uint64 }

// mayHaveExpired reports whether the earliest position of collection can have reached position by the given time.
func (c *checker) mayHaveExpired(collection string, position uint64, at time.Duration) bool {
	return c.records[collection].retention > 0 && position <= c.findUnexpiredPosition(collection, at)
}

// getEarliestRange takes the From of an operation.
func (t *transaction) getEarliestRange(dependency string) *earliestRange {
	if t.earliestRanges[dependency] == nil {
		t.earliestRanges[dependency] = &earliestRange{t.state.minEarliestPosition, t.call.Position - 1}
		if dependency != "" {
			t.earliestRanges[dependency] = &earliestRange{0, t.call.Dependencies[dependency]}
		}
	}
	return t.earliestRanges[dependency]
}

// resolveAbsentPosition returns the position of a key that is absent since deletedPosition. The receipt says that it is from
// claimed.minimum to claimed.maximum, and the result is in that range if the retention and the earlier reads allow it.
func (t *transaction) resolveAbsentPosition(dependency string, deletedPosition uint64, claimed earliestRange) uint64 {
	bounds, collection := t.getEarliestRange(dependency), dependency
	if dependency == "" {
		collection = t.call.Request.Collection
	}
	if claimed.minimum > max(deletedPosition, bounds.minimum) && claimed.minimum <= bounds.maximum && t.checker.mayHaveExpired(collection, claimed.minimum, t.call.End) {
		if bounds.minimum = claimed.minimum; dependency == "" {
			t.state.minEarliestPosition = claimed.minimum
		}
	}
	bounds.maximum = min(bounds.maximum, claimed.maximum)
	return max(deletedPosition, bounds.minimum)
}

// readWithEarliestPosition returns the record of o, which is the operation at index, and whose first value has valueIndex in the receipt.
func (t *transaction) readWithEarliestPosition(o operation, index, valueIndex int) value {
	current, c, claimed := t.readRecord(o.From, o.Key), t.call, earliestRange{0, math.MaxUint64}
	switch {
	case current.Exists:
		return current
	case o.Kind == "get" && valueIndex < len(c.Values):
		claimed = earliestRange{c.Values[valueIndex].Position, c.Values[valueIndex].Position}
	case o.Kind != "require-unchanged-since":
	case c.Reason == client.ReasonConditionFailed && c.OperationIndex == index:
		claimed.minimum = o.Position + 1
	default:
		claimed.maximum = o.Position
	}
	current.Position = t.resolveAbsentPosition(o.From, current.Position, claimed)
	return current
}

// applyExpiry returns the expected items of q at position without what q shows to have expired, if the retention allows that.
func (c *checker) applyExpiry(q *query, position uint64, expected []item) []item {
	switch q.Kind {
	case queryGet:
		for index, each := range q.Items[:min(len(q.Items), len(expected))] {
			modeled, shownPosition := &expected[index].Writes[0], each.Writes[0].Position
			if !modeled.Exists && modeled.Position < shownPosition && shownPosition <= position && c.mayHaveExpired(q.Collection, shownPosition, q.End) {
				modeled.Position = shownPosition
			}
		}
	case queryHistory:
		if count := len(q.Items); count < len(expected) && !expected[count].Writes[0].Exists && c.mayHaveExpired(q.Collection, expected[count].Position, q.End) {
			return expected[:count]
		}
	}
	return expected
}
