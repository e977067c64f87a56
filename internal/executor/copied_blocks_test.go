package executor

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// runWithSlowExecutor passes editPage each answer to the first executor.
func runWithSlowExecutor(t *testing.T, editPage func(peerIndex int, page *wire.RecentBlocks)) (w *world, copiedCount int) {
	w = newWorld(t, getFixture(), 1, maker)
	slow := w.network.FindHost(getExecutorID(0, 0))
	slow.SetCPU(simnet.CPU{CoreCount: 4, WorkFactor: 500})
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		page := message.GetExecutor().GetRecentBlocks()
		if page == nil || to != slow {
			return true
		}
		copiedCount += len(page.Blocks)
		editPage(from.GetID().Index(), page)
		return true
	}
	w.commitRandomBlocks(60)
	w.network.RunFor(time.Minute)
	return w, copiedCount
}

func TestCopiedBlocksEqualExecutedOnesDespiteForgingPeer(t *testing.T) {
	t.Parallel()
	forgerIndex := 0
	w, copiedCount := runWithSlowExecutor(t, func(peerIndex int, page *wire.RecentBlocks) {
		if len(page.Blocks) > 0 && (forgerIndex == 0 || forgerIndex == peerIndex) {
			forgerIndex = peerIndex
			page.Blocks[0].Bundle = wire.Encode(&wire.BlockRecord{BundleBody: []byte("forged")})
		}
	})
	if copiedCount == 0 || !w.hasReported(getExecutorID(0, forgerIndex)) {
		t.Fatalf("%d blocks were sent, and the forging peer must be reported", copiedCount)
	}
	for _, log := range []*testLog{w.all, w.private} {
		slow, peer, id := w.findPipeline(getExecutorID(0, 0), log), w.findPipeline(getExecutorID(0, 2), log), uint64(log.collection.ID)
		if !bytes.Equal(slow.progress.encode(), peer.progress.encode()) {
			t.Fatalf("the progress is %+v, expected %+v", slow.progress, peer.progress)
		}
		for height := uint64(1); height <= log.header.Height; height++ {
			actual, _, err := slow.worker.store.GetBundle(id, height)
			require.NoError(t, err)
			if expected, _, err := peer.worker.store.GetBundle(id, height); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("the bundle of block %d differs from the peer's, whose error is %v", height, err)
			}
		}
		w.checkRecords(log, getExecutorID(0, 0))
	}
}

func TestDigestsOfOnePeerCertifyNoBlock(t *testing.T) {
	t.Parallel()
	answerCount := 0
	_, copiedCount := runWithSlowExecutor(t, func(peerIndex int, page *wire.RecentBlocks) {
		if peerIndex == 1 && len(page.Digests) > 0 {
			page.Digests = make([]byte, len(page.Digests))
			answerCount++
		}
	})
	if answerCount == 0 || copiedCount > 0 {
		t.Fatalf("%d blocks were fetched after %d conflicting answers, expected none", copiedCount, answerCount)
	}
}
