package executor

import (
	"math"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A state transfer believes that a peer has installed a base only if the stable checkpoints of its readers allow that.
// This file tests the conditions of pruning.go that need no stored block, so no transfer waits for another one.

// checkReadersOfBase is statesync.CatchUp.CheckReaders.
func (p *pipeline) checkReadersOfBase(base *wire.Snapshot, done func(havePassed bool)) {
	readers := p.pruner.readers
	for _, reader := range readers {
		reader.pruner.baseCheckCount++
		reader.requestCheckpoints(reader.listShardsBefore(math.MaxUint64))
	}
	p.env.NewTimer(func() {
		for _, reader := range readers {
			reader.pruner.baseCheckCount--
		}
		if p.findCommonCheckpointHeight() < base.Base.Height {
			done(false)
			return
		}
		p.fetchCertifiedHeader(p.inbox.checkpoint.Height, func(last *ledger.Header) { p.checkDependents(readers[:len(readers)-1], last, base, done) })
	}).Reset(siblingPollPeriod)
}

// checkDependents tells done whether each of dependents has passed base on every shard. last is the header of this
// collection's stable checkpoint, or nil.
func (p *pipeline) checkDependents(dependents []*pipeline, last *ledger.Header, base *wire.Snapshot, done func(havePassed bool)) {
	dependents = slices.DeleteFunc(slices.Clone(dependents), (*pipeline).isUnstartable)
	if len(dependents) == 0 || last == nil {
		done(len(dependents) == 0)
		return
	}
	dependents[0].fetchCertifiedHeader(dependents[0].findCommonCheckpointHeight(), func(header *ledger.Header) {
		if header != nil && p.worker.mayHavePassedBase(header, last, base) {
			p.checkDependents(dependents[1:], last, base, done)
		} else {
			done(false)
		}
	})
}

// findCommonCheckpointHeight returns the lowest height among the known stable checkpoints of the company's shards.
func (p *pipeline) findCommonCheckpointHeight() uint64 {
	height := p.inbox.checkpoint.Height
	for _, shard := range p.listShardsBefore(height) {
		height = min(height, p.pruner.siblingCheckpoints[shard].Height)
	}
	return height
}

// fetchCertifiedHeader passes done the header at height, which the stable checkpoint must cover, or nil.
func (p *pipeline) fetchCertifiedHeader(height uint64, done func(*ledger.Header)) {
	if checkpointHeight, sink := p.getLatestCheckpoint(); sink != nil && height >= p.worker.collection.GetFirstHeight() {
		p.replica.FetchHeader(height, checkpointHeight, sink, done)
	} else {
		done(nil)
	}
}
