package statesync

import (
	"bytes"
	"errors"

	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

const (
	// snapshotPauseFactor limits a snapshot that is on schedule to an eighth of a core.
	snapshotPauseFactor = 7
	// A snapshot is on schedule while it advances minScanFactor times as fast as the log. It is then
	// complete after at most two thirds of the time that the schedule allows.
	minScanFactor = snapshot.ScanFactor * 3 / 2
	// A job of a snapshot that is behind runs up to maxLateStepCount steps, since on a busy node each job waits for a core.
	maxLateStepCount = 4
	// Execution waits while the pending snapshot is maxDeficitCost behind an even pace, which is a fraction of a second of work.
	maxDeficitCost = 32 << 20
)

// snapshotRunner computes the pending snapshot of the schedule. If a state transfer has passed the certified
// one, it computes that too, in order to serve it.
type snapshotRunner struct {
	scope
	pacer *pacer
	// schedule and logCost are those of the stored progress.
	schedule *wire.SnapshotSchedule
	logCost  uint64
	// The last pending snapshot that was computed, and the last certified one that was compared with its root.
	computedHeight, checkedHeight uint64
	// builder is that of builderHeight. It belongs to the job while isBusy is true.
	builder       *records.SnapshotBuilder
	builderHeight uint64
	isBusy        bool
	// pace is that of the builder after its last job. isExecutionWaiting is true if a block waits for the next job.
	pace               snapshotPace
	isExecutionWaiting bool
}

// snapshotPace spreads the remaining work of a pending snapshot over two thirds of the log through its checkpoint. An executor
// that cannot compute it at that pace executes more slowly, so no block waits for more work than its own cost accounts for.
// The last third is the reserve for a restart, which loses the current window: the new pace is at most three times the old one.
type snapshotPace struct {
	height uint64
	// The builder had startProgress at startLogCost.
	startLogCost, startProgress, progress uint64
}

// isOverdue reports whether the work for the pending snapshot of schedule is more than maxDeficitCost behind at logCost.
func (p snapshotPace) isOverdue(schedule *wire.SnapshotSchedule, logCost uint64) bool {
	pending := schedule.GetPending()
	if pending == nil || pending.Height != p.height || logCost <= p.startLogCost || schedule.DueLogCost <= p.startLogCost {
		return false
	}
	maxCost := snapshot.EstimateMaxPendingCost(schedule)
	allowedCost := float64(schedule.DueLogCost-p.startLogCost) * snapshot.ScanFactor / minScanFactor
	elapsedFraction := min(float64(logCost-p.startLogCost)/allowedCost, 1)
	return p.progress+maxDeficitCost < p.startProgress+uint64(elapsedFraction*float64(maxCost-min(p.startProgress, maxCost)))
}

// awaitPace reports whether execution must wait for the pending snapshot. If so, handleRevision runs when that ends.
func (r *snapshotRunner) awaitPace() (mustWait bool) {
	mustWait = r.selectSnapshot() == r.schedule.GetPending() && r.pace.isOverdue(r.schedule, r.logCost)
	r.isExecutionWaiting = r.isExecutionWaiting || mustWait
	return mustWait
}

// recordProgress takes the builder of target after a job.
func (r *snapshotRunner) recordProgress(target *wire.Snapshot) {
	if r.builderHeight != target.Height {
		r.pace = snapshotPace{}
	} else if r.pace.progress = r.builder.EstimateProgress(); r.pace.height != target.Height {
		r.pace.height, r.pace.startLogCost, r.pace.startProgress = target.Height, r.logCost, r.pace.progress
	}
	if r.isExecutionWaiting && !r.awaitPace() {
		r.isExecutionWaiting = false
		r.handleRevision()
	}
}

// selectSnapshot returns nil if there is nothing to compute now.
func (r *snapshotRunner) selectSnapshot() *wire.Snapshot {
	pending, certified, gap := r.schedule.GetPending(), r.schedule.GetCertified(), r.getHistoryGap()
	switch {
	case pending.GetHeight() > r.computedHeight && pending.Height >= r.getInstalledHeight():
		return pending
	case certified.GetHeight() > r.checkedHeight && gap == nil && certified.Height >= r.getInstalledHeight():
		return certified
	}
	return nil
}

func isCertified(s *wire.Snapshot) bool { return len(s.Root) > 0 }

// isBehind reports whether target may miss its checkpoint. No job may be running.
func (r *snapshotRunner) isBehind(target *wire.Snapshot) bool {
	if isCertified(target) || r.builderHeight != target.Height {
		return false
	}
	return r.isAwaited || r.isExecutionWaiting || r.pace.progress < minScanFactor*(r.logCost-target.LogCost)
}

func (r *snapshotRunner) advance() {
	target := r.selectSnapshot()
	if r.isBusy || target == nil {
		return
	}
	r.isBusy = true
	var computed *wire.Snapshot
	stepCount := 1
	if r.isBehind(target) {
		stepCount = maxLateStepCount
	}
	r.pacer.runJob(func() (err error) {
		for ; stepCount > 0 && computed == nil && err == nil; stepCount-- {
			computed, err = r.runStep(target)
		}
		return err
	}, func() (pauseFactor int) {
		r.recordProgress(target)
		switch {
		case computed != nil && isCertified(target):
			r.checkedHeight = target.Height
		case computed != nil:
			r.computedHeight = target.Height
			r.env.Logger().Info("computed a snapshot", "collection", r.collection.Name,
				"height", target.Height, "cost", computed.Cost, "was_awaited", r.isAwaited)
			r.AdvanceRevision()
		case !r.isBehind(target):
			return snapshotPauseFactor
		}
		return 0
	}, func() {
		r.isBusy = false
		r.advance()
	})
}

// runStep runs in a job. It returns the snapshot once that is complete.
func (r *snapshotRunner) runStep(target *wire.Snapshot) (computed *wire.Snapshot, err error) {
	if r.builderHeight != target.Height {
		if r.builder != nil {
			r.builder.Close()
		}
		if r.builder, err = r.store.NewSnapshotBuilder(r.getID(), target); err != nil {
			return nil, err
		}
		r.builderHeight = target.Height
	}
	computed, err = r.builder.RunStep()
	if errors.Is(err, records.ErrHistoryMissing) {
		// Either selectSnapshot will see the gap too, or a base has replaced what this step was reading.
		r.builder, r.builderHeight = nil, 0
		return nil, nil
	}
	if err != nil || computed == nil {
		return nil, err
	}
	r.builder, r.builderHeight = nil, 0
	if isCertified(target) && !bytes.Equal(computed.Root, target.Root) {
		return nil, ErrDiverged
	}
	return computed, nil
}
