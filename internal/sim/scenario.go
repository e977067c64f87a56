package sim

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// MinTransactionCount is the number of receipts that RunSeed waits for while it injects faults.
const MinTransactionCount = 200

const (
	minFaultPhase = 3 * time.Second
	// maxFaultPhase ends the faults of a run in which they prevent nearly all progress.
	maxFaultPhase = 120 * time.Second
	// One run in rareRunPeriod has a long outage, and one has values of the largest size.
	rareRunPeriod = 128
	// longOutageSteps times MinTransactionCount transactions overflow the caches and stream windows.
	longOutageSteps = 20
)

func (w *World) runRandomScenario(hasOutcomeExpiry bool, versionRetention time.Duration) error {
	w.Network.DefaultConditions.MaxDelay = w.drawDuration(300*time.Microsecond, 20*time.Millisecond)
	w.Network.MaxJobDelay = w.drawDuration(100*time.Microsecond, 10*time.Millisecond)
	w.Start()
	if err := w.approveVersionRetention(versionRetention); err != nil {
		return err
	}
	if hasOutcomeExpiry {
		if err := w.runOutcomeExpiry(); err != nil {
			return err
		}
	}
	// A long outage waits for receipts, which may need an added dependency.
	stopCollectionChanges := w.startCollectionChanges()
	switch w.Random.IntN(rareRunPeriod) {
	case 0:
		if err := w.runLongOutage(); err != nil {
			return err
		}
	case 1:
		w.Counters["run/large values"]++
		w.MaxDocumentBytes = ledger.MaxValueBytes
	}
	if err := w.runFaultPhase(); err != nil {
		return err
	}
	stopCollectionChanges()
	if w.Random.IntN(2) == 0 {
		w.stopNodesWithinBudget()
	}
	startedAt := w.Network.GetElapsed()
	if err := w.runLoad(max(MinTransactionCount-len(w.transactions), 10*w.Random.IntN(2))); err != nil {
		return err
	}
	if w.Network.GetElapsed()-startedAt > 10*time.Second {
		w.Counters["run/last receipt over 10 s after the faults"]++
	}
	return w.Finish()
}

// runLoad submits at least transactionCount transactions, and waits for all receipts.
func (w *World) runLoad(transactionCount int) error {
	stop, target := w.StartLoad(200*time.Millisecond), len(w.transactions)+transactionCount
	err := w.RunUntil(ReceiptTimeout, "room for more transactions", func() bool { return len(w.transactions) >= target })
	if stop(); err != nil {
		return err
	}
	return w.AwaitReceipts()
}

// runLongOutage leaves some nodes far behind, so that they catch up during the faults.
func (w *World) runLongOutage() error {
	w.Counters["run/long outage"]++
	w.stopNodesWithinBudget()
	for range longOutageSteps {
		if err := w.runLoad(MinTransactionCount); err != nil {
			return err
		}
	}
	w.restartNodes()
	return nil
}

func (w *World) runFaultPhase() error {
	startedAt, initialCount := w.Network.GetElapsed(), w.CountReceipts()
	stopLoad, stopFaults := w.StartLoad(w.drawDuration(500*time.Millisecond, 2*time.Second)), w.StartFaults()
	defer w.startFaultyClient()()
	defer w.startQueries()()
	defer w.startChanges()()
	defer w.startUpgrade()()
	defer w.startContracts()()
	if !w.runEvents(maxFaultPhase, func() bool {
		return w.CountReceipts() >= initialCount+MinTransactionCount && w.Network.GetElapsed() >= startedAt+minFaultPhase
	}) {
		w.Counters["run/fault phase timed out"]++
	}
	stopLoad()
	// Without load, no later block hides a node that missed the last one.
	if w.Random.IntN(2) == 0 {
		w.runEvents(w.drawDuration(100*time.Millisecond, 10*time.Second), func() bool { return false })
	}
	w.Counters["transaction/receipt during faults"] = w.CountReceipts() - initialCount
	stopFaults()
	return w.violation
}

// stopNodesWithinBudget stops nodes until restartNodes, so that the others must make progress alone.
func (w *World) stopNodesWithinBudget() {
	for _, index := range w.Random.Perm(len(w.Nodes)) {
		if n := w.Nodes[index]; w.Random.IntN(2) == 0 && n.CanBecomeFaulty() {
			n.isReserved = true
			n.Crash(drawElement(w.Random, []CrashMode{KillProcess, LosePower}))
			w.Counters["fault/lasting outage"]++
		}
	}
}

func (w *World) restartNodes() {
	for _, n := range w.Nodes {
		n.isReserved = false
		n.clearStorageErrors()
		n.Host.Resume()
		n.Restart()
	}
}
