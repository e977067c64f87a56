package flowcontrol

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// partnerLoad is a partner's load on a cluster that has no transactions of its own, and so releases only checkpoints.
type partnerLoad struct {
	// A block declares blockWork, all of it for bytes, and takes blockCost. Without a slowdown, one follows each blockPeriod.
	blockWork, blockCost, blockPeriod time.Duration
	blocksPerCheckpoint               uint64
	// releaseDelay is the constant time from a block's execution to its release.
	releaseDelay time.Duration
}

// runForMinute returns the highest execution time of the unexecuted blocks, and the number of blocks.
func (l partnerLoad) runForMinute(t *testing.T) (maxLag time.Duration, height uint64) {
	type release struct {
		height uint64
		dueAt  time.Duration
	}
	b, env := newTestBudget()
	w := &b.NewSchedule(1, true).Slowdown
	w.HasByteSlowdowns = true
	var releases []release
	var proposedAt, idleAt time.Duration
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		for ; len(releases) > 0 && releases[0].dueAt <= now; releases = releases[1:] {
			w.NoteAnswered(releases[0].height, nil)
		}
		for index := 1; index <= 2; index++ {
			require.NoError(t, w.HandleRequest(ownCluster.Orderer(index), &wire.BudgetRequest{Step: uint32(w.toVoters.step)}))
		}
		if now >= proposedAt+max(l.blockPeriod, w.NoteProposal(l.blockWork, l.blockWork)) {
			height, proposedAt, idleAt = height+1, now, max(idleAt, now)+l.blockCost
			isCheckpoint := height%l.blocksPerCheckpoint == 0
			if w.AddBlock(height, l.blockWork, isCheckpoint, nil); isCheckpoint {
				releases = append(releases, release{height, idleAt + l.releaseDelay})
			}
			maxLag = max(maxLag, idleAt-now)
		}
		env.advanceClock(time.Millisecond)
	}
	return maxLag, height
}

// A block has 64 writes of 2,000 one-byte values, which take 13 ms each on 0.3 of a core. Eight blocks fill a checkpoint interval.
func TestLagIsBoundedBeforeTheFirstCheckpointOfSlowerMember(t *testing.T) {
	const blockCost, lagLimit = 64 * 13 * time.Millisecond, 20 * time.Second
	for _, loadFactor := range []time.Duration{2, 5, 10, 50} {
		load := partnerLoad{blockWork: 12 * time.Millisecond, blockCost: blockCost, blockPeriod: blockCost / loadFactor, blocksPerCheckpoint: 8}
		maxLag, blockCount := load.runForMinute(t)
		t.Logf("load factor %d: lag %v, %d blocks", loadFactor, maxLag, blockCount)
		if capacity := uint64(time.Minute / blockCost); maxLag >= lagLimit || blockCount < capacity {
			t.Errorf("at %d times the capacity, the lag is %v with %d blocks, expected under %v with at least %d", loadFactor, maxLag, blockCount, lagLimit, capacity)
		}
	}
}

// The blocks have 160,000 small transactions per second, and their releases take half a second.
func TestWindowHardlyDelaysFastExecutors(t *testing.T) {
	load := partnerLoad{
		blockWork: 150 * time.Millisecond, blockCost: 25 * time.Millisecond, blockPeriod: 32 * time.Millisecond,
		blocksPerCheckpoint: 1, releaseDelay: 500 * time.Millisecond,
	}
	_, blockCount := load.runForMinute(t)
	if offeredCount := uint64(time.Minute / load.blockPeriod); blockCount < offeredCount*95/100 {
		t.Errorf("%d of %d blocks were ordered, expected 95%%", blockCount, offeredCount)
	}
}
