package statesync

import (
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// replacementCheckPeriod is the time between two checks of the latest checkpoint, each of which fetches one block record.
const replacementCheckPeriod = 2 * time.Second

// replacementWatch ends a transfer of records that is slower than the log, once a later snapshot is cheaper than
// the missing records before it. Those are then only history, which must not delay the executor's signatures.
// A transfer that is faster than the log always finishes.
type replacementWatch struct {
	replica *Replica
	catchUp CatchUp
	// transfer covers the log from baseLogCost to lastLogCost. The stable checkpoint was at startHeight when it began.
	transfer                              *recordTransfer
	baseLogCost, lastLogCost, startHeight uint64
	// probe has fetched, or is fetching, the record of probedHeight.
	probe        *recordTransfer
	probedHeight uint64
	timer        node.Timer
}

func (r *Replica) watchForReplacement(c CatchUp, transfer *recordTransfer, baseLogCost uint64) *replacementWatch {
	w := &replacementWatch{replica: r, catchUp: c, transfer: transfer, baseLogCost: baseLogCost, lastLogCost: r.replaceableLogCost}
	w.startHeight, _ = c.GetLatestCheckpoint()
	w.timer = r.scope.env.NewTimer(w.probeLatestCheckpoint)
	w.timer.Reset(replacementCheckPeriod)
	return w
}

// stop may be called on nil.
func (w *replacementWatch) stop() {
	if w == nil {
		return
	}
	if w.timer.Stop(); w.probe != nil {
		w.probe.done = func() {}
		w.probe.cancel(w.probe.done)
	}
}

func (w *replacementWatch) probeLatestCheckpoint() {
	r := w.replica
	height, sink := w.catchUp.GetLatestCheckpoint()
	storedCount := w.transfer.span.lastHeight - w.transfer.verified.height
	if sink == nil || height <= max(w.probedHeight, w.catchUp.CheckpointHeight) || height <= w.startHeight+storedCount {
		w.timer.Reset(replacementCheckPeriod)
		return
	}
	probeSink := &scheduleSink{spanSink: spanSink{RecordSink: sink}}
	w.probedHeight, w.probe = height, &recordTransfer{
		scope: r.scope, priority: fetch.PriorityCatchUp, span: recordSpan{baseHeight: height - 1, lastHeight: height},
		sink: probeSink, runPageJob: r.scope.runJob, isObsolete: func() bool { return true },
		abandon: func() { w.finishProbe(nil) }, done: func() { w.finishProbe(probeSink.schedule.GetCertified()) },
	}
	w.probe.startFetching()
}

// estimateMissingCost returns the cost of the records through logCost that the executor lacks. It assumes records of equal cost.
func (w *replacementWatch) estimateMissingCost(logCost uint64) uint64 {
	span, spanCost := w.transfer.span, w.lastLogCost-min(w.baseLogCost, w.lastLogCost)
	remainingCost := spanCost / (span.lastHeight - span.baseHeight) * (w.transfer.verified.height - span.baseHeight)
	return min(remainingCost, logCost-min(w.baseLogCost, logCost)) + logCost - min(w.lastLogCost, logCost)
}

// finishProbe takes the certified snapshot of the latest checkpoint, or nil.
func (w *replacementWatch) finishProbe(certified *wire.Snapshot) {
	w.probe = nil
	missingCost := w.estimateMissingCost(certified.GetLogCost())
	if certified.GetHeight() <= w.transfer.span.baseHeight || certified.Cost >= missingCost || savesTooLittle(certified, missingCost) {
		w.timer.Reset(replacementCheckPeriod)
		return
	}
	r := w.replica
	r.scope.env.Logger().Info("a later snapshot replaces the state transfer", "collection", r.scope.collection.Name, "height", certified.Height)
	w.transfer.cancel(func() { r.finishCatchUp(false) })
}
