package executor

import (
	"cmp"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/node"
)

// copyScanPeriod separates the steps of a scan that follows new blocks.
const copyScanPeriod = 250 * time.Millisecond

// erasureReport keeps the reported erased position below the values that blocks after the base have copied.
type erasureReport struct {
	// scan belongs to the job while hasJob is set. The other fields are its results.
	scan           *apply.CopyScan
	hasJob         bool
	pauseTimer     node.Timer
	failedRevision uint64

	basePosition, cleanPosition uint64
	// firstTipHeight is where the scan first reached the stored blocks. hasCaughtUp is set
	// once it has decided on those. Until then, the report stays at previousPosition.
	firstTipHeight uint64
	hasCaughtUp    bool
	// previousPosition was reported when the base was replaced, and previousBasePosition is that base's.
	previousPosition, previousBasePosition uint64
}

// getErasedPosition returns CollectionStatus.ErasedPosition.
func (p *pipeline) getErasedPosition() uint64 {
	r, storedPosition := &p.erasure, p.worker.store.GetErasedPosition(uint64(p.worker.collection.ID))
	if r.hasCaughtUp && storedPosition >= r.basePosition {
		return r.cleanPosition
	}
	return min(storedPosition, r.previousPosition)
}

// listErasureBlockers names a copy that has outlasted a whole base.
func (p *pipeline) listErasureBlockers() []string {
	if r := &p.erasure; r.hasCaughtUp && r.cleanPosition < r.previousBasePosition && !p.progress.format.GetRules().CopiesNoErasableValues {
		return []string{"repeated or abandoned transactions of format 3; see docs/upgrade.md"}
	}
	return nil
}

// advanceCopyScan starts the next step of the scan of the installed base.
func (p *pipeline) advanceCopyScan() {
	r, w, base := &p.erasure, p.worker, p.worker.getBase()
	if base == nil || r.hasJob || r.pauseTimer.IsRunning() || p.replica.IsFetching() || !p.hasWholeHistory() || p.precedesBase() {
		return
	}
	if r.scan == nil || r.basePosition != base.Position {
		*r = erasureReport{
			scan: apply.NewCopyScan(w.getLoader(), base), pauseTimer: r.pauseTimer, basePosition: base.Position,
			previousPosition: p.getErasedPosition(), previousBasePosition: r.basePosition,
		}
	}
	scan, height, start := r.scan, p.progress.height, p.env.Now()
	if scan.HasReached(height) || p.transfers.AwaitRevisionAfter(r.failedRevision) {
		return
	}
	r.hasJob = true
	p.runRepeatableJob(func() error {
		if err := scan.RunStep(height); w.getBase().GetHeight() == base.Height {
			return err
		}
		return nil // A later base has deleted what the step read.
	}, func(failedRevision uint64) {
		r.hasJob, r.failedRevision, r.cleanPosition = false, failedRevision, scan.GetCleanPosition()
		// The scan takes at most half of a core.
		pause := min(max(p.env.Now().Sub(start), 0), copyScanPeriod)
		if scan.HasReached(height) {
			r.firstTipHeight, pause = cmp.Or(r.firstTipHeight, height), copyScanPeriod
		}
		r.hasCaughtUp = r.firstTipHeight != 0 && scan.HasDecided(r.firstTipHeight)
		r.pauseTimer.Reset(pause)
	})
}
