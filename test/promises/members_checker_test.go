package promises

import (
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/client"
)

// memberChange took effect after PositionBefore, and by PositionAfter and End.
type memberChange struct {
	Collection, Company           string
	IsRemoval                     bool
	PositionBefore, PositionAfter uint64
	End                           time.Duration
}

func (s store) recordMemberChangesAndRetentions(h history) {
	for _, change := range h.MemberChanges {
		s[change.Collection].memberChanges = append(s[change.Collection].memberChanges, change)
	}
	for collection, retention := range h.Retentions {
		s[collection].retention = retention
	}
}

// findMemberChange returns nil if company was never added, or never removed.
func (s *collectionState) findMemberChange(company string, isRemoval bool) *memberChange {
	for _, change := range s.memberChanges {
		if change.Company == company && change.IsRemoval == isRemoval {
			return &change
		}
	}
	return nil
}

// listMembersAt counts a company as a member while its addition or removal is in progress.
func (s *collectionState) listMembersAt(position uint64) []string {
	return slices.DeleteFunc(slices.Clone(s.members), func(company string) bool {
		addition, removal := s.findMemberChange(company, false), s.findMemberChange(company, true)
		return addition != nil && position < addition.PositionBefore || removal != nil && position > removal.PositionAfter
	})
}

func (c *checker) isSentAfterRemoval(r *request) bool {
	state := c.records[r.Collection]
	removal := state.findMemberChange(r.Credential.Company, true)
	return removal != nil && state.periods[r].start > removal.End
}

func (c *checker) checkCallOfMember(each *call) {
	r := each.Request
	if each.hasReceipt() && (c.isSentAfterRemoval(r) || !slices.Contains(c.records[r.Collection].listMembersAt(each.Position), r.Credential.Company)) {
		c.addViolation(promiseMembersOnly, "%s", each)
	}
}

// checkQueryOfMember requires that an answer has no state and no change from a position at which its company was no member.
func (c *checker) checkQueryOfMember(q *query) {
	positions := slices.Clone(q.Positions)
	if q.Kind == queryHistory || q.Kind == queryFeed {
		for _, each := range q.Items {
			positions = append(positions, each.Position)
		}
	}
	for _, position := range positions {
		if !slices.Contains(c.records[q.Collection].listMembersAt(position), q.Credential.Company) {
			c.addViolation(promiseMembersOnly, "%s shows position %d", q, position)
			return
		}
	}
}

// endsAtDeletionBeforeAddition reports whether q is an added member's history that omits only what ends with a deletion
// from before the addition. That member has no such key, so its history is complete without history_pruned.
func (c *checker) endsAtDeletionBeforeAddition(q *query, position uint64) bool {
	addition := c.records[q.Collection].findMemberChange(q.Credential.Company, false)
	if q.Kind != queryHistory || addition == nil {
		return false
	}
	versions := c.records.answerQuery(q, position)
	return len(q.Items) < len(versions) && !versions[len(q.Items)].Writes[0].Exists && versions[len(q.Items)].Position <= addition.PositionAfter
}

// findRetainedPosition returns a position from which company must have the history of collection at the given time.
func (c *checker) findRetainedPosition(collection, company string, at time.Duration) (position uint64) {
	state := c.records[collection]
	if addition := state.findMemberChange(company, false); addition != nil {
		position = addition.PositionAfter
	}
	if state.retention == 0 {
		return position
	}
	return max(position, c.findUnexpiredPosition(collection, at))
}

// findUnexpiredPosition returns a position that the retention of collection has not passed at the given time.
func (c *checker) findUnexpiredPosition(collection string, at time.Duration) uint64 {
	for _, each := range c.logs[collection] {
		if each.earliestStart > at-c.records[collection].retention {
			return each.Position
		}
	}
	return math.MaxUint64
}

// checkPrunedQuery requires that q needed a position that an addition or the retention can have passed.
func (c *checker) checkPrunedQuery(q *query) {
	needed := uint64(math.MaxUint64)
	switch {
	case q.Kind == queryFeed:
		needed = slices.Max(append([]uint64{q.After}, q.Positions...))
	case q.Kind == queryOutcome:
		for _, each := range c.records.answerQuery(q, needed) {
			needed = each.Position
		}
	case len(q.Positions) > 0:
		needed = q.Positions[0]
	case q.At != nil:
		needed = *q.At
	}
	if q.Kind == queryHistory {
		if needed == math.MaxUint64 {
			// The failure does not show the position that was read, so this is a lower bound.
			needed = c.observations.findPosition(observer{q.ClientIndex, q.Collection}, q.Start)
		}
		// The retained versions come first.
		remaining := c.records.answerQuery(q, needed)
		needed = append(remaining[min(len(q.Items), len(remaining)):], item{})[0].Position
	}
	if retained := c.findRetainedPosition(q.Collection, q.Credential.Company, q.End); needed >= retained || q.EarliestPosition > retained {
		c.addViolation(promiseRetention, "%s needed position %d, and those from %d are retained", q, needed, retained)
	}
}

// checkPrunedRetry requires that only the retry of a request that is older than the retention has no receipt for that reason.
func (c *checker) checkPrunedRetry(each *call) {
	if each.Reason != client.ReasonHistoryPruned {
		return
	}
	if state := c.records[each.Request.Collection]; state.retention == 0 || each.End-state.periods[each.Request].start < state.retention {
		c.addViolation(promiseRetention, "%s", each)
	}
}
