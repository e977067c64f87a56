package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// The records after the first snapshot do not arrive, which stands for an executor that stores them slower than the log grows.
func TestLaterSnapshotReplacesSlowTransferOfRecords(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 400)
	slowHeight, withheldCount := w.all.header.Height, 0
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		request := message.GetExecutor().GetRecordPage().GetRequest()
		if message.Collection == uint64(w.all.collection.ID) && request.GetHeight() <= slowHeight && request.GetLowestHeight() < request.GetHeight() {
			withheldCount++
			return false
		}
		return true
	}
	w.emptyDisk()
	w.runUntil("the transfer of records has begun", func() bool { return withheldCount > 0 })
	slowLogCost := w.getSchedule(w.firstPeer).LogCost
	w.commitUntil("a later snapshot is cheaper than its records", func() bool {
		certified := w.getSchedule(w.firstPeer).Certified
		return slowLogCost+certified.Cost < certified.LogCost
	})
	w.network.RunFor(time.Second)
	w.network.FindHost(w.secondPeer).Crash()
	p := w.findPipeline(w.emptied, w.all)
	w.runUntil("the executor has reached its peer", func() bool { return p.progress.height == w.all.header.Height })
	w.editMessage = nil
	w.network.FindHost(w.secondPeer).Restart()
	w.checkAgainstModel()
}

// A transfer that gave up snapshots for that reason would copy the whole history before it signs.
func TestReplacedSnapshotsDoNotCountAsFailures(t *testing.T) {
	require.SkipIfShort(t)
	const replacementCount = 3
	w, requestedHeight := newRejoinWorld(t, 400), uint64(0)
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		if part := message.GetExecutor().GetStatePart(); message.Collection == uint64(w.all.collection.ID) && part.GetPart() > 0 && len(part.Data) > 0 {
			requestedHeight = part.Height
		}
		return true
	}
	w.emptyDisk()
	host, peer := w.network.FindHost(w.emptied), w.findPipeline(w.firstPeer, w.all)
	for count := 0; ; count++ {
		height := peer.progress.schedule.Certified.Height
		w.runUntil("a chunk of the latest snapshot arrives", func() bool { return requestedHeight == height })
		if count == replacementCount {
			break
		}
		host.Pause()
		w.commitUntil("the snapshot is dropped", func() bool {
			_, err := peer.worker.store.NewSnapshotChunkReader(uint64(w.all.collection.ID), height, 0)
			return err != nil
		})
		w.network.RunFor(time.Second)
		host.Resume()
	}
	w.checkAgainstModel()
}

func TestRestartedTransferFetchesNoStoredRecordAgain(t *testing.T) {
	require.SkipIfShort(t)
	const blockCount, valueCount = 24, 4
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, 8<<20, 0), 1, maker)
	for range blockCount {
		var operations []*wire.Operation
		for index := range valueCount {
			operations = append(operations, newPut(formatDocumentKey(index), make([]byte, 200<<10)))
		}
		w.executeBlock(w.all, w.all.newRequest(operations...))
	}
	w.waitUntilIdle()
	emptied, pageCount := getExecutorID(0, 0), 0
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		if len(message.GetExecutor().GetRecordPage().GetFragments()) > 0 {
			pageCount++
		}
		return true
	}
	countPages := func(interruptedCount int) int {
		w.stores[emptied], pageCount = memorykv.New(), 0
		w.network.FindHost(emptied).Restart()
		if interruptedCount > 0 {
			w.requireWithin(time.Minute, func() bool { return pageCount >= interruptedCount })
			w.network.FindHost(emptied).Restart()
		}
		w.checkAgainstModel()
		return pageCount
	}
	fullCount := countPages(0)
	if actual := countPages(fullCount * 3 / 4); fullCount < 12 || actual > fullCount*3/2 {
		t.Errorf("a transfer of %d pages took %d with a restart after three quarters", fullCount, actual)
	}
}
