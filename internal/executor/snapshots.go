package executor

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// A block waits for the background work of package statesync in two cases: its record must hold the root of a snapshot
// that is not computed yet, or it reads history that is not fetched yet. Its job then fails without any effect, and is
// repeated when that work has advanced, unless a state transfer has replaced the block.

// scheduleSnapshots returns the cost of the log through record, and sets the schedule in the record of a checkpoint.
func (r *blockRun) scheduleSnapshots(record *release.Record, parent progress) (logCost uint64, err error) {
	w := r.worker
	parameters, header := w.directory.Parameters, record.ParsedHeader
	if !header.GetRules().HasSnapshots {
		return 0, nil
	}
	logCost = snapshot.AddBlockCost(parameters, parent.logCost, header, r.CountWrites(), len(r.GetEncodedWrites())+len(r.Events))
	if parameters.IsCheckpoint(header) {
		loadComputed := func(height uint64) (*wire.Snapshot, error) {
			return w.store.GetSnapshot(uint64(w.collection.ID), height)
		}
		record.Snapshots, err = snapshot.AdvanceSchedule(parameters, parent.schedule, header, logCost, loadComputed)
		if err == nil && r.GetEarliest().GetHeight() >= r.worker.collection.GetFirstHeight() && snapshot.NeedsBase(record.Snapshots, r.GetEarliest()) {
			var genesisCost uint64
			if record.Snapshots.Certified.GetBase() == nil {
				genesisCost, err = w.store.EstimateGenesisCost(uint64(w.collection.ID))
			}
			snapshot.ScheduleBase(parameters, record.Snapshots, header, r.GetHorizon(), genesisCost)
		}
	}
	return logCost, err
}

// runRepeatableJob is runJob for work that may have to wait. In that case it passes done the revision of package
// statesync in which work started, and otherwise 0.
func (p *pipeline) runRepeatableJob(work func() error, done func(failedRevision uint64)) {
	revision := p.transfers.GetRevision()
	p.runJob(func() error {
		err := work()
		if errors.Is(err, records.ErrHistoryMissing) || errors.Is(err, records.ErrNoSnapshot) {
			return nil
		}
		revision = 0
		return err
	}, func() {
		if revision != 0 {
			p.env.Logger().Debug("a job waits for a snapshot or history", "collection", p.worker.collection.Name)
		}
		done(revision)
	})
}

func (p *pipeline) getHistoryGap() *wire.HistoryGap {
	return p.worker.store.GetHistoryGap(uint64(p.worker.collection.ID))
}

func (p *pipeline) hasWholeHistory() bool { return p.hasGenesis && p.getHistoryGap() == nil }

// awaitsHistory reports whether the next block cannot execute yet.
func (p *pipeline) awaitsHistory() bool {
	return p.precedesSnapshot() || p.transfers.AwaitRevisionAfter(p.failedRevision) || p.run == nil && p.replica.AwaitSnapshotPace()
}

// precedesSnapshot reports whether the next block precedes the installed snapshot or base. It precedes a snapshot only
// after a crash between the installation and the end of its transfer.
func (p *pipeline) precedesSnapshot() bool {
	return p.executed.height < p.getHistoryGap().GetSnapshot().GetHeight() || p.precedesBase()
}

// isStorageWaiting reports whether the first unstored block waits, and no job works on it or on a later one.
func (p *pipeline) isStorageWaiting() bool {
	return len(p.unstored) > 0 && p.unstored[0].queued.failedRevision != 0 && !p.isExecuting &&
		!slices.ContainsFunc(p.unstored, func(run *blockRun) bool { return run.queued.hasJob })
}

// precedesBase reports whether the next block has an earlier horizon than the installed base, as after a repair.
func (p *pipeline) precedesBase() bool {
	return p.executed.height < p.worker.getBase().GetBase().GetHeight()
}
