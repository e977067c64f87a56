package executor

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// checkSnapshotsFitFreeSpace returns an error if a recovery overfills the disk. Each of faultyPeers reports an empty store.
// By the executor's estimate, the disk holds both histories, and not both snapshots beside them. The history before a
// snapshot is withheld, so the free space falls only by the fetched records, and by the whole estimate of a complete history.
// The private collection's record pages are lost during the first privateDelay.
func checkSnapshotsFitFreeSpace(t *testing.T, privateDelay time.Duration, faultyPeers ...ledger.NodeID) error {
	const bytesPerCost = 2
	w, hasFetchedSnapshot := newRejoinWorld(t, 400), map[uint64]bool{}
	var diskBytes uint64
	privateStart := w.network.GetElapsed() + privateDelay
	updateFreeBytes := func() {
		w.freeBytes = diskBytes
		for _, log := range []*testLog{w.all, w.private} {
			p := w.findPipeline(w.emptied, log)
			usedBytes := p.worker.store.MeasureLogBytes(uint64(log.collection.ID))
			if p.hasWholeHistory() {
				usedBytes = max(usedBytes, bytesPerCost*p.progress.schedule.GetLogCost())
			}
			w.freeBytes -= min(w.freeBytes, usedBytes)
		}
	}
	w.editMessage = func(from ledger.NodeID, message *wire.Message) bool {
		if page := message.GetExecutor().GetRecordPage(); page != nil && slices.Contains(faultyPeers, from) {
			page.StoreCost = 0
		}
		updateFreeBytes()
		if message.GetExecutor().GetStatePart().GetHeight() > 0 {
			hasFetchedSnapshot[message.Collection] = true
		}
		return message.GetExecutor().GetRecordPage() == nil || message.Collection != uint64(w.private.collection.ID) || w.network.GetElapsed() >= privateStart
	}
	requiredBytes, snapshotBytes := uint64(0), map[uint64]uint64{}
	for _, log := range []*testLog{w.all, w.private} {
		schedule := w.findPipeline(w.emptied, log).progress.schedule
		requiredBytes += bytesPerCost * schedule.LogCost
		snapshotBytes[uint64(log.collection.ID)] = bytesPerCost * schedule.Certified.GetCost()
	}
	diskBytes, w.freeBytes, w.isHistoryWithheld = requiredBytes, requiredBytes, true
	w.emptyDisk()
	w.updateFreeBytes = updateFreeBytes
	for end := w.network.GetElapsed() + privateDelay + 5*time.Second; w.network.GetElapsed() < end; updateFreeBytes() {
		w.network.RunFor(100 * time.Microsecond)
	}
	require.NoError(t, w.network.CheckFailures())
	for collection := range hasFetchedSnapshot {
		requiredBytes += snapshotBytes[collection]
	}
	if requiredBytes > diskBytes {
		return fmt.Errorf("%d snapshots and the histories need %d of %d free bytes", len(hasFetchedSnapshot), requiredBytes, diskBytes)
	}
	return nil
}

func TestSnapshotsOfSeveralCollectionsFitFreeSpace(t *testing.T) {
	require.NoError(t, checkSnapshotsFitFreeSpace(t, 0))
}

func TestUnderstatedStoreCostDoesNotOverfillDisk(t *testing.T) {
	require.NoError(t, checkSnapshotsFitFreeSpace(t, 0, getExecutorID(0, 1)))
	require.NoError(t, checkSnapshotsFitFreeSpace(t, 0, getExecutorID(0, 1), getExecutorID(0, 2)))
}

func TestUnderstatedStoreCostDoesNotOverfillDiskIfCollectionIsLate(t *testing.T) {
	const privateDelay = 6 * time.Second
	require.NoError(t, checkSnapshotsFitFreeSpace(t, privateDelay))
	require.NoError(t, checkSnapshotsFitFreeSpace(t, privateDelay, getExecutorID(0, 1)))
	require.NoError(t, checkSnapshotsFitFreeSpace(t, privateDelay, getExecutorID(0, 2)))
}

// recoverEmptiedDisk reports whether the recovery fetches the shared collection's snapshot. editPage sees each RecordPage.
func (w *rejoinWorld) recoverEmptiedDisk(editPage func(from ledger.NodeID, page *wire.RecordPage)) (hasFetchedSnapshot bool) {
	w.editMessage = func(from ledger.NodeID, message *wire.Message) bool {
		if page := message.GetExecutor().GetRecordPage(); page != nil {
			editPage(from, page)
		}
		if message.GetExecutor().GetStatePart().GetHeight() > 0 && message.Collection == uint64(w.all.collection.ID) {
			hasFetchedSnapshot = true
		}
		return true
	}
	w.emptyDisk()
	w.checkAgainstModel()
	return hasFetchedSnapshot
}

// The replies in records of format 1, or a shard that is larger than the others, make a store larger than its checkpoint tells.
func TestOnlyStoreCostOfEveryPeerRulesOutSnapshot(t *testing.T) {
	w := newRejoinWorld(t, 400)
	w.freeBytes = 10 * w.getSchedule(w.emptied).LogCost
	for _, largePeers := range [][]ledger.NodeID{{w.firstPeer}, {w.secondPeer}, {w.firstPeer, w.secondPeer}} {
		hasFetchedSnapshot := w.recoverEmptiedDisk(func(from ledger.NodeID, page *wire.RecordPage) {
			if slices.Contains(largePeers, from) {
				page.StoreCost = math.MaxUint64
			}
		})
		if hasFetchedSnapshot != (len(largePeers) == 1) {
			t.Errorf("hasFetchedSnapshot is %t if %v report a store that exceeds the disk", hasFetchedSnapshot, largePeers)
		}
	}
}

func (w *world) measureFileBytes(id ledger.NodeID, prefixes ...string) (byteCount uint64) {
	directory := w.stores[id].GetFiles()
	for _, prefix := range prefixes {
		for _, name := range require.Value(directory.List(prefix)) {
			byteCount += uint64(require.Value(directory.Open(name)).GetSize())
		}
	}
	return byteCount
}

// No log's cost includes the genesis, which is most of this store.
func TestReportedStoreCostCoversPermanentFiles(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	w.commitRandomBlocks(4)
	w.waitUntilIdle()
	requester, peer, reportedCost := getExecutorID(0, 0), getExecutorID(0, 1), uint64(0)
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		reportedCost = max(reportedCost, message.GetExecutor().GetRecordPage().GetStoreCost())
		return true
	}
	request := &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{Height: 1}}
	body := &wire.Message_Executor{Executor: &wire.ExecutorMessage{Body: request}}
	w.network.FindHost(peer).GetMachine().HandleMessage(requester, fetchtest.MarkQuery(&wire.Message{Collection: uint64(w.all.collection.ID), Body: body}))
	w.network.RunFor(time.Second)
	if fileBytes := w.measureFileBytes(peer, "genesis", "values", "index"); reportedCost < fileBytes {
		t.Errorf("the reported cost is %d, expected at least the %d bytes of the files", reportedCost, fileBytes)
	}
}

// Another program takes all free space after the installation.
func TestHistoryKeepsItsSpaceBesideInstalledSnapshot(t *testing.T) {
	w := newRejoinWorld(t, 400)
	w.freeBytes = 1 << 30
	w.installSnapshot()
	reserve := w.getReserve(w.emptied)
	for range 2 {
		missingBytes := w.measureFileBytes(w.firstPeer, "values", "index") - w.measureFileBytes(w.emptied, "values", "index")
		if reservedBytes := reserve.MeasureBytes(); reservedBytes < missingBytes {
			t.Fatalf("%d bytes are reserved, while the history needs %d", reservedBytes, missingBytes)
		}
		require.NoError(t, reserve.Release()) // The daemon does so at each start.
		w.network.FindHost(w.emptied).Restart()
		w.network.RunFor(time.Second)
	}
	w.freeBytes = reserve.MeasureBytes()
	if w.network.RunFor(time.Second); reserve.MeasureBytes() != w.freeBytes {
		t.Fatalf("on a full disk the reserve has %d of its %d bytes", reserve.MeasureBytes(), w.freeBytes)
	}
	w.isHistoryWithheld = false
	w.runUntil("the complete history needs no reserve", func() bool { return reserve.MeasureBytes() == 0 })
	w.checkAgainstModel()
}

func TestUnavailableCollectionOnlyDelaysSnapshotOfAnother(t *testing.T) {
	w := newRejoinWorld(t, 400)
	w.freeBytes = 1 << 30
	w.editMessage = func(_ ledger.NodeID, message *wire.Message) bool {
		return message.GetExecutor().GetRecordPage() == nil || message.Collection != uint64(w.private.collection.ID)
	}
	w.installSnapshot()
}
