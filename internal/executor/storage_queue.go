package executor

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// An executed block is signed, sent and then stored, while later blocks execute. A bundle may leave before its block is
// stored because it is a function of the log: an executor that restarts without the block signs the same bytes again.

// minEarlySeals is the number of replies from which sealing them during the exchange saves more time than its job costs.
const minEarlySeals = 48

// maxQueuedWrites bounds the writes of the blocks that a job stores after its first.
const maxQueuedWrites = 2048

// queueState is what the event loop knows about a blockRun.
type queueState struct {
	// hasJob is true while a job seals, signs or stores the block.
	hasJob bool
	// failedRevision is what runRepeatableJob reported for the last job.
	failedRevision uint64
	// sealedCount is the number of answers that startEarlySealing has taken.
	sealedCount int
	// isSigned follows blockRun.isSigned. unsentShares holds the releases that wait for those of an earlier block.
	isSigned     bool
	unsentShares []*wire.Message
	// The block arrived at arrivalTime, and entered its current stage at stageStart.
	arrivalTime, stageStart time.Time
}

// startEarlySealing seals the replies of the shard section while run waits for the exchange and executes its slice.
func (p *pipeline) startEarlySealing(run *blockRun) {
	answers := run.Answers
	savesTime := len(answers) > maxInlineSeals || len(answers) >= minEarlySeals && p.exchange.FindMissingShards() != 0
	if !savesTime || release.ReadsEarlierBlocks(run.Block.Header, answers) {
		return
	}
	run.queued.hasJob, run.queued.sealedCount = true, len(answers)
	p.runJob(func() error { return run.bundle.SealReplies(answers) }, func() {
		run.queued.hasJob = false
		p.advanceUnstoredBlocks()
	})
}

// advanceUnstoredBlocks starts the jobs that sign blocks, in any order, and the one that stores the first ones.
func (p *pipeline) advanceUnstoredBlocks() {
	for index, run := range p.unstored {
		switch {
		case run.queued.hasJob, p.transfers.AwaitRevisionAfter(run.queued.failedRevision):
		case !run.queued.isSigned && (index == 0 || !run.readsEarlierBlocks):
			p.startQueueJob([]*blockRun{run}, node.StageSigning, run.signBundle)
		case index == 0:
			p.startStorage()
		}
	}
}

// startStorage stores the first unstored block, which is signed, and the small signed ones behind it.
func (p *pipeline) startStorage() {
	// A checkpoint has its own job, since it may wait for a snapshot, and always waits for a sync.
	isCheckpoint := func(run *blockRun) bool { return p.worker.directory.IsCheckpoint(run.Block.Header) }
	parent, runs, writeCount := p.progress, []*blockRun{p.unstored[0]}, 0
	for _, run := range p.unstored[1:] {
		if writeCount += run.CountWrites(); !run.queued.isSigned || writeCount > maxQueuedWrites || isCheckpoint(run) || isCheckpoint(runs[0]) {
			break
		}
		runs = append(runs, run)
	}
	p.startQueueJob(runs, node.StageStorage, func() error {
		for _, run := range runs {
			if err := run.storeBlock(parent); err != nil {
				return err
			}
			parent = *run.stored
		}
		return nil
	})
}

func (p *pipeline) startQueueJob(runs []*blockRun, stage node.Stage, work func() error) {
	for _, run := range runs {
		run.queued.hasJob = true
	}
	p.runRepeatableJob(work, func(failedRevision uint64) {
		now := p.env.Now()
		for _, run := range runs {
			node.RecordBlockStage(p.env, stage, p.worker.collection.ID, run.Block.Header.Height, now.Sub(run.queued.stageStart))
			run.queued.hasJob, run.queued.stageStart, run.queued.failedRevision = false, now, failedRevision
		}
		p.collectResults(runs...)
	})
}

// collectResults publishes what the last job has signed and stored of consecutive executed blocks.
func (p *pipeline) collectResults(runs ...*blockRun) {
	var lastStored *blockRun
	storedCount := 0
	for _, run := range runs {
		if run.isSigned && !run.queued.isSigned && len(run.Answers) > 0 {
			p.env.RecordLatency(node.StageExecutorTotal, p.env.Now().Sub(run.queued.arrivalTime))
		}
		run.queued.isSigned, run.queued.unsentShares = run.isSigned, append(run.queued.unsentShares, run.newShares...)
		if run.newShares = nil; run.stored != nil {
			lastStored, storedCount = run, storedCount+1
		}
	}
	p.sendShares()
	if lastStored == nil {
		p.advance()
		return
	}
	p.unstored = slices.Delete(p.unstored, 0, storedCount)
	p.outbox.SetLastStored(lastStored.sequence)
	p.publishProgress(*lastStored.stored)
}

// sendShares sends the signed releases up to the first one that is missing.
func (p *pipeline) sendShares() {
	for _, run := range p.unstored {
		if p.outbox.GetLastSequence() < run.parentSequence {
			return
		}
		p.outbox.AddReleases(run.queued.unsentShares)
		run.queued.unsentShares = nil
	}
}
