package promises

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
)

// maxCopyAge bounds the time from a request's last call to the admission of a copy. It is twice a submission's lifetime.
const maxCopyAge = 2 * time.Minute

// period is the time from the start of a request's first sent call to the end of its last.
type period struct{ start, end time.Duration }

func (s store) recordPeriods(calls []*call) {
	for _, state := range s {
		state.periods = map[*request]period{}
	}
	for _, each := range calls {
		if state := s[each.Request.Collection]; state != nil && each.Status != client.StatusNotSent {
			known, found := state.periods[each.Request]
			if !found {
				known.start = each.Start
			}
			state.periods[each.Request] = period{min(known.start, each.Start), max(known.end, each.End)}
		}
	}
}

// hasDeclaredWrite reports whether a request that declares a write of a selected key can have been admitted between start and end.
func (s *contractState) hasDeclaredWrite(isSelected func(key string) bool, start, end time.Duration) bool {
	for r, sent := range s.periods {
		if sent.start <= end && start <= sent.end+maxCopyAge && slices.ContainsFunc(r.listWrittenKeys(), isSelected) {
			return true
		}
	}
	return false
}

// findProposalStart returns the start of the first approval of the generation that c approves.
func (s *contractState) findProposalStart(c *call, generation int64) time.Duration {
	start := c.Start
	for r, sent := range s.periods {
		if r.hasOperation("approve") && r.Operations[0].Amount == generation {
			start = min(start, sent.start)
		}
	}
	return start
}

func TestCheckerRequiresDeclaredWriteForDelayedApproval(t *testing.T) {
	for _, c := range []struct {
		name, key   string
		start       time.Duration
		isJustified bool
	}{
		{"concurrent write", "item/9", time.Hour, true},
		{"write of another key", "item/8", time.Hour, false},
		{"expired write", "item/9", 0, false},
		{"later write", "item/9", 2 * time.Hour, false},
	} {
		for _, isRefused := range []bool{false, true} {
			write := &call{
				Request: &request{
					Credential: &credential{Name: "a/0", Company: "a"}, Collection: "all", IdempotencyKey: "write",
					Operations: []operation{{Kind: "copy", Key: "absent", To: []string{c.key}}},
				},
				Start: c.start, End: c.start + time.Second, Position: 1,
				result: result{Status: client.StatusRefused, Reason: client.ReasonSourceAbsent},
			}
			if c.start > time.Hour {
				write.Position = 10
			}
			calls := map[string]*call{"write": write}
			var last *call
			for index, company := range exampleLayout.Members["all"] {
				last = &call{
					Request: &request{
						Credential: &credential{Company: company}, Collection: "all", IdempotencyKey: company,
						Operations: []operation{{Kind: "approve", Amount: 1}},
					},
					Start: time.Hour, End: time.Hour + time.Second, Position: uint64(2 + index),
					result: result{Status: client.StatusApplied}, IsAwaitingMembers: true,
				}
				calls[company] = last
			}
			if isRefused {
				last.result = result{Status: client.StatusRefused, Reason: client.ReasonConditionFailed}
			}
			expected := []string{promiseReplay}
			if c.isJustified {
				expected = nil
			}
			if actual := listViolatedPromises(calls); !slices.Equal(actual, expected) {
				t.Errorf("%s, isRefused %t: the violations are %q, expected %q", c.name, isRefused, actual, expected)
			}
		}
	}
}
