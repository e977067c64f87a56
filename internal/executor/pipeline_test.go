package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/prepare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestBlocksOfSeveralPartsMatchSerialExecution(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getFixture(), 1, maker, supplier)
	for _, log := range []*testLog{w.all, w.private, w.all, w.private} {
		w.commitBlock(log, log.drawRequests(4*prepare.MaxPartSubmissions, w.network.GetRandom().IntN)...)
	}
	w.checkAgainstModel()
}

func TestRetryReturnsDependencyVectorOfFirstExecution(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	var retries []*request
	for range 3 {
		w.commitBlock(w.all, w.all.newRequest(newAdd(formatBalanceKey(0), 1)))
		first := w.private.newRequest(newAdd(formatBalanceKey(0), 1))
		w.commitBlock(w.private, first)
		retries = append(retries, w.private.sealDraft(first.draft))
	}
	w.commitBlock(w.private, retries...)
	w.checkAgainstModel()
	receipts := w.collectReceipts(w.private)
	for index, retry := range retries {
		if receipt := &receipts[retry][0]; receipt.Result.Verdict != wire.Verdict_VERDICT_APPLIED || receipt.DependencyPositions[0] != uint64(index+1) {
			t.Errorf("retry %d has result %v and dependency positions %v", index, &receipt.Result, receipt.DependencyPositions)
		}
	}
}

func TestTransferStartsAfterExecutedBlocksAreStored(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	lagging := getExecutorID(0, 0)
	var heldMessages []*wire.Message
	var filter ledger.NodeID
	var probe *wire.Message
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if to.GetID() != lagging || message.Collection != uint64(w.all.collection.ID) || message.GetExecutor() != nil {
			return true
		}
		if filter = from.GetID(); message.GetProbe() != nil {
			probe = message
		} else if message.GetDelivery() != nil {
			heldMessages = append(heldMessages, message)
		}
		return false
	}
	for range 12 {
		var requests []*request
		for range 17 {
			requests = append(requests, w.all.newRequest(newAdd(formatKeyOnShard(w, 0, 0), 1)))
		}
		w.commitBlock(w.all, requests...)
	}
	w.network.RunFor(5 * time.Second)
	executor := w.network.FindHost(lagging).GetMachine().(*Executor)
	p := executor.pipelinesByID[w.all.collection.ID]
	executor.HandleMessage(filter, heldMessages[0])
	if !w.network.RunUntil(time.Second, func() bool { return len(p.unstored) > 0 }) {
		t.Fatal("the first block was not queued for storing")
	}
	executor.HandleMessage(filter, probe)
	if p.inbox.checkpoint.Height < 2 || p.replica.IsFetching() {
		t.Fatalf("checkpoint height is %d, and transfer %v runs while a block is unstored", p.inbox.checkpoint.Height, p.replica.IsFetching())
	}
	w.network.OnDeliver = nil
	w.checkAgainstModel()
}
