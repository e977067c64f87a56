package promises

import (
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

// maxCopyAge bounds the time from a request's last call to the admission of a copy. It is twice a submission's lifetime.
const maxCopyAge = 2 * time.Minute

// period is the time from the start of a request's first sent call to the end of its last.
type period struct {
	start, end time.Duration
	// startPosition is the highest position in any receipt at start.
	startPosition uint64
}

// traffic is what the record shows about the copies that one collection has ordered.
type traffic struct {
	periods map[*request]period
	// requests holds the request of each position that a receipt names. Any other position
	// of a cross section has a repeated copy, one that was not executed, or a tentative approval.
	requests      map[uint64]*request
	crossSections []positionRange
}

func (s store) recordTraffic(calls []*call, crossSections map[string][]positionRange, seen observations) {
	for name, state := range s {
		state.traffic = traffic{map[*request]period{}, map[uint64]*request{}, crossSections[name]}
	}
	for _, each := range selectSentCalls(calls) {
		r, state := each.Request, s[each.Request.Collection]
		if state == nil {
			continue
		}
		known, found := state.periods[r]
		if !found || each.Start < known.start {
			known.start, known.startPosition = each.Start, seen.findPosition(observer{anyClient, r.Collection}, each.Start)
		}
		known.end = max(known.end, each.End)
		if state.periods[r] = known; each.hasReceipt() {
			state.requests[each.Position] = r
		}
	}
}

// mayFollowDeclaredWrite reports whether an approval between firstPosition and last, tentative or not, may follow
// a transaction of its own section that declares a write of a selected key.
func (t *traffic) mayFollowDeclaredWrite(isSelected func(key string) bool, firstPosition uint64, last *call) bool {
	declaresWrite := func(r *request) bool { return slices.ContainsFunc(r.listWrittenKeys(), isSelected) }
	start := t.periods[last.Request].start
	if earlier := t.requests[firstPosition-1]; earlier != nil {
		start = min(start, t.periods[earlier].start)
	}
	hasLiveCopy := false
	for r, sent := range t.periods {
		hasLiveCopy = hasLiveCopy || sent.start <= last.End && start <= sent.end+maxCopyAge && declaresWrite(r)
	}
	for _, section := range t.crossSections {
		hasWrite := false
		for position := section.First; position < section.End && position <= last.Position && section.End > firstPosition; position++ {
			r := t.requests[position]
			if hasWrite && position >= firstPosition && (r == nil || r.hasOperation("approve")) {
				return true
			}
			hasWrite = hasWrite || r == nil && hasLiveCopy || r != nil && declaresWrite(r)
		}
	}
	return false
}

// findFirstApproval returns the lowest position among the members' latest approvals.
func (s *contractState) findFirstApproval() uint64 {
	position := uint64(math.MaxUint64)
	for _, each := range s.approvals {
		position = min(position, each.position)
	}
	return position
}

// The three approvals have the positions 10, 20 and 30.
func TestCheckerRequiresDeclaredWriteInSectionOfApproval(t *testing.T) {
	for _, c := range []struct {
		name, key                    string
		start                        time.Duration
		position                     uint64
		section                      positionRange
		excusesRefusal, excusesDelay bool
	}{
		{"write in the last section", "item/9", time.Hour, 29, positionRange{29, 31}, true, true},
		{"write of another key", "item/8", time.Hour, 29, positionRange{29, 31}, false, false},
		{"write just before the section", "item/9", time.Hour, 29, positionRange{30, 31}, false, false},
		{"write after the approval", "item/9", time.Hour, 31, positionRange{30, 32}, false, false},
		{"write before the first approval", "item/9", time.Hour, 9, positionRange{9, 11}, false, false},
		{"write before the second approval", "item/9", time.Hour, 19, positionRange{19, 21}, false, true},
		{"write before a tentative approval", "item/9", time.Hour, 25, positionRange{25, 27}, false, true},
		{"write alone in its section", "item/9", time.Hour, 25, positionRange{25, 26}, false, false},
		{"repeated copy", "item/9", time.Hour, 1, positionRange{29, 31}, true, true},
		{"expired copy", "item/9", 0, 1, positionRange{29, 31}, false, false},
		{"later write", "item/9", 2 * time.Hour, 40, positionRange{29, 31}, false, false},
	} {
		for isRefused, isExcused := range map[bool]bool{true: c.excusesRefusal, false: c.excusesDelay} {
			calls := []*call{{
				Request: &request{
					Credential: &credential{Name: "a/0", Company: "a"}, Collection: "all", IdempotencyKey: "write",
					Operations: []operation{{Kind: "copy", Key: "absent", To: []string{c.key}}},
				},
				Start: c.start, End: c.start + time.Second, Position: c.position,
				result: result{Status: client.StatusRefused, Reason: client.ReasonSourceAbsent},
			}}
			for index, company := range exampleLayout.Members["all"] {
				calls = append(calls, &call{
					Request: buildApproval(&credential{Company: company}, "all", 1),
					Start:   time.Hour, End: time.Hour + time.Second, Position: uint64(10 + 10*index),
					result: result{Status: client.StatusApplied}, IsAwaitingMembers: true,
				})
			}
			if isRefused {
				calls[len(calls)-1].result = result{Status: client.StatusRefused, Reason: client.ReasonConditionFailed}
			}
			violations := checkHistory(exampleLayout, history{Calls: calls, CrossSections: map[string][]positionRange{"all": {c.section}}})
			if isExcused != (len(violations) == 0) || !isExcused && violations[0].promise != promiseReplay {
				t.Errorf("%s, isRefused %t: the violations are %v, expected isExcused=%t", c.name, isRefused, violations, isExcused)
			}
		}
	}
}
