package apply

import (
	"runtime"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/wire"
)

// A section executes serially. When it reaches a call, it first precomputes, on several cores, those calls of the next window of
// transactions whose records no earlier transaction of the window declares as written. The serial pass still makes every check and
// every write, and adopts a precomputed effect only if its inputs are current. The selection below therefore affects only the speed.
// See journal/parallel-calls.md.
const (
	maxWindowTransactions = 256
	// maxWindowSteps bounds the memory of a window's effects, since a step allocates at most 16 bytes.
	maxWindowSteps = 8 << 20
	// A call with more than maxParallelSteps is not precomputed, so that endless calls occupy one core for each collection.
	maxParallelSteps = 300_000
	// minStepsPerGoroutine keeps a few short calls from paying for the wake-up of a thread.
	minStepsPerGoroutine = 16_000
)

// activeHelperCount counts the additional goroutines of all collections' windows, and stays below the number of cores.
var activeHelperCount atomic.Int32

// callWindow holds the precomputed calls among the transactions of a section from firstIndex and before endIndex.
type callWindow struct {
	firstIndex, endIndex int
	// calls is aligned with those transactions.
	calls []contract.Precomputed
	// writerEnds holds, by slot, the index after the last transaction so far that may write it.
	writerEnds []int32
}

func (r *Run) canPrecompute(t *plan.Transaction) bool {
	return t.IsAdmitted() && t.Body.HasCall() && r.environment.Rules.DeclaresSteps && t.Steps <= maxParallelSteps && !t.IsOutsideSlice &&
		!t.HasInvalidRead && !t.Body.HasUnboundCall() && !t.Body.UsesMessages && !r.state.revocations.isRevoked(t.Opened)
}

// findPrecomputed returns nil or an execution of the transaction at index. Indexes must ascend.
func (r *Run) findPrecomputed(s *sectionRun, index int) *contract.Precomputed {
	w := &s.window
	if index >= w.endIndex {
		if !r.canPrecompute(&s.Transactions[index]) {
			return nil
		}
		r.precomputeWindow(s, index)
	}
	return &w.calls[index-w.firstIndex]
}

// selectCalls starts the window at firstIndex, and returns the indexes and the total steps of its independent calls.
func (r *Run) selectCalls(s *sectionRun, firstIndex int) (indexes []int, stepCount int) {
	w := &s.window
	if w.writerEnds == nil {
		w.writerEnds = make([]int32, len(s.Keys))
	}
	lastEnd := min(firstIndex+maxWindowTransactions, len(s.Transactions))
	for w.firstIndex, w.endIndex = firstIndex, firstIndex; w.endIndex < lastEnd && stepCount < maxWindowSteps; w.endIndex++ {
		t := &s.Transactions[w.endIndex]
		isIndependent := r.canPrecompute(t)
		for keyIndex, slot := range t.Slots {
			isIndependent = isIndependent && int(w.writerEnds[slot]) <= firstIndex && isLoaded(s.values[slot], plan.ComputeNeed(&t.Body.Keys[keyIndex], r.environment.Rules))
			if t.Body.Keys[keyIndex].IsWritten {
				w.writerEnds[slot] = int32(w.endIndex + 1)
			}
		}
		// A repetition returns the recorded outcome, and does not execute.
		if isIndependent && (t.RepeatSlot == plan.NoSlot || !s.values[t.RepeatSlot].GetExists()) {
			indexes, stepCount = append(indexes, w.endIndex), stepCount+int(t.Steps)
		}
	}
	return indexes, stepCount
}

func (r *Run) precomputeWindow(s *sectionRun, firstIndex int) {
	indexes, stepCount := r.selectCalls(s, firstIndex)
	w := &s.window
	w.calls = make([]contract.Precomputed, w.endIndex-firstIndex)
	var takenCount atomic.Int32
	precomputeCalls := func() {
		env := r.environment.Fork()
		for next := int(takenCount.Add(1)); next <= len(indexes); next = int(takenCount.Add(1)) {
			t := &s.Transactions[indexes[next-1]]
			values := make([]*wire.Value, len(t.Slots))
			for keyIndex, slot := range t.Slots {
				values[keyIndex] = s.values[slot]
			}
			setTransaction(env, t, int(t.Steps))
			w.calls[indexes[next-1]-firstIndex] = t.Body.Precompute(env, values)
		}
	}
	var helpers sync.WaitGroup
	helperCount := acquireHelpers(min(len(indexes), stepCount/minStepsPerGoroutine) - 1)
	for range helperCount {
		helpers.Go(precomputeCalls)
	}
	if helperCount > 0 {
		precomputeCalls()
		helpers.Wait()
		activeHelperCount.Add(-int32(helperCount))
	}
}

// acquireHelpers adds up to maxCount to activeHelperCount, and returns how many.
func acquireHelpers(maxCount int) (count int) {
	for ; count < maxCount; count++ {
		if int(activeHelperCount.Add(1)) >= min(runtime.GOMAXPROCS(0), runtime.NumCPU()) {
			activeHelperCount.Add(-1)
			break
		}
	}
	return count
}
