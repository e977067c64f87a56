package consensus_test

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (w *world) forEachVoter(run func(*testVoter)) {
	for _, id := range w.committee.Voters {
		run(w.voters[id])
	}
}

func TestExhaustedChangeBudgetSuppressesOnlyTimeouts(t *testing.T) {
	const term = 5
	complainAboutDelay := func(w *world) { w.forEachVoter((*testVoter).ComplainAboutDelay) }
	for name, test := range map[string]struct {
		injectFault  func(*world)
		expectedTerm uint64
	}{
		"timeout": {complainAboutDelay, term},
		"timeout 2 s later": {func(w *world) {
			w.RunFor(2 * time.Second)
			complainAboutDelay(w)
		}, term + 1},
		"f+1 complaints": {func(w *world) {
			w.getLeader(term + 1).Complain()
			w.getLeader(term + 2).Complain()
		}, term + 1},
		"disconnected leader": {func(w *world) {
			w.FindHost(w.committee.GetLeader(term)).Crash()
			w.RunFor(50 * time.Millisecond)
			complainAboutDelay(w)
		}, term + 1},
		"invalid proposal": {func(w *world) {
			w.forEachVoter(func(v *testVoter) { v.verdict, v.received = errors.New("invalid block"), w.buildBatch(1) })
			w.getLeader(term).pending = []*ledger.Batch{w.buildBatch(1)}
			w.getLeader(term).Advance()
			w.RunUntil(50*time.Millisecond, func() bool { return w.getLeader(term+1).GetTerm() > term })
			w.forEachVoter(func(v *testVoter) { v.verdict = nil })
		}, term + 1},
	} {
		w := newWorld(t, newFixture(1))
		for range term - 1 {
			w.forEachVoter((*testVoter).Complain)
			w.RunFor(50 * time.Millisecond)
		}
		test.injectFault(w)
		w.RunFor(50 * time.Millisecond)
		if actual := w.getLeader(term + 1).GetTerm(); actual != test.expectedTerm {
			t.Errorf("%s: the term is %d, expected %d", name, actual, test.expectedTerm)
		}
	}
}

// No finalize vote arrives, and the voters measure an overload only after their timers have started.
func TestRunningTimeoutIncludesLaterExtension(t *testing.T) {
	w := newWorld(t, newFixture(2))
	w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.GetVotes().GetKind() != kindFinalize
	}
	leader, start := w.getLeader(1), w.GetElapsed()
	leader.pending = []*ledger.Batch{w.buildBatch(1)}
	leader.Advance()
	w.RunFor(50 * time.Millisecond)
	w.forEachVoter(func(v *testVoter) { v.timeoutExtension = time.Second })
	w.RunUntil(time.Minute, func() bool { return leader.GetTerm() > 1 })
	if elapsed := w.GetElapsed() - start; elapsed < 1300*time.Millisecond || elapsed > 1400*time.Millisecond {
		t.Errorf("the term ended after %v, expected the leader timeout of 300 ms and the extension of 1 s", elapsed)
	}
}
