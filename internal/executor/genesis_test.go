package executor

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func TestChunkListOfAnotherShardIsInvalid(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	id, collection := getExecutorID(0, 0), w.all.collection.ID
	w.stores[id] = memorykv.New()
	w.network.FindHost(id).Restart()
	list := require.Value(records.NewStore(w.stores[getExecutorID(1, 0)]).GetChunkList(uint64(collection)))
	faultyPeer := getExecutorID(0, 1)
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if part := message.GetExecutor().GetStatePart(); from.GetID() == faultyPeer && part != nil && part.Part == 0 {
			part.Data = list
		}
		return true
	}
	w.checkAgainstModel()
	if !w.hasReported(faultyPeer) || w.hasReported(getExecutorID(0, 2)) {
		t.Errorf("reports are %v, expected only %s", w.network.Misbehaviors, faultyPeer)
	}
}

func TestGenesisComesFromEveryPeerThatAnswers(t *testing.T) {
	require.SkipIfShort(t)
	const minPartCount, minLostPartCount = 8, 2
	empty, firstPeer, secondPeer := getExecutorID(0, 0), getExecutorID(0, 1), getExecutorID(0, 2)
	for _, silentPeer := range []ledger.NodeID{empty, firstPeer, secondPeer} {
		w := newWorld(t, getLargeFixture(), 1, maker)
		partCounts := map[ledger.NodeID]int{}
		w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
			if part := message.GetExecutor().GetStatePart(); part != nil {
				partCounts[from.GetID()]++
				return from.GetID() != silentPeer
			}
			return true
		}
		w.stores[empty] = memorykv.New()
		w.network.FindHost(empty).Restart()
		w.waitUntilIdle()
		require.NoError(t, records.NewStore(w.stores[empty]).VerifyGenesis(uint64(w.all.collection.ID)))
		for _, peer := range []ledger.NodeID{firstPeer, secondPeer} {
			if partCounts[peer] < minPartCount && (peer != silentPeer || partCounts[peer] < minLostPartCount) {
				t.Errorf("with %s silent, the peers sent %v parts, expected at least %d each, or %d lost ones", silentPeer, partCounts, minPartCount, minLostPartCount)
			}
		}
	}
}

func TestServingPeersStaysWithinBudget(t *testing.T) {
	const maxBytesPerSecond, maxAnswerBytes = 256 << 20, 2 << 20
	for _, jobDelay := range []time.Duration{0, 30 * time.Millisecond} {
		w := newWorld(t, getLargeFixture(), 1, maker)
		server, greedyPeer := getExecutorID(0, 0), w.network.FindHost(getExecutorID(0, 1))
		w.network.MaxJobDelay = jobDelay
		byteCount, answerCounts := 0, map[uint64]int{}
		w.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			switch header := message.Fetch; header.GetPart() {
			case wire.FetchPart_FETCH_PART_SIZE, wire.FetchPart_FETCH_PART_RESPONSE:
				byteCount += int(header.ByteCount) + len(message.GetExecutor().GetStatePart().GetData())
				answerCounts[message.Collection]++
				w.network.Schedule(0, func() { greedyPeer.GetEnv().Send(fetchtest.BuildClose(message), server) })
			}
		}
		for range 1000 {
			for part, log := range []*testLog{w.private, w.all, w.all} {
				request := &wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: &wire.PartRequest{Part: uint32(part)}}}
				greedyPeer.GetEnv().Send(fetchtest.MarkQuery(&wire.Message{Collection: uint64(log.collection.ID), Body: &wire.Message_Executor{Executor: request}}), server)
			}
			w.network.RunFor(time.Millisecond)
		}
		allCount, privateCount := answerCounts[uint64(w.all.collection.ID)], answerCounts[uint64(w.private.collection.ID)]
		// Slow jobs lower the rate, but cause no pause below 64 MiB/s. A slower transfer might never catch up.
		expectedBytes := maxBytesPerSecond
		if jobDelay > 0 {
			// A chunk of 1 MiB then takes 19 ms on average, and the empty answer between two chunks 15 ms.
			expectedBytes = 1 << 20 * 1000 / (19 + 15)
		}
		if byteCount > expectedBytes+maxAnswerBytes || byteCount < expectedBytes*3/4 {
			t.Errorf("jobDelay %v: the server sent %d bytes in one second, expected about %d", jobDelay, byteCount, expectedBytes)
		}
		if allCount == 0 || max(allCount-privateCount, privateCount-allCount) > 2 {
			t.Errorf("jobDelay %v: the collections got %d and %d answers, expected equal turns", jobDelay, allCount, privateCount)
		}
	}
}

func TestLostGenesisTableIsFetchedWithoutBlocks(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	id := getExecutorID(0, 0)
	w.commitRandomBlocks(60)
	w.waitUntilIdle()
	w.network.FindHost(id).Crash()
	directory := w.stores[id].GetFiles()
	require.NoError(t, directory.Remove(require.Value(directory.List("genesis"))[0]))
	file, _ := records.FindDamagedFile(records.NewStore(w.stores[id]).Sync(uint64(w.all.collection.ID)))
	require.NoError(t, file.Discard(w.stores[id]))
	w.network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if message.GetExecutor().GetRecordRequest() != nil {
			t.Error("the executor asked for block records")
		}
	}
	w.network.FindHost(id).Restart()
	w.waitUntilIdle()
	w.network.FindHost(getExecutorID(0, 1)).Crash()
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}
