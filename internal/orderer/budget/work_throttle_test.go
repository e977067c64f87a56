package budget

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestBacklogCountsOnlyWorkAfterAMissingRelease(t *testing.T) {
	b, env := newTestBudget()
	w := &b.NewShare(1).Work
	requireStep := func(expected step) {
		t.Helper()
		if w.toVoters.step != expected {
			t.Fatalf("the requested step is %d, expected %d", w.toVoters.step, expected)
		}
	}
	w.NoteAnswered(1, nil)
	w.AddBlock(1, time.Minute, true, nil)
	w.AddBlock(2, time.Minute, false, nil)
	w.AddBlock(3, time.Minute, true, nil)
	requireStep(0)
	w.AddBlock(4, maxBacklogWork, true, nil)
	requireStep(1)
	for index := range 3 {
		other := &b.NewShare(ledger.CollectionID(2 + index)).Work
		other.AddBlock(1, 0, true, nil)
		other.AddBlock(2, maxBacklogWork, true, nil)
	}
	w.AddBlock(5, 0, false, nil)
	requireStep(3)
	env.advanceClock(stallTimeout - time.Second)
	w.AddBlock(6, 0, false, nil)
	requireStep(3)
	env.advanceClock(time.Second)
	w.AddBlock(7, 0, false, nil)
	requireStep(0)
	w.NoteAnswered(2, nil)
	requireStep(1)
	w.NoteAnswered(3, nil)
	requireStep(0)
}

func TestVotersTolerateEveryVoteDelay(t *testing.T) {
	const work = 100 * time.Millisecond
	b, _ := newTestBudget()
	share := b.NewShare(1)
	for index, expected := range [][2]time.Duration{{0, 0}, {0, 12 * work}, {4 * work, 12 * work}} {
		require.NoError(t, share.Work.HandleRequest(partnerCluster.Orderer(index), &wire.BudgetRequest{Step: 1}))
		if actual := [2]time.Duration{share.Work.NoteProposal(work, 0), share.GetTimeoutExtension()}; actual != expected {
			t.Errorf("with %d requests, the vote delay and the extension are %v, expected %v", index+1, actual, expected)
		}
	}
	requireIntervals(t, share, 0, 0)
}

func TestSlowdownGrowsOnlyWhileExecutorsRelease(t *testing.T) {
	b, _ := newTestBudget()
	w := &b.NewShare(1).Work
	for index, work := range []time.Duration{0, minMarkerWork, minMarkerWork, maxBacklogWork, time.Minute} {
		w.AddBlock(uint64(index+1), work, true, nil)
	}
	w.NoteAnswered(1, nil)
	w.AddBlock(6, 2*escalationWork+minMarkerWork, true, nil)
	stepBeforeRelease := w.toVoters.step
	if w.NoteAnswered(2, nil); stepBeforeRelease != 1 || w.toVoters.step != 3 {
		t.Errorf("the steps before and after the release are %d and %d, expected 1 and 3", stepBeforeRelease, w.toVoters.step)
	}
}

func TestOutageIsNotSustainedLag(t *testing.T) {
	b, env := newTestBudget()
	w := &b.NewShare(1).Work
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

// Each block declares 1 ms of work and takes 3 s, while one is delivered every second.
func TestMeasuredSlowdownExceeds32OnlyWithByteSlowdowns(t *testing.T) {
	for hasByteSlowdowns, expected := range map[bool]step{false: maxSlowdownStep, true: maxByteSlowdownStep} {
		b, env := newTestBudget()
		w := &b.NewShare(1).Work
		w.HasByteSlowdowns = hasByteSlowdowns
		for second := range uint64(4) {
			w.NoteAnswered(second/3, nil)
			w.AddBlock(second+1, time.Millisecond, true, nil)
			env.advanceClock(time.Second)
		}
		if w.toVoters.step != expected {
			t.Errorf("with HasByteSlowdowns %t, the step is %d, expected %d", hasByteSlowdowns, w.toVoters.step, expected)
		}
		if w.NoteAnswered(4, nil); w.toVoters.step != 0 {
			t.Errorf("the step is %d after one late release and a drained backlog, expected 0", w.toVoters.step)
		}
	}
}

func TestVoterObeysSlowdownAbove32OnlyWithByteSlowdowns(t *testing.T) {
	const work = 4 * time.Millisecond
	for hasByteSlowdowns, expectedDelay := range map[bool]time.Duration{false: 32 * work, true: 512 * work} {
		b, _ := newTestBudget()
		w := &b.NewShare(1).Work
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
		err := b.NewShare(1).Work.HandleRequest(partnerCluster.Orderer(0), &wire.BudgetRequest{Step: uint32(requested)})
		if errors.Is(err, ErrStepOfLaterFormat) != (requested <= maxByteSlowdownStep) {
			t.Errorf("a request of step %d has the error %v", requested, err)
		}
	}
}
