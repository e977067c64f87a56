package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// starvedEnv starts each job of a pipeline late, as a machine without spare CPU time does.
type starvedEnv struct {
	node.Env
	jobDelay time.Duration
}

func (e starvedEnv) RunAsync(work, done func()) {
	e.NewTimer(func() { e.Env.RunAsync(work, done) }).Reset(e.jobDelay)
}

func TestQueuedBlocksShareTheJobsOfAStarvedShard(t *testing.T) {
	const blockCount, jobDelay = 40, 20 * time.Millisecond
	w := newWorld(t, getFixture(), 1, maker)
	w.network.RunFor(time.Second)
	for _, id := range w.executors {
		if p := w.findPipeline(id, w.all); id.Cluster().Shard == 0 {
			p.env = starvedEnv{p.env, jobDelay}
		}
	}
	for range blockCount {
		var requests []*request
		for index := range balanceCount {
			requests = append(requests,
				w.all.newRequest(newAdd(formatBalanceKey(index), 1)),
				w.all.newRequest(newTransfer(2, formatBalanceKey(index), formatBalanceKey((index+1)%balanceCount))),
			)
		}
		w.commitBlock(w.all, requests...)
	}
	// Each section in a job of its own would take 2*blockCount jobs.
	const jobCount = blockCount * 5 / 4
	w.network.RunFor(jobCount * jobDelay)
	for _, id := range w.executors {
		if height := w.getStatus(id, "all").Height; height != blockCount {
			t.Errorf("%s has stored %d blocks in the time of %d jobs, expected all", id, height, jobCount)
		}
	}
	w.checkAgainstModel()
}

// An executor that requests values early gets those of a block's first plan, which still includes the revoked clients.
func TestQueuedBlockUsesNoValuesOfItsFirstPlanAfterARevocation(t *testing.T) {
	const blockCount = 8
	w := newWorld(t, getFixture(), 1, maker)
	w.commitBlock(w.all, w.all.newRevocation(maker, maker, w.clientKeys[maker]))
	w.network.RunFor(time.Second)
	for _, receiver := range w.executors {
		for _, sender := range w.executors {
			for offset := range uint64(blockCount) {
				w.findPipeline(receiver, w.all).exchange.HandleValues(sender, &wire.SliceValues{Height: 2 + offset, Values: []byte{0xff}})
			}
		}
	}
	for range blockCount {
		w.commitBlock(w.all, w.all.drawRequests(60, w.network.GetRandom().IntN)...)
	}
	w.checkAgainstModel()
}
