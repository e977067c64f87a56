package promises

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// checkQuery compares an answer with the replayed model at the answer's position.
func (c *checker) checkQuery(q *query) {
	// A feed with an empty range needs no node.
	isAnswered := len(q.Items) > 0 || q.Failure == "" && (q.Kind != queryFeed || q.At == nil || *q.At > q.After)
	switch {
	case !q.isAuthorized():
		if isAnswered {
			c.addViolation(promiseAuthorization, "%s", q)
		}
		return
	case isAnswered && q.Credential.isRevokedAt(q.Start):
		c.addViolation(promiseRevocation, "%s", q)
	case q.Failure == failureUnauthorized && !q.Credential.mayBeRevokedAt(q.End):
		c.addViolation(promiseAuthorization, "%s", q)
	case q.Failure == failurePruned:
		c.checkPrunedQuery(q)
	case !slices.Contains([]string{"", failureUnauthorized, failureUnavailable}, q.Failure):
		c.addViolation(promiseQueryFailure, "%s", q)
	}
	if isAnswered {
		c.checkQueryOfMember(q)
	}
	for _, each := range q.Items {
		if q.Kind != queryGet && q.Kind != queryScan && q.Kind != queryMirror && !c.hasExactlyReadableEntries(each.Dependencies, q.Collection, q.Credential) {
			c.addViolation(promiseCompleteID, "%s has the ID %d%v", q, each.Position, each.Dependencies)
		}
	}
	if len(q.Positions) == 0 {
		return
	}
	position, isComplete := q.Positions[0], q.Failure == ""
	if slices.Max(q.Positions) != slices.Min(q.Positions) || q.At != nil && isComplete && position != *q.At {
		c.addViolation(promiseQueryPosition, "%s", q)
	}
	seer := observer{anyClient, q.Collection}
	if q.Via != "" {
		seer.clientIndex = q.ClientIndex
	}
	if bound := c.observations.findPosition(seer, q.Start); q.At == nil && q.Kind != queryFeed && position < bound {
		c.addViolation(promiseQueryFresh, "%s began after a receipt with position %d", q, bound)
	}
	modeled := c.hidePurgedVersions(q, position, c.applyExpiry(q, position, c.records.answerQuery(q, position)))
	actual, expected, promise := formatItems(q.Items), formatItems(modeled), promiseQueryContent
	switch {
	case q.Kind == queryFeed:
		promise = promiseFeed
	case q.ClientIndex == mirrorIndex:
		promise = promiseMirror
	case !isComplete || c.endsAtDeletionBeforeAddition(q, position):
		expected = expected[:min(len(actual), len(expected))]
	}
	index := 0
	for index < min(len(actual), len(expected)) && actual[index] == expected[index] {
		index++
	}
	if actual, expected = actual[index:], expected[index:]; len(actual)+len(expected) > 0 {
		c.addViolation(promise, "%s has from index %d the items %q, expected %q", q, index, actual[:min(len(actual), 2)], expected[:min(len(expected), 2)])
	}
}

// formatItems omits Time, which the model does not know.
func formatItems(items []item) (texts []string) {
	for _, each := range items {
		texts = append(texts, fmt.Sprintf("%d%v %v %+v %+v", each.Position, each.Dependencies, each.Author, each.Writes, each.result))
	}
	return texts
}

// answerQuery returns the items that the manual specifies for q at position.
func (s store) answerQuery(q *query, position uint64) (items []item) {
	state := s[q.Collection]
	countChanges := func(through uint64) int {
		return sort.Search(len(state.changes), func(index int) bool { return state.changes[index].Position > through })
	}
	switch q.Kind {
	case queryGet:
		for _, key := range q.Keys {
			items = append(items, item{Writes: []record{{key, s.readAt(q.Collection, key, position)}}})
		}
	case queryScan:
		for _, key := range slices.Sorted(maps.Keys(state.versions)) {
			isInRange := strings.HasPrefix(key, q.Key) && key >= q.StartKey && (q.EndKey == "" || key < q.EndKey)
			if current := s.readAt(q.Collection, key, position); current.Exists && isInRange {
				items = append(items, item{Writes: []record{{key, current}}})
			}
		}
		if q.IsReversed {
			slices.Reverse(items)
		}
	case queryMirror:
		for _, change := range state.changes[:countChanges(position)] {
			change.Dependencies = nil
			items = append(items, change)
		}
	case queryHistory:
		for _, version := range slices.Backward(state.versions[q.Key]) {
			if change := state.changes[countChanges(version.Position)-1]; version.Position <= position {
				change.Writes, change.Events = []record{{q.Key, version}}, ""
				items = append(items, change)
			}
		}
	case queryFeed:
		for _, change := range state.changes[countChanges(min(q.After, position)):countChanges(position)] {
			change.Writes = slices.DeleteFunc(slices.Clone(change.Writes), func(write record) bool { return !strings.HasPrefix(write.Key, q.Key) })
			if !q.Credential.coversKeys(false, "") {
				change.Events = ""
			}
			if q.Key == "" || len(change.Writes) > 0 {
				items = append(items, change)
			}
		}
	case queryOutcome:
		for _, each := range state.outcomes[outcomeKey{q.Credential.getAuthor(), q.Key}] {
			shown := item{Position: each.Position, Dependencies: each.Dependencies, result: each.result}
			if !q.Credential.coversKeys(false, "") {
				shown.Values, shown.Message, shown.Events = nil, "", ""
			}
			if each.Position <= position {
				items = append(items, shown)
			}
		}
	}
	for index := range items {
		items[index].Dependencies = maps.Clone(items[index].Dependencies)
		maps.DeleteFunc(items[index].Dependencies, func(name string, _ uint64) bool { return !q.Credential.canRead(name) })
	}
	return items
}

// checkBlockTimes requires that all answers give a transaction one time, which does not decrease with the position.
func (c *checker) checkBlockTimes(queries []*query, resolution time.Duration) {
	type timestamp struct {
		position uint64
		time     time.Time
	}
	timestamps := map[string][]timestamp{}
	for _, q := range queries {
		for _, each := range q.Items {
			if q.Kind == queryHistory || q.Kind == queryFeed || q.Kind == queryMirror && resolution >= mirrorResolution {
				timestamps[q.Collection] = append(timestamps[q.Collection], timestamp{each.Position, each.Time.Truncate(resolution)})
			}
		}
	}
	for collection, list := range timestamps {
		slices.SortFunc(list, func(a, b timestamp) int { return cmp.Compare(a.position, b.position) })
		for index, each := range list {
			previous := list[max(index-1, 0)]
			if each.time.IsZero() || each.time.Before(previous.time) || each.position == previous.position && !each.time.Equal(previous.time) {
				c.addViolation(promiseBlockTime, "%s has %v and %v", collection, previous, each)
			}
		}
	}
}
