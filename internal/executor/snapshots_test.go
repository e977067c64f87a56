package executor

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// rejoinWorld is a world in which one executor of shard 0 loses its disk. The scripted filters fail the test if
// any of its shares differs from its peers'.
type rejoinWorld struct {
	*world
	emptied, firstPeer, secondPeer ledger.NodeID
	// isHistoryWithheld drops the pages of the blocks before an installed snapshot.
	isHistoryWithheld bool
	// editMessage sees each other message to the emptied executor, and returns whether to deliver it.
	editMessage func(from ledger.NodeID, message *wire.Message) bool
}

func newRejoinWorld(t *testing.T, blockCount int) *rejoinWorld {
	w := &rejoinWorld{
		world:   newWorld(t, getCheckpointFixture(), 1, maker),
		emptied: getExecutorID(0, 0), firstPeer: getExecutorID(0, 1), secondPeer: getExecutorID(0, 2),
	}
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if to.GetID() != w.emptied {
			return true
		}
		if w.isHistoryWithheld && w.isHistoryPage(message) {
			return false
		}
		return w.editMessage == nil || w.editMessage(from.GetID(), message)
	}
	w.commitRandomBlocks(blockCount)
	w.waitUntilIdle()
	return w
}

func (w *world) getSchedule(id ledger.NodeID) *wire.SnapshotSchedule {
	return w.findPipeline(id, w.all).progress.schedule
}

func (w *world) findFirstShardChannel(log *testLog) *channel {
	return w.channels[slices.IndexFunc(w.channels, func(c *channel) bool { return c.log == log })]
}

// runUntil advances virtual time until isReached.
func (w *world) runUntil(description string, isReached func() bool) {
	w.t.Helper()
	for deadline := w.network.GetElapsed() + time.Minute; !isReached(); w.network.RunFor(100 * time.Microsecond) {
		if require.NoError(w.t, w.network.CheckFailures()); w.network.GetElapsed() > deadline {
			w.t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// commitUntil commits two random blocks at a time until isReached.
func (w *world) commitUntil(description string, isReached func() bool) {
	w.t.Helper()
	for blockCount := 0; !isReached(); blockCount += 2 {
		if require.NoError(w.t, w.network.CheckFailures()); blockCount > 2000 {
			w.t.Fatalf("%d blocks were committed without reaching: %s", blockCount, description)
		}
		w.commitRandomBlocks(2)
		w.network.RunFor(50 * time.Millisecond)
	}
}

func (w *rejoinWorld) isHistoryPage(message *wire.Message) bool {
	page, store := message.GetExecutor().GetRecordPage(), w.findPipeline(w.emptied, w.all).worker.store
	return page != nil && page.Request.Height <= store.GetHistoryGap(message.Collection).GetLast().GetHeight()
}

func (w *rejoinWorld) emptyDisk() {
	w.stores[w.emptied] = memorykv.New()
	w.network.FindHost(w.emptied).Restart()
}

// installSnapshot empties the disk, and waits until the shared collection has a snapshot and no history.
func (w *rejoinWorld) installSnapshot() {
	w.t.Helper()
	w.isHistoryWithheld = true
	w.emptyDisk()
	p := w.findPipeline(w.emptied, w.all)
	w.runUntil("the snapshot is installed", func() bool { return p.progress.height == w.all.header.Height && p.getHistoryGap() != nil })
}

// isSignedByEmptied commits r, and reports whether the emptied executor signs its reply within 10 seconds.
func (w *rejoinWorld) isSignedByEmptied(log *testLog, r *request) bool {
	c := w.findFirstShardChannel(log)
	sequence := c.next
	w.commitBlock(log, r)
	w.network.RunFor(10 * time.Second)
	require.NoError(w.t, w.network.CheckFailures())
	return c.signers[sequence][w.emptied]
}

func (w *rejoinWorld) getFirstShardKey() []byte { return formatBalanceKey(w.findIndexes(0, 1)[0]) }

func (l *testLog) newSingleQuery(body *wire.Query) *request {
	l.keyCount++
	encoded := wire.Encode(&wire.Transaction{IdempotencyKey: fmt.Append(nil, l.keyCount), Query: body})
	return l.sealDraft(l.newDraft(maker, require.Value(contract.Parse(encoded))))
}

func TestEmptiedExecutorSignsBeforeItHasHistory(t *testing.T) {
	w := newRejoinWorld(t, 0)
	early := w.all.newRequest(newAdd(w.getFirstShardKey(), 1))
	w.commitBlock(w.all, early, w.all.newRevocation(supplier, supplier, listUnusedKeys(2)...))
	w.commitBlock(w.all, w.all.newRevocation(supplier, supplier, w.clientKeys[supplier]))
	w.commitBlock(w.all, w.all.newRevocation(maker, maker, listUnusedKeys(3)...))
	w.commitRandomBlocks(400)
	w.waitUntilIdle()
	w.installSnapshot()
	w.network.FindHost(w.secondPeer).Crash()

	// Each receipt now needs the emptied executor. The requests include a retry, and those of a revoked client.
	w.commitBlock(w.all, w.all.sealDraft(early.draft))
	installedHeight := w.getSchedule(w.emptied).Certified.Height
	w.commitUntil("it has certified a snapshot of its own", func() bool { return w.getSchedule(w.emptied).Certified.Height > installedHeight })
	w.network.RunFor(time.Second)
	if !w.isSignedByEmptied(w.all, w.all.newRequest(newAdd(w.getFirstShardKey(), 1))) {
		t.Error("the emptied executor does not sign")
	}
	status := w.network.FindHost(w.emptied).GetMachine().GetStatus()
	if status.Ready || !strings.Contains(w.getStatus(w.emptied, "all").WaitingFor, "history") {
		t.Errorf("without its history the executor has status %+v", status)
	}
	w.isHistoryWithheld = false
	w.checkAgainstModel()

	// The recovered executor is the only source for the next one.
	w.network.FindHost(w.firstPeer).Pause()
	w.stores[w.secondPeer] = memorykv.New()
	w.network.FindHost(w.secondPeer).Restart()
	p := w.findPipeline(w.secondPeer, w.all)
	w.runUntil("the next executor has a snapshot", func() bool { return p.getHistoryGap() != nil })
	w.runUntil("the next executor has the history", p.hasWholeHistory)
}

func TestWorkUntilEmptiedExecutorSignsDoesNotGrowWithHistory(t *testing.T) {
	require.SkipIfShort(t)
	w, receivedBytes := newRejoinWorld(t, 0), 0
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		if body := message.GetExecutor(); body.GetRecordPage() != nil || body.GetStatePart().GetHeight() > 0 {
			receivedBytes += body.SizeVT()
		}
		return true
	}
	// Outcomes expire after 150 of these blocks, so the size of the state is constant from then on.
	newOverwrite := func() *request {
		w.all.elapsedTime += ledger.MaxLogTimeStep
		draft := w.all.newDraft(maker, w.all.newTransaction(newPut(w.getFirstShardKey(), make([]byte, 2<<10))))
		draft.Now = simnet.StartTime.Add(w.all.elapsedTime)
		draft.Expiry = draft.Now.Add(time.Minute)
		return w.all.sealDraft(draft)
	}
	// The schedule allows 4 checkpoint intervals between snapshots and half as many until one is certified.
	maxBytes := 10 * int(w.Parameters.CheckpointBytes)
	for _, height := range []uint64{200, 630, 2000} {
		for w.all.header.Height < height {
			w.commitBlock(w.all, newOverwrite())
			w.network.RunFor(5 * time.Millisecond)
		}
		w.waitUntilIdle()
		receivedBytes = 0
		w.installSnapshot()
		if !w.isSignedByEmptied(w.all, newOverwrite()) || receivedBytes > maxBytes {
			t.Fatalf("at block %d the executor received %d bytes, expected a share after at most %d", height, receivedBytes, maxBytes)
		}
		signingBytes := receivedBytes
		w.isHistoryWithheld = false
		w.waitUntilIdle()
		t.Logf("block %d: %d bytes until it signs, %d until it is ready", height, signingBytes, receivedBytes)
	}
}

func TestQueryWaitsOnlyForHistoryThatItNeeds(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 0)
	key, earlyPosition := w.getFirstShardKey(), new(uint64(40))
	early := w.all.newRequest(newAdd(key, 1))
	w.commitBlock(w.all, early)
	w.commitRandomBlocks(400)
	get, scan := &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{key}}}, &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("balance/")}}
	outcome := &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: early.draft.Transactions[0].IdempotencyKey}}
	for _, test := range []struct {
		name       string
		query      *wire.Query
		isAnswered bool
	}{
		{"get", &wire.Query{Kind: get}, true},
		{"scan", &wire.Query{Kind: scan}, true},
		{"outcome", &wire.Query{Kind: outcome}, true},
		{"recent feed", &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{After: w.all.header.FirstPosition}}}, true},
		{"past get", &wire.Query{Kind: get, Position: earlyPosition}, false},
		{"past scan", &wire.Query{Kind: scan, Position: earlyPosition}, false},
		{"history", &wire.Query{Kind: &wire.Query_History{History: &wire.HistoryQuery{Key: key}}}, false},
		{"whole feed", &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{}}}, false},
	} {
		// A checkpoint covers the previous query, which the executor would otherwise have to answer again.
		queryHeight := w.all.header.Height
		w.commitUntil("a checkpoint", func() bool { return w.findFirstShardChannel(w.all).checkpoint.Height >= queryHeight })
		w.waitUntilIdle()
		w.installSnapshot()
		w.network.FindHost(w.secondPeer).Crash()
		sequence := w.findFirstShardChannel(w.all).next
		if isAnswered := w.isSignedByEmptied(w.all, w.all.newSingleQuery(test.query)); isAnswered != test.isAnswered {
			t.Errorf("%s: answered without history is %v, expected %v", test.name, isAnswered, test.isAnswered)
		}
		w.isHistoryWithheld = false
		w.runUntil(test.name+" is signed", func() bool { return w.findFirstShardChannel(w.all).signers[sequence][w.emptied] })
		w.network.FindHost(w.secondPeer).Restart()
		w.waitUntilIdle()
	}
}

func TestCheckpointReplacesBlockThatWaitsForHistory(t *testing.T) {
	w := newRejoinWorld(t, 400)
	w.installSnapshot()
	w.commitBlock(w.all, w.all.newSingleQuery(&wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{}}}))
	w.commitRandomBlocks(60)
	w.network.RunFor(10 * time.Second)
	if !w.isSignedByEmptied(w.all, w.all.newRequest(newAdd(w.getFirstShardKey(), 1))) {
		t.Error("the executor does not sign after the checkpoint that follows the feed")
	}
}

func TestRetryWaitsForItsDependencyVector(t *testing.T) {
	w := newRejoinWorld(t, 10)
	early := w.private.newRequest(newAdd(w.getFirstShardKey(), 1))
	w.commitBlock(w.private, early)
	w.commitRandomBlocks(400)
	w.waitUntilIdle()
	w.installSnapshot()
	w.network.RunFor(time.Second)
	w.network.FindHost(w.secondPeer).Crash()
	if w.isSignedByEmptied(w.private, w.private.sealDraft(early.draft)) {
		t.Error("the retry was answered without the vector of its first execution")
	}
	w.isHistoryWithheld = false
	w.checkAgainstModel()
}

func TestDependentCollectionReadsBelowSnapshot(t *testing.T) {
	w := newRejoinWorld(t, 0)
	key := w.getFirstShardKey()
	w.commitBlock(w.all, w.all.newRequest(newPut(key, []byte("77"))))
	w.commitBlock(w.private, w.private.newRequest(newCopy(w.all.collection.ID, key, key)))
	for range 200 {
		w.commitBlock(w.all, w.all.drawRequests(6, w.network.GetRandom().IntN)...)
		w.network.RunFor(5 * time.Millisecond)
	}
	w.waitUntilIdle()
	w.installSnapshot()
	w.network.RunFor(10 * time.Second)
	if status := w.getStatus(w.emptied, "maker"); status.Height != 0 || !strings.Contains(status.WaitingFor, "history") {
		t.Errorf("the dependent collection has status %+v, expected a wait for history at block 0", status)
	}
	w.isHistoryWithheld = false
	w.checkAgainstModel()
}

func TestSiblingShardGetsEarlierValuesOnlyAfterHistory(t *testing.T) {
	w := newRejoinWorld(t, 0)
	source, destination := w.getFirstShardKey(), formatBalanceKey(w.findIndexes(1, 1)[0])
	crossShard := w.all.newRequest(newTransfer(5, source, destination))
	w.commitBlock(w.all, w.all.newRequest(newPut(source, []byte("77"))))
	w.commitBlock(w.all, crossShard)
	w.commitBlock(w.all, w.all.sealDraft(crossShard.draft))
	w.waitUntilIdle()
	siblings := w.Parameters.ListExecutors(getExecutorID(1, 0).Cluster())
	for _, id := range siblings {
		w.network.FindHost(id).Crash()
		w.stores[id].Crash(0)
	}
	for range 300 {
		w.commitBlock(w.all, w.all.newRequest(newAdd(source, 1)))
		w.network.RunFor(5 * time.Millisecond)
	}
	w.network.RunFor(time.Second)
	w.installSnapshot()
	w.network.FindHost(w.secondPeer).Crash()
	w.network.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if from.GetID() == w.emptied && w.isHistoryWithheld && message.GetExecutor().GetSliceValues() != nil {
			t.Error("the executor sent the values of a block that it lacks")
		}
	}
	for _, id := range siblings {
		w.network.FindHost(id).Restart()
	}
	w.network.RunFor(10 * time.Second)
	if status := w.getStatus(siblings[0], "all"); status.Height != 1 {
		t.Errorf("the sibling has status %+v, expected a wait at block 1", status)
	}
	w.isHistoryWithheld = false
	w.checkAgainstModel()
}

func TestEmptiedExecutorRejectsWrongSnapshotAndHistory(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 400)
	editPart := func(number uint32, edit func([]byte) []byte) func(*wire.Message) {
		return func(message *wire.Message) {
			if part := message.GetExecutor().GetStatePart(); part.GetHeight() > 0 && part.Part == number {
				part.Data = edit(part.Data)
			}
		}
	}
	editHistory := func(edit func(fragments [][]byte) [][]byte) func(*wire.Message) {
		return func(message *wire.Message) {
			if page := message.GetExecutor().GetRecordPage(); w.isHistoryPage(message) {
				page.Fragments = edit(page.Fragments)
			}
		}
	}
	editWrites := func(recordIndex int, edit func([]*wire.RecordWrite) []*wire.RecordWrite) func(*wire.Message) {
		return editHistory(func(fragments [][]byte) [][]byte {
			for index := recordIndex; ; index++ {
				var record wire.BlockRecord
				require.NoError(t, record.UnmarshalVT(fragments[index]))
				record.Writes = edit(record.Writes)
				if encoded := wire.Encode(&record); !bytes.Equal(encoded, fragments[index]) {
					return slices.Replace(fragments, index, index+1, encoded)
				}
			}
		})
	}
	flipLastBit := func(data []byte) []byte { return append(data[:len(data)-1], data[len(data)-1]^1) }
	addWrite := func(writes []*wire.RecordWrite) []*wire.RecordWrite {
		return append(writes, &wire.RecordWrite{Key: []byte("forged"), Position: 9})
	}
	for _, test := range []struct {
		name string
		edit func(*wire.Message)
	}{
		{"changed chunk list", editPart(0, flipLastBit)},
		{"chunk left out", editPart(0, func(list []byte) []byte { return list[:len(list)-32] })},
		{"changed chunk", editPart(2, flipLastBit)},
		{"empty chunk", editPart(2, func([]byte) []byte { return nil })},
		{"write added to the snapshot's block", editWrites(0, addWrite)},
		{"write added", editWrites(3, addWrite)},
		{"writes left out", editWrites(3, func([]*wire.RecordWrite) []*wire.RecordWrite { return nil })},
		// These keep the number of records, so only the hash chain shows them.
		{"block added", editHistory(func(f [][]byte) [][]byte { return slices.Concat(f[:3], f[2:len(f)-1]) })},
		{"block left out", editHistory(func(f [][]byte) [][]byte { return slices.Concat(f[:2], f[3:], f[2:3]) })},
	} {
		w.network.Misbehaviors = nil
		w.editMessage = func(from ledger.NodeID, message *wire.Message) bool {
			return w.corruptFromPeer(w.firstPeer, from, message, test.edit)
		}
		w.emptyDisk()
		w.checkAgainstModel()
		if !w.hasReported(w.firstPeer) || w.hasReported(w.secondPeer) {
			t.Errorf("%s: reports are %v, expected only %s", test.name, w.network.Misbehaviors, w.firstPeer)
		}
	}
}

func TestSnapshotIsReplacedWhilePeerCopiesIt(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 400)
	replacedHeight, chunkCounts := w.getSchedule(w.firstPeer).Certified.Height, map[uint64]int{}
	host := w.network.FindHost(w.emptied)
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		if part := message.GetExecutor().GetStatePart(); message.Collection == uint64(w.all.collection.ID) && len(part.GetData()) > 0 {
			chunkCounts[part.Height]++
		}
		return true
	}
	w.emptyDisk()
	w.runUntil("a table is received", func() bool { return chunkCounts[replacedHeight] > 30 })
	host.Pause()
	peer := w.findPipeline(w.firstPeer, w.all)
	var certifyingHeight uint64
	w.commitUntil("the snapshot is dropped", func() bool {
		if certifyingHeight == 0 && peer.progress.schedule.Certified.Height > replacedHeight {
			certifyingHeight = peer.progress.scheduleHeight
		}
		_, err := peer.worker.store.NewSnapshotChunkReader(uint64(w.all.collection.ID), replacedHeight, 0)
		return err != nil
	})
	if certifyingHeight == 0 || peer.inbox.checkpoint.Height < certifyingHeight {
		t.Fatalf("the snapshot was dropped at the stable checkpoint %d, before the next one's", peer.inbox.checkpoint.Height)
	}
	host.Resume()
	w.checkAgainstModel()
	names := require.Value(w.stores[w.emptied].GetFiles().List("snapshot"))
	if chunkCounts[w.getSchedule(w.emptied).Certified.Height] == 0 || len(names) > 0 || len(w.network.Misbehaviors) > 0 {
		t.Errorf("chunks by height are %v, files %v and reports %v, expected the next snapshot only", chunkCounts, names, w.network.Misbehaviors)
	}
}

func TestExecutorCopiesRecordsIfNoPeerSuppliesSnapshot(t *testing.T) {
	w, droppedCount := newRejoinWorld(t, 400), 0
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		isSnapshotPart := message.GetExecutor().GetStatePart().GetHeight() > 0
		if isSnapshotPart {
			droppedCount++
		}
		return !isSnapshotPart
	}
	w.emptyDisk()
	if w.checkAgainstModel(); droppedCount == 0 {
		t.Error("the executor asked for no snapshot")
	}
}

func TestCheckpointWaitsForSlowSnapshot(t *testing.T) {
	w := newRejoinWorld(t, 0)
	w.network.FindHost(w.secondPeer).Crash()
	slow, id := w.findPipeline(w.emptied, w.all), uint64(w.all.collection.ID)
	w.commitUntil("a snapshot is pending", func() bool { return slow.progress.schedule.GetPending() != nil })
	w.waitUntilIdle()
	// Without its result, the executor is like one whose merge lasts until the restart below.
	height := slow.progress.schedule.Pending.Height
	require.NoError(t, slow.worker.store.DropSnapshotsBefore(id, height+1))
	w.commitUntil("the fast executor has the root in a record", func() bool { return w.getSchedule(w.firstPeer).Certified != nil })
	certifyingHeight := w.findPipeline(w.firstPeer, w.all).progress.scheduleHeight
	w.network.RunFor(time.Minute)
	status := w.getStatus(w.emptied, "all")
	if status.Height != certifyingHeight-1 || status.CheckpointHeight >= certifyingHeight || !strings.Contains(status.WaitingFor, "snapshot") {
		t.Errorf("the slow executor has status %+v, expected a wait for its snapshot before block %d", status, certifyingHeight)
	}
	w.network.FindHost(w.emptied).Restart()
	w.checkAgainstModel()
	if status := w.getStatus(w.emptied, "all"); status.CheckpointHeight < certifyingHeight {
		t.Errorf("the stable checkpoint is %d, expected %d", status.CheckpointHeight, certifyingHeight)
	}
}

// listDisksAfterPowerLoss runs a rejoin, and returns what a power loss leaves after each change of the shared
// collection's durable progress, gap or snapshot tables.
func (w *rejoinWorld) listDisksAfterPowerLoss() (disks []*memorykv.Store) {
	id, lastState := uint64(w.all.collection.ID), ""
	w.writeObservers = map[ledger.NodeID]func(){w.emptied: func() {
		disk := w.stores[w.emptied].Clone()
		disk.Crash(0)
		store := records.NewStore(disk)
		encoded, _, err := store.GetProgress(id)
		require.NoError(w.t, err)
		if state := fmt.Sprint(string(encoded), store.GetHistoryGap(id), require.Value(disk.GetFiles().List("snapshot"))); state != lastState {
			disks, lastState = append(disks, disk), state
		}
	}}
	w.emptyDisk()
	w.waitUntilIdle()
	w.writeObservers = nil
	return disks
}

func TestPowerLossAtEveryStepOfRejoin(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 400)
	disks := w.listDisksAfterPowerLoss()
	uncommittedCount := 0
	for _, disk := range disks {
		w.stores[w.emptied] = disk
		w.network.FindHost(w.emptied).Restart()
		if require.NoError(t, w.network.CheckFailures()); w.findPipeline(w.emptied, w.all).awaitsHistory() {
			uncommittedCount++
		}
		w.waitUntilIdle()
		w.checkRecords(w.all, w.emptied)
	}
	if uncommittedCount == 0 {
		t.Errorf("none of %d power losses came between the installation and its commit", len(disks))
	}
}

func TestStateThatDiffersFromCertifiedSnapshotStopsExecutor(t *testing.T) {
	w := newRejoinWorld(t, 400)
	w.network.FindHost(w.emptied).Crash()
	store, id := records.NewStore(w.stores[w.emptied]), uint64(w.all.collection.ID)
	require.NoError(t, store.DropSnapshotsBefore(id, w.all.header.Height))
	require.NoError(t, store.Update(id, func(batch *records.Batch) {
		batch.PutWrites(0, []*wire.RecordWrite{{Key: []byte("added"), Position: 1}})
	}))
	w.network.FindHost(w.emptied).Restart()
	w.network.RunFor(10 * time.Second)
	if err := w.network.CheckFailures(); !errors.Is(err, statesync.ErrDiverged) {
		t.Errorf("failure is %v, expected %v", err, statesync.ErrDiverged)
	}
}

func TestChunkIsServedAcrossManyLaterKeys(t *testing.T) {
	w := newRejoinWorld(t, 400)
	var laterWrites []*wire.RecordWrite
	for index := range 5000 {
		laterWrites = append(laterWrites, &wire.RecordWrite{Key: fmt.Append(nil, "later/", index), Position: 1 << 40})
	}
	// The peer computes its snapshot again after these writes, as if merges had put them in the snapshot's runs.
	w.network.FindHost(w.firstPeer).Crash()
	store, id := records.NewStore(w.stores[w.firstPeer]), uint64(w.all.collection.ID)
	require.NoError(t, store.DropSnapshotsBefore(id, w.all.header.Height))
	require.NoError(t, store.Update(id, func(batch *records.Batch) { batch.PutWrites(0, laterWrites) }))
	w.network.FindHost(w.firstPeer).Restart()
	w.waitUntilIdle()
	w.network.FindHost(w.secondPeer).Crash()
	w.installSnapshot()
}

func TestExecutorsWithSeveralGapsCompleteEachOther(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 0)
	id := uint64(w.all.collection.ID)
	w.isHistoryWithheld = true
	// The second peer never serves history.
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		page := message.GetExecutor().GetRecordPage()
		isHistory := page != nil && page.Request.Height <= w.findPipeline(to.GetID(), w.all).getHistoryGap().GetLast().GetHeight()
		return !isHistory || !w.isHistoryWithheld && from.GetID() != w.secondPeer
	}
	for _, lagging := range []ledger.NodeID{w.emptied, w.firstPeer, w.emptied, w.firstPeer} {
		w.network.FindHost(lagging).Crash()
		for range 100 {
			w.commitBlock(w.all, w.all.newRequest(newPut(w.getFirstShardKey(), make([]byte, 4<<10))))
			w.network.RunFor(5 * time.Millisecond)
		}
		w.network.RunFor(5 * time.Second)
		w.network.FindHost(lagging).Restart()
		w.network.RunFor(5 * time.Second)
	}
	for _, lagging := range []ledger.NodeID{w.emptied, w.firstPeer} {
		if ranges := w.findPipeline(lagging, w.all).worker.store.GetHistoryGap(id).GetMissingRanges(); len(ranges) != 2 {
			t.Fatalf("%s lacks %d ranges of blocks, expected 2", lagging, len(ranges))
		}
	}
	w.isHistoryWithheld = false
	w.checkAgainstModel()
}

// A page of the history can arrive, or wait for its job, while the executor installs a base that replaces it.
func TestRecordBelowBaseIsSkipped(t *testing.T) {
	w := newRejoinWorld(t, 0)
	w.commitRandomBlocks(400)
	w.waitUntilIdle()
	w.installSnapshot()
	emptied, id := w.findPipeline(w.emptied, w.all), uint64(w.all.collection.ID)
	installed := emptied.getHistoryGap().Snapshot
	encoded, _, err := w.findPipeline(w.firstPeer, w.all).worker.store.GetBlock(id, installed.Height)
	require.NoError(t, err)

	installed.Base = &wire.BaseOrigin{} // The store now takes the snapshot for a base.
	defer func() { installed.Base = nil }()
	parent, err := (&recordSink{worker: emptied.worker}).StoreRecord(encoded, require.Value(statedigest.Compute(encoded)))
	if err != nil || parent.Height != installed.Height-1 {
		t.Fatalf("StoreRecord returns the parent %v and the error %v", parent, err)
	}
	if _, isStored, _ := emptied.worker.store.GetBlock(id, installed.Height); isStored {
		t.Error("the store has a record that its base replaces")
	}
}
