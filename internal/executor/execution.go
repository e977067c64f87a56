package executor

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// A job of its own costs two handoffs between threads. The job that executes a block therefore also signs it if it has
// at most maxInlineSeals replies left to seal, and stores it if it has at most maxInlineKeys and no reply to delay.
const (
	maxInlineSeals = 128
	maxInlineKeys  = 64
)

// transactionCPUTime is about what a small transaction costs an executor, from its decryption to its storage.
const transactionCPUTime = 30 * time.Microsecond

// blockRun is a block from its execution until it is stored. One job at a time modifies it, except
// that one may seal the replies of the shard section while another executes the cross section.
type blockRun struct {
	*apply.Run
	worker *worker
	bundle *release.Bundle
	// The next fields are set by the cross section. The block's releases follow parentSequence and end with sequence.
	isExecuted, readsEarlierBlocks bool
	parentSequence, sequence       uint64
	// isSigned is true once the bundle is signed or known to be empty.
	isSigned bool
	// newShares holds the releases that the current job has signed.
	newShares []*wire.Message
	// stored is set once the block is stored.
	stored *progress

	// queued belongs to the event loop.
	queued queueState
}

// parentState is the state on which a block executes.
type parentState struct {
	executedPoint
	// unstored holds the executed blocks after stored.
	unstored []*apply.Run
	stored   progress
	// applied is the pipeline's, which the job advances.
	applied *apply.State
}

// addBlock returns the state after run, which has executed on s.
func (s parentState) addBlock(run *blockRun) parentState {
	if s.executedPoint = run.getExecutedPoint(); run.stored != nil {
		s.stored = *run.stored
	} else {
		s.unstored = append(slices.Clip(s.unstored), run.Run)
	}
	return s
}

func (r *blockRun) getExecutedPoint() executedPoint {
	return executedPoint{getLogPoint(r.Block.Header), r.sequence}
}

// runShardSection executes the shard section of b. It completes a block that needs no exchange.
func (w *worker) runShardSection(env node.Env, b *plan.Block, parent parentState) (*blockRun, error) {
	node.ChargeCPU(env, time.Duration(len(b.Local.Transactions)+len(b.Cross.Transactions))*transactionCPUTime)
	if b.Header.GetParentPosition() != parent.position {
		return nil, fmt.Errorf("block starts at position %d, expected %d", b.Header.FirstPosition, parent.position+1)
	}
	if ledger.Hash(b.Header.ParentHash) != parent.headerHash {
		return nil, fmt.Errorf("block %d has another parent than the executed block %d", b.Header.Height, parent.height)
	}
	started, err := parent.applied.RunShardSection(b, parent.unstored)
	if err != nil {
		return nil, err
	}
	run := &blockRun{Run: started, worker: w, bundle: w.releases.NewBundle(started.Block)}
	if run.Block.Sources|run.Block.Targets == 0 {
		err = run.completeBlock(nil, parent, queueState{})
	}
	return run, err
}

// completeBlock executes the slice, and then signs and stores a block for which that takes little time.
// queued is a copy of r.queued from the start of the job.
func (r *blockRun) completeBlock(incoming [][]byte, parent parentState, queued queueState) error {
	if err := r.RunCrossSection(incoming); err != nil {
		return err
	}
	b, answerCount := r.Block, len(r.Answers)
	r.isExecuted, r.readsEarlierBlocks = true, release.ReadsEarlierBlocks(b.Header, r.Answers[queued.sealedCount:])
	r.parentSequence, r.sequence = parent.sequence, parent.sequence+r.worker.releases.CountReleases(b.Header, r.hasBundle())
	if queued.hasJob || r.readsEarlierBlocks || answerCount-queued.sealedCount > maxInlineSeals {
		return nil
	}
	isSmall := answerCount == 0 && len(b.Local.Keys)+len(b.Cross.Keys) <= maxInlineKeys
	if err := r.signBundle(); err != nil || !isSmall || len(parent.unstored) > 0 || r.worker.directory.IsCheckpoint(b.Header) {
		return err
	}
	return r.storeBlock(parent.stored)
}

// hasBundle is also true, from format 2, if none of the cluster's submissions decrypts. The outer tiers await a release for them.
func (r *blockRun) hasBundle() bool {
	return len(r.Answers) > 0 || r.Block.Header.GetRules().ReleasesEmptyBundles && r.Block.HasSubmissionTo(r.worker.cluster)
}

// signBundle may be repeated after records.ErrHistoryMissing.
func (r *blockRun) signBundle() error {
	if answers := r.Answers; r.hasBundle() {
		if r.readsEarlierBlocks {
			answers = slices.Clone(answers) // Sign replaces the results of queries.
		}
		share, err := r.bundle.Sign(answers, r.parentSequence+1)
		if err != nil {
			r.bundle = r.worker.releases.NewBundle(r.Block)
			return err
		}
		r.newShares = append(r.newShares, share)
	}
	r.isSigned = true
	return nil
}

// exchangeStorage is the exchange.Storage of a pipeline.
type exchangeStorage struct{ pipeline *pipeline }

func (s exchangeStorage) HasReached(collection ledger.CollectionID, position uint64) bool {
	p := s.pipeline
	if collection != p.worker.collection.ID {
		p = p.supersets[collection]
	}
	return p != nil && p.hasReached(position)
}

func (s exchangeStorage) LoadValues(
	request *wire.SliceRequest,
	vector ledger.Vector,
	list plan.LoadList,
	isRequested []bool,
) (values []byte, readBytes int, err error) {
	state := apply.Snapshot{
		Height: request.Height, Position: request.Position, Vector: vector,
		Rules: ledger.DecodeFormat(request.FormatVersion).GetRules(),
	}
	return s.pipeline.worker.getLoader().LoadEncodedValues(list, isRequested, state)
}

func (w *worker) getLoader() apply.Loader {
	return apply.Loader{Store: w.store, Collection: w.collection.ID, FirstHeight: w.collection.GetFirstHeight()}
}
