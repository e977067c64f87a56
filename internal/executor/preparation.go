package executor

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/executor/prepare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// Limits of the blocks that are prepared ahead of execution.
const (
	maxPreparedBlocks = 64
	maxPreparedBytes  = 8 << 20
	maxPlanningJobs   = 2
	// The first urgentBlockCount blocks are prepared for latency, and a longer backlog for throughput.
	urgentBlockCount = 2
)

// startPreparations passes the first copy of each height to the prepare stage, and plans the blocks that it has finished.
func (p *pipeline) startPreparations() {
	base, byteCount := p.inbox.baseHeight, 0
	for height := base + 1; height <= base+maxPreparedBlocks && byteCount < maxPreparedBytes; {
		pending := p.inbox.pending[height]
		switch {
		case pending == nil:
			return
		case pending.block != nil || pending.isPlanning:
		case pending.preparation == nil:
			first := pending.copies[0]
			if err := p.inbox.resolveVector(first.header); err != nil {
				p.env.ReportMisbehavior(first.filter, err)
				p.inbox.finishPreparation(height, nil)
				continue
			} else if !first.header.HasVector() {
				return
			}
			pending.preparation = p.preparer.AddBlock(first.header, first.delivery, height <= base+urgentBlockCount)
			pending.byteCount = first.byteCount
			p.inbox.advanceNext()
			continue
		case pending.preparation.GetError() != nil:
			p.env.ReportMisbehavior(pending.copies[0].filter, pending.preparation.GetError())
			p.inbox.finishPreparation(height, nil)
			continue
		case pending.preparation.IsReady() && p.planningJobCount < maxPlanningJobs:
			pending.isPlanning = true
			p.startPlanning(pending.copies[0].header, pending.preparation)
		}
		height, byteCount = height+1, byteCount+pending.byteCount
	}
}

func (p *pipeline) handlePreparationProgress() {
	p.inbox.advanceNext()
	p.advance()
}

func (p *pipeline) awaitsSessions(height uint64) bool {
	pending := p.inbox.pending[height]
	return pending != nil && pending.preparation.AwaitsSessions()
}

// startPlanning plans a prepared block. If the block can run at once, the same job executes it, which saves a handoff.
func (p *pipeline) startPlanning(header *ledger.Header, prepared *prepare.Block) {
	parent := p.getParent()
	isNext := p.canExecute() && !p.awaitsHistory() && header.Height == parent.height+1 && !p.inbox.isOutdated(header)
	p.isExecuting = p.isExecuting || isNext
	p.planningJobCount++
	var unmetDependencies []int
	for index, position := range header.DependencyPositions {
		dependency := p.supersets[header.Dependencies[index]]
		if dependency != nil && position > dependency.readPosition {
			dependency.readPosition = position
			p.siblingSender.FlushCollection(header.Dependencies[index])
		}
		if isNext && !dependency.hasReached(position) {
			unmetDependencies = append(unmetDependencies, index)
		}
	}
	isUnmet := func(index int) bool { return slices.Contains(unmetDependencies, index) }
	var b *plan.Block
	var run *blockRun
	var announced []seal.Encapsulation
	p.runRepeatableJob(func() (err error) {
		b = prepared.Plan()
		announced = prepared.ListAnnouncements()
		if !isNext || slices.ContainsFunc(b.Dependencies, isUnmet) {
			return prepared.PrefetchRemainder()
		}
		run, err = p.worker.runShardSection(p.env, b, parent)
		return err
	}, func(failedRevision uint64) {
		p.planningJobCount--
		if len(announced) > 0 && p.worker.keys[header.KeyEpoch].isSplit() {
			p.sessions.Prefetch(p.worker.collection.ID, header.KeyEpoch, announced)
		}
		if isNext {
			p.isExecuting, p.failedRevision = false, failedRevision
		} else {
			p.exchange.RequestOverdueValues(b)
		}
		p.inbox.finishPreparation(header.Height, b)
		if run != nil && failedRevision == 0 {
			p.finishRuns(run)
		} else {
			p.inbox.finishStage(header.Height, node.StagePreparation)
			p.advance()
		}
	})
}
