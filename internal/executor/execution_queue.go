package executor

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// On a machine that lacks CPU time, each job waits behind those of the other collections. A collection with one job per
// section would then get the same few blocks per second as each of those, however many it has. A job therefore continues
// with the planned blocks that wait behind its own. See journal/queued-blocks.md.

// maxQueuedTransactions bounds the transactions of those blocks, which delay the job's first replies.
const maxQueuedTransactions = 512

// queuedBlock is a planned block whose dependencies are stored.
type queuedBlock struct {
	*plan.Block
	// incoming is nil unless the other shards have agreed on all values for this plan.
	incoming [][]byte
}

// startExecution starts the next step of the next block, if its inputs are present.
func (p *pipeline) startExecution() {
	if p.run == nil {
		p.startShardSection()
	} else if incoming := p.exchange.FindValues(p.run.Block); incoming != nil {
		p.startCrossSection(p.run, incoming)
	}
}

func (p *pipeline) startShardSection() {
	next := p.getNextBlock()
	if next == nil {
		return
	}
	if id, _ := p.findUnmetDependency(next); id != 0 {
		if dependency := p.supersets[id]; dependency != nil && !slices.Contains(dependency.dependents, p) {
			dependency.dependents = append(dependency.dependents, p)
		}
		return
	}
	parent, first, queue := p.getParent(), queuedBlock{Block: next}, p.listQueuedBlocks(next)
	// Without a backlog, the other shards get this one's values first.
	if len(queue) > 0 {
		first.incoming = p.exchange.FindValues(next)
	}
	p.beginJob(node.StageQueue, queue)
	var runs []*blockRun
	p.runRepeatableJob(func() error {
		run, err := p.worker.runBlock(p.env, first, parent)
		if err == nil {
			runs, err = p.worker.runQueuedBlocks(p.env, run, parent, queue)
		}
		return err
	}, func(failedRevision uint64) {
		p.isExecuting, p.failedRevision = false, failedRevision
		if failedRevision == 0 {
			p.finishRuns(runs...)
		} else {
			p.advance()
		}
	})
}

func (p *pipeline) startCrossSection(run *blockRun, incoming [][]byte) {
	parent, queued, queue := p.getParent(), run.queued, p.listQueuedBlocks(run.Block)
	p.beginJob(node.StageExchange, queue)
	var runs []*blockRun
	p.runJob(func() error {
		err := run.completeBlock(incoming, parent, queued)
		if err == nil {
			runs, err = p.worker.runQueuedBlocks(p.env, run, parent, queue)
		}
		return err
	}, func() {
		p.isExecuting = false
		p.finishRuns(runs...)
	})
}

// beginJob ends the next block's wait in stage, and that of the first queued block.
func (p *pipeline) beginJob(stage node.Stage, queue []queuedBlock) {
	p.isExecuting = true
	p.inbox.finishStage(p.executed.height+1, stage)
	if len(queue) > 0 {
		p.inbox.finishStage(queue[0].Header.Height, node.StageQueue)
	}
}

// listQueuedBlocks returns the blocks with which the job that completes last, the next block, may continue.
func (p *pipeline) listQueuedBlocks(last *plan.Block) (queue []queuedBlock) {
	transactionCount := 0
	for len(p.unstored)+1+len(queue) < maxUnstoredBlocks && last.Header.Height+1 < p.inbox.next {
		// The block after a checkpoint or a replay may have to wait until that is stored.
		if p.worker.directory.IsCheckpoint(last.Header) || last.Header.Height == p.worker.replayHeight || p.replica.AwaitSnapshotPace() {
			break
		}
		last = p.inbox.pending[last.Header.Height+1].block
		transactionCount += len(last.Local.Transactions) + len(last.Cross.Transactions)
		if id, _ := p.findUnmetDependency(last); id != 0 || transactionCount > maxQueuedTransactions {
			break
		}
		queue = append(queue, queuedBlock{last, p.exchange.FindValues(last)})
	}
	return queue
}

// runBlock executes the shard section of b, and its slice too if it has the values for that.
func (w *worker) runBlock(env node.Env, b queuedBlock, parent parentState) (*blockRun, error) {
	run, err := w.runShardSection(env, b.Block, parent)
	if err == nil && !run.isExecuted && b.incoming != nil && !run.Block.Cross.IsReplanned {
		err = run.completeBlock(b.incoming, parent, queueState{})
	}
	return run, err
}

// runQueuedBlocks returns last, which has run on parent, and the blocks of queue that could run after it.
func (w *worker) runQueuedBlocks(env node.Env, last *blockRun, parent parentState, queue []queuedBlock) (runs []*blockRun, err error) {
	runs = append(runs, last)
	for index := 0; index < len(queue) && last.isExecuted; index++ {
		parent = parent.addBlock(last)
		switch last, err = w.runBlock(env, queue[index], parent); {
		case errors.Is(err, records.ErrHistoryMissing):
			return runs, nil // Its own job waits for the history.
		case err != nil:
			return nil, err
		}
		runs = append(runs, last)
	}
	return runs, nil
}

// finishRuns takes the consecutive blocks of a job. All but the last one are executed.
func (p *pipeline) finishRuns(runs ...*blockRun) {
	for _, run := range runs {
		if run == p.run {
			p.inbox.finishStage(run.Block.Header.Height, node.StageCrossSection)
		} else {
			p.inbox.finishStage(run.Block.Header.Height, node.StageShardSection)
			p.exchange.AddCredit(run.Block, run.Outgoing, run.CrossKeyCount, run.CrossReadBytes)
			p.exchange.PushValues(run.Block, run.Outgoing, p.isAwaited(run.Block))
		}
		if run.isExecuted {
			p.queueExecutedBlock(run)
		} else {
			p.run, runs = run, runs[:len(runs)-1]
			p.exchange.StartRound(run.Block)
			p.startEarlySealing(run)
		}
	}
	p.collectResults(runs...)
}

// queueExecutedBlock passes the next block to the storage queue.
func (p *pipeline) queueExecutedBlock(run *blockRun) {
	header := run.Block.Header
	run.queued.arrivalTime, run.queued.stageStart = p.inbox.getArrivalTime(header.Height), p.env.Now()
	if header.IsTimedCheckpoint && header.CountTransactions() == 0 {
		p.inbox.streamed.ForgetRecent()
	}
	if header.VectorDelta == nil {
		p.inbox.vectorBase = header
	}
	p.recordTagSightings(run.Block)
	p.dropBlocksThrough(header.Height)
	p.run, p.executed, p.unstored = nil, run.getExecutedPoint(), append(p.unstored, run)
}

// isAwaited reports whether a release of this company may wait for the exchange of b.
func (p *pipeline) isAwaited(b *plan.Block) bool {
	hasTransactions := func(section *wire.SectionSummary) bool { return section.TransactionCount > 0 }
	return b.HasCrossSubmissionFrom(b.Company) || slices.ContainsFunc(b.Header.Sections[:b.ShardCount], hasTransactions) ||
		p.worker.directory.IsCheckpoint(b.Header) || p.inbox.pending[b.Header.Height+1] != nil || p.readPosition >= b.Header.FirstPosition
}
