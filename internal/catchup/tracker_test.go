package catchup

import (
	"math"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

const never = 100

func findLowestHeight(isAccepted func(height uint64) bool) (height uint64) {
	for height < never && !isAccepted(height) {
		height++
	}
	return height
}

func TestTrackerRequiresHeightsOfQuorum(t *testing.T) {
	type answer struct {
		source       ledger.NodeID
		height       uint64
		isRecovering bool
	}
	for name, test := range map[string]struct {
		answers                                     []answer
		provedHeight, expectedHeight, expectedOfAll uint64
	}{
		"one source understates":     {[]answer{{3, 0, false}, {4, 12, false}}, 0, 11, 12},
		"one source overstates":      {[]answer{{3, math.MaxUint64, false}, {4, 12, false}}, 0, 12, never},
		"a repeated answer":          {[]answer{{2, 11, false}}, 0, never, never},
		"a node that is no source":   {[]answer{{5, 0, false}}, 0, never, never},
		"recovering sources":         {[]answer{{3, 0, true}, {4, 20, true}}, 0, never, 20},
		"a source recovers":          {[]answer{{3, 0, true}, {3, 30, false}}, 0, 30, never},
		"a source loses its disk":    {[]answer{{3, 30, false}, {3, 0, true}}, 0, 30, never},
		"a source advances":          {[]answer{{3, 30, false}, {3, 40, false}}, 0, 30, never},
		"a source loses some writes": {[]answer{{3, 30, false}, {3, 20, false}}, 0, 20, never},
		"a proved height":            {[]answer{{3, 0, false}, {4, 0, false}}, 50, 50, 50},
	} {
		tracker := NewTracker([]ledger.NodeID{1, 2, 3, 4}, RequireCount(3))
		for _, a := range append([]answer{{1, 10, false}, {2, 11, false}}, test.answers...) {
			tracker.RecordAnswer(a.source, Answer{Height: a.height, IsRecovering: a.isRecovering})
		}
		tracker.RecordProvedHeight(test.provedHeight)
		if height := findLowestHeight(tracker.IsCaughtUp); height != test.expectedHeight {
			t.Errorf("%s: caught up from height %d, expected %d", name, height, test.expectedHeight)
		}
		if height := findLowestHeight(tracker.HasReachedAll); height != test.expectedOfAll {
			t.Errorf("%s: all sources are reached from height %d, expected %d", name, height, test.expectedOfAll)
		}
		if tracker.HasQuorum() != (test.expectedHeight != never) {
			t.Errorf("%s: HasQuorum is %v", name, tracker.HasQuorum())
		}
	}
}

func TestPendingSourcesAreSilentRecoveringOrAhead(t *testing.T) {
	tracker := NewTracker([]ledger.NodeID{1, 2, 3, 4}, RequireCount(3))
	tracker.RecordAnswer(1, Answer{Height: 5})
	tracker.RecordAnswer(2, Answer{Height: 6})
	tracker.RecordAnswer(3, Answer{IsRecovering: true})
	if pending, expected := tracker.ListPending(5), []ledger.NodeID{2, 3, 4}; !slices.Equal(pending, expected) {
		t.Errorf("pending sources are %d, expected %d", pending, expected)
	}
}
