package transport_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func buildRandomBatches(collection uint64, byteCount int) *wire.Message {
	batch := make([]byte, byteCount)
	_, _ = rand.Read(batch)
	return &wire.Message{Collection: collection, Body: &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{batch}}}}
}

func TestVoteOvertakesBatchInProgressAndQueuedCopyIsNotRepeated(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	a, b := startNode(t, consortium, maker.Orderer(0)), startNode(t, consortium, supplier.Orderer(0))
	connectNodes(a, b, consortium.Shared)
	resume := b.pauseLoop()
	// The first exceeds the buffers of both sockets.
	first, second, last := buildRandomBatches(consortium.Shared, 24<<20), buildRandomBatches(consortium.Shared, 1<<20),
		buildRandomBatches(consortium.Shared, 1)
	a.sendMessages(b.id, first)
	transporttest.WaitUntil(t, "the first batch has started", func() bool { return a.getStatistics().WriteCount > 1 })
	vote := &wire.Message{Collection: consortium.Shared, Body: &wire.Message_Votes{Votes: &wire.Votes{Term: 1}}}
	a.sendMessages(b.id, second, first, second, last, vote)
	var getProgress func() (uint64, bool)
	a.runOnLoop(func() { getProgress = a.network.TrackTransmission(ledger.CollectionID(consortium.Shared), b.id) })
	isSent := func() bool {
		var isPending bool
		a.runOnLoop(func() { _, isPending = getProgress() })
		return !isPending
	}
	if isSent() {
		t.Error("the batches count as sent while the peer reads nothing")
	}
	resume()
	for index, expected := range []*wire.Message{vote, first, second, last} {
		if actual := b.expectEvent(messageEvent).message; !bytes.Equal(wire.Encode(actual), wire.Encode(expected)) {
			t.Fatalf("message %d is a %T of %d bytes, expected %d", index, actual.Body, actual.SizeVT(), expected.SizeVT())
		}
	}
	if !isSent() {
		t.Error("the batches are pending after they have arrived")
	}
}
