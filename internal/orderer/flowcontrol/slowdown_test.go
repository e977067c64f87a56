package flowcontrol

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestBacklogCountsOnlyWorkFromAMissingRelease(t *testing.T) {
	b, env := newTestBudget()
	w := &b.NewSchedule(1, true).Slowdown
	requireStep := func(expected step) {
		t.Helper()
		if w.toVoters.step != expected {
			t.Fatalf("the requested step is %d, expected %d", w.toVoters.step, expected)
		}
	}
	w.NoteAnswered(1, nil)
	w.AddBlock(1, time.Minute, true, nil)
	w.AddBlock(2, time.Minute, false, nil)
	env.advanceClock(5 * time.Minute) // The answered work no longer widens the window.
	w.AddBlock(3, minBacklogWork/2, true, nil)
	requireStep(0)
	w.AddBlock(4, minBacklogWork/2, true, nil)
	requireStep(maxSlowdownStep)
	env.advanceClock(stallTimeout - time.Second)
	w.AddBlock(5, 0, false, nil)
	requireStep(maxSlowdownStep)
	env.advanceClock(time.Second)
	w.AddBlock(6, 3*time.Second, false, nil)
	requireStep(0)
	w.NoteAnswered(2, nil)
	requireStep(maxSlowdownStep)
	w.NoteAnswered(3, nil)
	requireStep(maxSlowdownStep - 1)
	w.NoteAnswered(4, nil)
	requireStep(0)
}

// A member of one collection must not learn how many others are backlogged.
func TestSlowdownDependsOnlyOnItsOwnBacklog(t *testing.T) {
	b, env := newTestBudget()
	for index := range 5 {
		w := &b.NewSchedule(ledger.CollectionID(1+index), true).Slowdown
		w.AddBlock(1, time.Second, true, nil)
		env.advanceClock(TargetLatency)
		w.NoteAnswered(1, nil)
		w.AddBlock(2, 0, true, nil)
		if w.AddBlock(3, 3*time.Second, true, nil); w.toVoters.step != 1 {
			t.Errorf("the step with %d backlogged collections is %d, expected 1", index+1, w.toVoters.step)
		}
	}
}

// Eight collections order blocks that declare almost no work, as fast as their slowdowns allow. One core executes them in turn.
func TestBackloggedCollectionsShareTheExecutors(t *testing.T) {
	const collectionCount, executionTime, minBlockInterval, maxLag = 8, 10 * time.Millisecond, 40 * time.Millisecond, 15 * time.Second
	type collection struct {
		*Slowdown
		deliveredAt   []time.Time
		answeredCount int
	}
	b, env := newTestBudget()
	var collections []*collection
	for index := range collectionCount {
		collections = append(collections, &collection{Slowdown: &b.NewSchedule(ledger.CollectionID(1+index), true).Slowdown, deliveredAt: []time.Time{env.now}, answeredCount: 1})
	}
	var highestLag time.Duration
	for turn := range int(2 * time.Minute / executionTime) {
		env.advanceClock(executionTime)
		for _, c := range collections {
			if env.now.Sub(c.deliveredAt[len(c.deliveredAt)-1]) >= max(minBlockInterval, c.toVoters.step.computeVoteDelay(0, 0)) {
				c.deliveredAt = append(c.deliveredAt, env.now)
				c.AddBlock(uint64(len(c.deliveredAt)), time.Microsecond, true, nil)
			}
		}
		if c := collections[turn%collectionCount]; c.answeredCount < len(c.deliveredAt) {
			highestLag = max(highestLag, env.now.Sub(c.deliveredAt[c.answeredCount]))
			c.answeredCount++
			c.NoteAnswered(uint64(c.answeredCount), nil)
		}
	}
	t.Logf("the highest lag is %v", highestLag)
	if highestLag > maxLag {
		t.Errorf("the highest lag is %v, expected at most %v", highestLag, maxLag)
	}
}

func TestVotersTolerateEveryVoteDelay(t *testing.T) {
	const work = 100 * time.Millisecond
	b, _ := newTestBudget()
	share := b.NewSchedule(1, true)
	for index, expected := range [][2]time.Duration{{0, 0}, {0, 12 * work}, {4 * work, 12 * work}} {
		require.NoError(t, share.Slowdown.HandleRequest(partnerCluster.Orderer(index), &wire.BudgetRequest{Step: 1}))
		if actual := [2]time.Duration{share.Slowdown.NoteProposal(work, 0), share.GetTimeoutExtension()}; actual != expected {
			t.Errorf("with %d requests, the vote delay and the extension are %v, expected %v", index+1, actual, expected)
		}
	}
	requireIntervals(t, share, 0, 0)
}

// The blocks declare almost no work. One is delivered every lagIncrement, and takes twice that.
func TestSlowdownGrowsOnlyWhileExecutorsRelease(t *testing.T) {
	b, env := newTestBudget()
	w := &b.NewSchedule(1, true).Slowdown
	var steps []step
	for height := uint64(1); len(steps) < int(maxSlowdownStep) && height < 100; height++ {
		stepBeforeDelivery := w.toVoters.step
		if w.AddBlock(height, time.Microsecond, true, nil); w.toVoters.step != stepBeforeDelivery {
			t.Fatalf("block %d changes the step from %d to %d without a release", height, stepBeforeDelivery, w.toVoters.step)
		}
		env.advanceClock(lagIncrement)
		if w.NoteAnswered(height/2, nil) && w.toVoters.step != stepBeforeDelivery {
			steps = append(steps, w.toVoters.step)
		}
	}
	if expected := []step{1, 2, 3, 4}; !slices.Equal(steps, expected) {
		t.Errorf("the steps are %v, expected %v", steps, expected)
	}
}

func TestOutageIsNotSustainedLag(t *testing.T) {
	b, env := newTestBudget()
	w := &b.NewSchedule(1, true).Slowdown
	for height := range uint64(30) {
		w.AddBlock(height+1, time.Millisecond, true, nil)
		env.advanceClock(time.Second)
	}
	for height := range uint64(30) {
		if w.NoteAnswered(height+1, nil); w.toVoters.step != 0 {
			t.Fatalf("release %d after an outage causes the step %d", height+1, w.toVoters.step)
		}
		env.advanceClock(100 * time.Millisecond)
	}
}

func TestMeasuredSlowdownExceeds32OnlyWithByteSlowdowns(t *testing.T) {
	for hasByteSlowdowns, expected := range map[bool]step{false: maxSlowdownStep, true: maxByteSlowdownStep} {
		b, _ := newTestBudget()
		w := &b.NewSchedule(1, true).Slowdown
		w.HasByteSlowdowns = hasByteSlowdowns
		w.AddBlock(1, time.Millisecond, true, nil)
		if w.AddBlock(2, minBacklogWork, true, nil); w.toVoters.step != expected {
			t.Errorf("with HasByteSlowdowns %t, the step is %d, expected %d", hasByteSlowdowns, w.toVoters.step, expected)
		}
		if w.NoteAnswered(2, nil); w.toVoters.step != 0 {
			t.Errorf("the step is %d after a drained backlog, expected 0", w.toVoters.step)
		}
	}
}

func TestVoterObeysSlowdownAbove32OnlyWithByteSlowdowns(t *testing.T) {
	const work = 4 * time.Millisecond
	for hasByteSlowdowns, expectedDelay := range map[bool]time.Duration{false: 32 * work, true: 512 * work} {
		b, _ := newTestBudget()
		w := &b.NewSchedule(1, true).Slowdown
		w.HasByteSlowdowns = hasByteSlowdowns
		for requested := maxSlowdownStep; requested <= maxByteSlowdownStep+1; requested++ {
			isValid := requested == maxSlowdownStep || hasByteSlowdowns && requested <= maxByteSlowdownStep
			for index := range 3 {
				if err := w.HandleRequest(partnerCluster.Orderer(index), &wire.BudgetRequest{Step: uint32(requested)}); (err == nil) != isValid {
					t.Errorf("with HasByteSlowdowns %t, a request of step %d has the error %v", hasByteSlowdowns, requested, err)
				}
			}
		}
		if delay := w.NoteProposal(work, work); delay != expectedDelay {
			t.Errorf("with HasByteSlowdowns %t, the vote delay is %v, expected %v", hasByteSlowdowns, delay, expectedDelay)
		}
	}
}

func TestOnlyStepThatNoFormatAllowsShowsMisbehavior(t *testing.T) {
	b, _ := newTestBudget()
	for requested := maxSlowdownStep + 1; requested <= maxByteSlowdownStep+1; requested++ {
		err := b.NewSchedule(1, true).Slowdown.HandleRequest(partnerCluster.Orderer(0), &wire.BudgetRequest{Step: uint32(requested)})
		if errors.Is(err, ErrStepOfLaterFormat) != (requested <= maxByteSlowdownStep) {
			t.Errorf("a request of step %d has the error %v", requested, err)
		}
	}
}
