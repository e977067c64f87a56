package executor

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestSlicesMatchSerialExecution(t *testing.T) {
	require.SkipIfShort(t)
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t, getFixture(), rapid.Uint64().Draw(t, "seed"), maker, supplier)
		drawIndex := func(count int) int { return rapid.IntRange(0, count-1).Draw(t, "index") }
		for range 1 + drawIndex(6) {
			log := []*testLog{w.all, w.private}[drawIndex(2)]
			w.commitBlock(log, log.drawRequests(drawIndex(40), drawIndex)...)
		}
		w.checkAgainstModel()
		if len(w.network.Misbehaviors) > 0 {
			t.Fatalf("an honest node was reported: %v", w.network.Misbehaviors[0].Cause)
		}
	})
}

func TestRetryReturnsFirstOutcome(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	source, destination := formatBalanceKey(w.findIndexes(0, 1)[0]), formatBalanceKey(w.findIndexes(1, 1)[0])
	first := w.all.newRequest(newTransfer(10, source, destination))
	sameBlock, laterBlock := w.all.sealDraft(first.draft), w.all.sealDraft(first.draft)
	reused := w.all.sealDraft(w.all.newDraft(maker, buildTransaction(string(first.draft.Transactions[0].IdempotencyKey), newAdd(source, 1))))
	w.commitBlock(w.all, first, sameBlock)
	w.waitUntilIdle()
	for _, id := range w.executors {
		w.network.FindHost(id).Restart()
	}
	w.commitBlock(w.all, laterBlock, reused)
	w.checkAgainstModel()
	receipts := w.collectReceipts(w.all)
	if position := receipts[laterBlock][0].Position; position != 1 {
		t.Errorf("the retry has position %d, expected 1", position)
	}
	if reason := receipts[reused][0].Result.Reason; reason != wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED {
		t.Errorf("the reused key has reason %v", reason)
	}
	if balance := w.readRecord(w.all, getExecutorID(0, 0), source).Data; string(balance) != "90" {
		t.Errorf("the source balance is %s, expected 90", balance)
	}
}

func TestSliceIncludesEarlierUseOfIdempotencyKey(t *testing.T) {
	for _, isFirstExpired := range []bool{false, true} {
		w := newWorld(t, getFixture(), 1, maker)
		// The two transactions share nothing but their outcome record on shard 0.
		newDraft := func(otherShard int) *submission.Draft {
			return w.all.newDraft(maker, buildTransaction("reused",
				newAdd(formatKeyOnShard(w, 0, otherShard), 1), newAdd(formatKeyOnShard(w, otherShard, 0), 1)))
		}
		first, second := newDraft(1), newDraft(2)
		if isFirstExpired {
			first.Expiry = simnet.StartTime.Add(-time.Second)
		}
		w.commitBlock(w.all, w.all.sealDraft(first), w.all.sealDraft(second))
		w.checkAgainstModel()
		w.checkWritten(formatKeyOnShard(w, 2, 0), isFirstExpired)
	}
}

func TestUndecryptableSubmissionOnlyConsumesPositions(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	key := formatBalanceKey(0)
	damaged, valid := w.all.newRequest(newAdd(key, 5)), w.all.newRequest(newAdd(key, 1))
	require.Value(ledger.ParseSubmission(w.all.collection, damaged.Encoded)).Body.Ciphertext[0] ^= 1
	w.commitBlock(w.all, damaged, valid)
	w.waitUntilIdle()
	receipts := w.collectReceipts(w.all)
	if receipt := &receipts[valid][0]; len(receipts) != 1 || receipt.Position != 2 || string(receipt.Result.Values[0].Data) != "101" {
		t.Errorf("%d submissions have replies, and the valid one has %v at position %d", len(receipts), &receipt.Result, receipt.Position)
	}
}

func TestBlockWaitsOnlyForDependenciesThatItReads(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.Collection != uint64(w.all.collection.ID)
	}
	key := formatBalanceKey(w.findIndexes(0, 1)[0])
	w.commitBlock(w.all, w.all.newRequest(newAdd(key, 1)))
	w.commitBlock(w.private, w.private.newRequest(newAdd(key, 1)))
	w.commitBlock(w.private, w.private.newRequest(newCopy(w.all.collection.ID, key, key)))
	w.commitBlock(w.all, w.all.newRequest(newAdd(key, 1)))
	w.network.RunFor(time.Second)
	if status := w.getStatus(getExecutorID(0, 0), "maker"); status.Height != 1 || status.WaitingFor != "dependency all to reach position 1" {
		t.Errorf("the reading shard has status %+v", status)
	}
	if status := w.getStatus(getExecutorID(1, 0), "maker"); status.Height != 2 {
		t.Errorf("another shard has status %+v, expected height 2", status)
	}
	w.network.OnDeliver = nil
	w.checkAgainstModel()
}

func TestWrongValuesFromOneExecutorPerShardAreIgnored(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if values := message.GetExecutor().GetSliceValues(); values != nil && from.GetID().Index() == 0 {
			values.Values = bytes.ReplaceAll(values.Values, []byte("0"), []byte("9"))
			values.ExecutedHeight = math.MaxUint64
		}
		return true
	}
	w.commitRandomBlocks(40)
	w.checkAgainstModel()
}

func TestLostValuesAreRequestedAgain(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		return message.GetExecutor() == nil || to.GetID().Cluster().Shard != 0 || from.GetID().Cluster().Shard == 0
	}
	w.commitRandomBlocks(20)
	w.network.RunFor(time.Second)
	if status := w.getStatus(getExecutorID(0, 0), "all"); !strings.HasPrefix(status.WaitingFor, "the values of shards") {
		t.Errorf("the disconnected shard has status %+v", status)
	}
	w.network.OnDeliver = nil
	w.checkAgainstModel()
}

func TestLyingFilterDelaysNothing(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if id := from.GetID(); id.Role() == ledger.RoleFilter && id.Index() == 0 {
			if delivery := message.GetDelivery(); delivery != nil {
				delivery.CrossBatches = append(delivery.CrossBatches, []byte("invalid"))
			} else if probe := message.GetProbe(); probe != nil {
				probe.End = math.MaxUint64
			}
		}
		return true
	}
	w.network.FindHost(getExecutorID(0, 0)).Restart()
	w.commitRandomBlocks(20)
	w.network.RunFor(100 * time.Millisecond)
	for _, id := range w.executors {
		if status := w.getStatus(id, "all"); status.Height != 10 {
			t.Errorf("%s has status %+v before any timeout, expected height 10", id, status)
		}
	}
	w.checkAgainstModel()
	if !w.hasReported(ledger.ClusterID{Company: maker}.Filter(1, 0)) {
		t.Error("the filter was not reported")
	}
}

func TestInvalidPeerMessagesAreHarmless(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.commitRandomBlocks(10)
	w.waitUntilIdle()
	encodeList := func(space plan.Space, clientKeyIndex int32) []byte {
		list := plan.LoadList{Keys: []plan.Key{{Space: space}}, ListClientKeys: func() [][]plan.KeyUse { return [][]plan.KeyUse{{{Index: clientKeyIndex}}} }}
		return list.Encode(func(int) bool { return true })
	}
	bodies := []*wire.ExecutorMessage{
		{},
		{Body: &wire.ExecutorMessage_SliceValues{SliceValues: &wire.SliceValues{Height: 6, Values: []byte{0xff}}}},
		{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: &wire.SliceRequest{LoadList: encodeList(math.MaxUint32, 0)}}},
		{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: &wire.SliceRequest{DependencyPositions: []uint64{0}, LoadList: encodeList(3, 0)}}},
		{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: &wire.SliceRequest{LoadList: encodeList(0, 1)}}},
		{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{Height: math.MaxUint64}}},
		{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{Height: 2, Offset: math.MaxUint64}}},
		{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{Height: 2}}},
		{Body: &wire.ExecutorMessage_RecordPage{RecordPage: &wire.RecordPage{}}},
		{Body: &wire.ExecutorMessage_PartRequest{PartRequest: &wire.PartRequest{Part: math.MaxUint32}}},
		{Body: &wire.ExecutorMessage_StatePart{StatePart: &wire.StatePart{}}},
	}
	for _, sender := range []ledger.NodeID{getExecutorID(0, 1), getExecutorID(1, 1)} {
		for _, collection := range []ledger.CollectionID{w.all.collection.ID, w.private.collection.ID, 2} {
			for _, body := range bodies {
				message := &wire.Message{Collection: uint64(collection), Body: &wire.Message_Executor{Executor: body}}
				w.network.FindHost(sender).GetEnv().Send(fetchtest.MarkQuery(message), getExecutorID(0, 0))
			}
		}
	}
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}

func TestRandomFaultsKeepSerialResults(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(30) {
		w := newWorld(t, getCheckpointFixture(), seed, maker)
		random := w.network.GetRandom()
		w.network.DefaultConditions.LossProbability = 0.05
		w.network.DefaultConditions.DuplicateProbability = 0.05
		w.network.DefaultConditions.ReorderProbability = 0.1
		for range 12 {
			w.commitRandomBlocks(10)
			host := w.network.FindHost(w.executors[random.IntN(len(w.executors))])
			host.Crash()
			w.stores[host.GetID()].Crash(random.IntN(4))
			if host.GetID().Index() == 0 && random.IntN(2) == 0 {
				w.stores[host.GetID()] = memorykv.New()
			}
			w.network.Schedule(time.Duration(random.IntN(2000))*time.Millisecond, host.Restart)
			w.network.RunFor(time.Duration(random.IntN(2000)) * time.Millisecond)
		}
		w.checkAgainstModel()
		if len(w.network.Misbehaviors) > 0 {
			t.Fatalf("seed %d: an honest node was reported: %v", seed, w.network.Misbehaviors[0].Cause)
		}
	}
}

func TestRunIsDeterministic(t *testing.T) {
	var hashes [2]uint64
	for index := range hashes {
		w := newWorld(t, getCheckpointFixture(), 1, maker)
		w.network.FindHost(getExecutorID(0, 0)).Crash()
		w.commitRandomBlocks(40)
		w.network.FindHost(getExecutorID(0, 0)).Restart()
		w.commitRandomBlocks(40)
		w.waitUntilIdle()
		hashes[index] = w.network.GetEventHash()
	}
	if hashes[0] != hashes[1] {
		t.Errorf("event hashes %x differ", hashes)
	}
}
