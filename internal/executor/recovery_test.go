package executor

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// commitLargeBlocks appends records that span several pages each on shard 0.
func (w *world) commitLargeBlocks(count int) {
	for range count {
		var requests []*request
		for _, index := range w.findIndexes(0, 12) {
			value := bytes.Repeat([]byte{byte(w.all.header.Height)}, ledger.MaxValueBytes)
			requests = append(requests, w.all.newRequest(newGet(0, formatDocumentKey(index)), newPut(formatDocumentKey(index), value)))
		}
		w.commitBlock(w.all, requests...)
	}
}

func TestShardReplaysAfterPowerLossWithoutTimeoutPerBlock(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getFixture(), 1, maker)
	w.commitRandomBlocks(200)
	w.waitUntilIdle()
	for _, id := range w.executors {
		w.network.FindHost(id).CrashSilently()
		if id.Cluster().Shard == 1 {
			w.stores[id].Crash(0)
		}
	}
	for _, id := range w.executors {
		w.network.FindHost(id).Restart()
	}
	w.network.RunFor(2 * time.Second)
	if status := w.getStatus(getExecutorID(1, 0), "maker"); status.Height != 100 {
		t.Errorf("the replaying shard has status %+v, expected height 100", status)
	}
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}

func TestEmptyExecutorRecoversDespiteLyingPeer(t *testing.T) {
	require.SkipIfShort(t)
	corruptByte := func(data []byte) { data[len(data)/2] ^= 1 }
	cases := map[string]func(page *wire.RecordPage, part *wire.StatePart){
		"chunk list": func(_ *wire.RecordPage, part *wire.StatePart) {
			if part != nil && part.Part == 0 {
				corruptByte(part.Data)
			}
		},
		"chunk": func(_ *wire.RecordPage, part *wire.StatePart) {
			if part.GetPart() == 2 {
				corruptByte(part.Data)
			}
		},
		"first record": func(page *wire.RecordPage, _ *wire.StatePart) {
			if page != nil {
				corruptByte(page.Fragments[0])
			}
		},
		"later record": func(page *wire.RecordPage, _ *wire.StatePart) {
			if len(page.GetFragments()) > 3 {
				corruptByte(page.Fragments[3])
			}
		},
		// The next two keep the page's size, so only the hash chain shows them.
		"swapped records": func(page *wire.RecordPage, _ *wire.StatePart) {
			if len(page.GetFragments()) > 3 {
				slices.Reverse(page.Fragments[1:3])
			}
		},
		"omitted record": func(page *wire.RecordPage, _ *wire.StatePart) {
			if fragments := page.GetFragments(); len(fragments) > 3 {
				page.Fragments = slices.Concat(fragments[:2], fragments[3:], fragments[2:3])
			}
		},
		"short page": func(page *wire.RecordPage, _ *wire.StatePart) {
			if page != nil {
				page.Fragments, page.Truncated = [][]byte{page.Fragments[0][:1]}, true
			}
		},
	}
	for name, corrupt := range cases {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, getCheckpointFixture(), 1, maker)
			empty, faultyPeer := getExecutorID(0, 0), getExecutorID(0, 1)
			w.commitRandomBlocks(30)
			w.commitLargeBlocks(3)
			w.waitUntilIdle()
			w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				return w.corruptFromPeer(faultyPeer, from.GetID(), message, func(answer *wire.Message) {
					corrupt(answer.GetExecutor().GetRecordPage(), answer.GetExecutor().GetStatePart())
				})
			}
			w.stores[empty] = memorykv.New()
			w.network.FindHost(empty).Restart()
			if w.network.FindHost(empty).GetMachine().GetStatus().Ready {
				t.Error("the empty executor is ready")
			}
			w.commitRandomBlocks(10)
			w.checkAgainstModel()
			if !w.hasReported(faultyPeer) || w.hasReported(getExecutorID(0, 2)) {
				t.Errorf("reports are %v, expected only %s", w.network.Misbehaviors, faultyPeer)
			}
		})
	}
}

func TestRecoveredExecutorSignsReleasesThatItMissed(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	lagging, silent := w.network.FindHost(getExecutorID(0, 0)), w.network.FindHost(getExecutorID(0, 1))
	lagging.Crash()
	w.commitRandomBlocks(200)
	w.waitUntilIdle()
	// The filters lose all shares, and only one executor that signed them remains.
	silent.Pause()
	w.loseShares()
	lagging.Restart()
	w.network.FindHost(getExecutorID(0, 2)).Restart()
	w.commitRandomBlocks(10)
	w.network.RunFor(10 * time.Second)
	silent.Crash()
	w.checkAgainstModel()
}

// The executor misses one checkpoint of each collection, and the log then rests.
func TestReturningExecutorCopiesOnlyItsMissedRecords(t *testing.T) {
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, ledger.DefaultCheckpointBytes, 0), 1, maker)
	returning, missedBytes, receivedBytes := w.network.FindHost(getExecutorID(0, 0)), 0, 0
	w.commitRandomBlocks(200)
	w.waitUntilIdle()
	returning.Crash()
	w.commitRandomBlocks(2 * ledger.MaxBlocksPerCheckpoint)
	w.waitUntilIdle()
	peerStore := records.NewStore(w.stores[getExecutorID(0, 1)])
	for _, c := range w.channels {
		for height := uint64(101); height <= c.checkpoint.Height; height++ {
			record, _, err := peerStore.GetBlock(uint64(c.log.collection.ID), height)
			require.NoError(t, err)
			missedBytes += len(record)
		}
	}
	w.network.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		// Partial values serve the blocks after the checkpoint.
		if to == returning.GetID() && from.GetID().Role() == ledger.RoleExecutor && message.GetExecutor().GetPartialValues() == nil {
			receivedBytes += message.SizeVT()
		}
	}
	returning.Restart()
	w.checkAgainstModel()
	if receivedBytes < missedBytes || receivedBytes > missedBytes*13/10 {
		t.Errorf("the peers sent %d bytes, expected 1 to 1.3 times the %d bytes of the missed records", receivedBytes, missedBytes)
	}
}

func TestStalledExecutorIsOvertakenByCheckpoint(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	stalled := getExecutorID(0, 0)
	w.network.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID() != stalled || message.GetExecutor().GetSliceValues() == nil
	}
	w.commitRandomBlocks(60)
	w.network.RunFor(2 * stallTimeout)
	if status := w.getStatus(stalled, "all"); status.CheckpointHeight == 0 || status.Height < status.CheckpointHeight {
		t.Errorf("status is %+v, expected a height at or after the checkpoint", status)
	}
	w.network.OnDeliver = nil
	w.checkAgainstModel()
}

func TestCrashDuringTransferLeavesUsableState(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	host := w.network.FindHost(getExecutorID(0, 0))
	host.Crash()
	w.stores[host.GetID()] = memorykv.New()
	w.commitRandomBlocks(20)
	w.commitLargeBlocks(3)
	w.waitUntilIdle()
	for delay := time.Millisecond; delay < 60*time.Millisecond; delay += 5 * time.Millisecond {
		host.Restart()
		w.network.RunFor(delay)
		host.Crash()
		w.stores[host.GetID()].Crash(1)
	}
	host.Restart()
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}

func TestCheckpointShareFollowsSync(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	id, syncError := getExecutorID(0, 0), errors.New("sync failed")
	w.stores[id].SetSyncError(syncError)
	w.network.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if release := message.GetRelease(); from.GetID() == id && release != nil && len(release.Body) == 0 {
			t.Error("an unsynced checkpoint was signed")
		}
	}
	w.commitRandomBlocks(60)
	if err := w.network.CheckFailures(); !errors.Is(err, syncError) {
		t.Errorf("failure is %v, expected %v", err, syncError)
	}
}

func TestDivergedStateStopsExecutor(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	id := getExecutorID(0, 0)
	w.network.FindHost(id).Crash()
	w.commitRandomBlocks(60)
	w.waitUntilIdle()
	require.NoError(t, records.NewStore(w.stores[id]).Update(uint64(w.all.collection.ID), func(batch *records.Batch) {
		batch.PutProgress(progress{digest: ledger.Hash{1}}.encode())
	}))
	w.network.FindHost(id).Restart()
	w.network.RunFor(time.Second)
	if err := w.network.CheckFailures(); !errors.Is(err, statesync.ErrDiverged) {
		t.Errorf("failure is %v, expected %v", err, statesync.ErrDiverged)
	}
}

func TestAnotherShardsDataDirectoryIsRefused(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.stores[getExecutorID(0, 0)] = w.stores[getExecutorID(1, 0)].Clone()
	w.network.FindHost(getExecutorID(0, 0)).Restart()
	if w.network.CheckFailures() == nil {
		t.Error("the executor started")
	}
}
