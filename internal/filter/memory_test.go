package filter

import (
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

func measureHeapBytes() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestFloodOfSharesUsesBoundedMemory(t *testing.T) {
	faulty, target := testCluster.Executor(0), testCluster.Filter(0, 0)
	w := newWorld(t, getStandardFixture(0), 1, map[ledger.NodeID]behavior{faulty: sendNothing})
	w.RunFor(3 * time.Millisecond)
	log, body := w.logs[0], make([]byte, 100<<10)
	initialBytes := measureHeapBytes()
	for index := range uint64(2000) {
		statement := wire.Encode(&wire.Statement{Collection: uint64(log.id), Company: 1, Sequence: 1 + index%1000, Height: index})
		w.sendAs(faulty, target, buildRelease(log.id, statement, body, log.releases[0].GetRelease().Signature))
		w.RunFor(100 * time.Microsecond)
	}
	w.requireCompletion(noTimeoutBound)
	w.RunFor(time.Second)
	if growth := measureHeapBytes() - initialBytes; growth > stream.WindowBytes*5/4 {
		t.Errorf("the heap grew by %d bytes", growth)
	}
	if entryCount := len(w.getFilter(target).collections[0].releases.pending.entries); entryCount > stream.WindowEntries {
		t.Errorf("the filter holds %d entries", entryCount)
	}
}

func TestCachesDoNotRetainFramePadding(t *testing.T) {
	const paddingBytes = 1 << 20
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, paddingBytes))
	addPadding := func(_ *world, message *wire.Message, send func(*wire.Message)) {
		if message.GetAck() == nil {
			message.ProtoReflect().SetUnknown(padding)
		}
		send(message)
	}
	w := newWorld(t, getStandardFixture(0), 1, map[ledger.NodeID]behavior{testCluster.Orderer(0): addPadding, testCluster.Executor(0): addPadding})
	w.favorFaultyNodes()
	initialBytes := measureHeapBytes()
	w.requireQuiescence()
	if growth := measureHeapBytes() - initialBytes; growth > paddingBytes {
		t.Errorf("the heap grew by %d bytes", growth)
	}
	w.requireCompletion(0)
}

func TestCachesStopAtWindowWithoutStableCheckpoint(t *testing.T) {
	spec := newStandardSpec(0)
	spec.suite, spec.blockCounts = fastcrypto.NewSuite(), [2]int{100, 1}
	w := newWorld(t, newFixture(spec), 1, nil)
	w.isCheckpointDelayed = true
	w.requireQuiescence()
	log, target := w.logs[0], testCluster.Filter(0, 0)
	for _, delivery := range log.deliveries {
		w.sendAs(testCluster.Orderer(0), target, delivery)
	}
	for index := range log.releases {
		w.sendAs(testCluster.Executor(0), target, log.shares[0][index])
		w.sendAs(testCluster.Executor(1), target, log.shares[1][index])
	}
	w.requireQuiescence()
	c, last := w.getFilter(target).collections[0], log.checkpoints[ledger.WindowCheckpoints-1]
	if blockCount, releaseCount := c.deliveries.cache.CountEntries(), c.releases.cache.CountEntries(); blockCount != int(last.Height) || releaseCount != int(last.Sequence) {
		t.Fatalf("the filter holds %d blocks and %d releases, expected %d and %d", blockCount, releaseCount, last.Height, last.Sequence)
	}
	w.isCheckpointDelayed = false
	w.stabilizeCheckpoints()
	w.requireCompletion(5 * time.Second)
}

func FuzzHandleMessage(f *testing.F) {
	spec := newStandardSpec(1)
	spec.suite = fastcrypto.NewSuite()
	input := newFixture(spec)
	log := input.logs[0]
	for _, message := range []*wire.Message{
		log.deliveries[0], log.releases[0], log.shares[0][0],
		{Collection: uint64(log.id), Body: &wire.Message_Probe{Probe: &wire.Probe{First: 1, End: 2}}},
		{Collection: uint64(log.id), Body: &wire.Message_Ack{Ack: &wire.Ack{Next: 1 << 63, Rewind: true}}},
	} {
		f.Add(wire.Encode(message))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := &wire.Message{}
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		prependMessage := func(_ *world, original *wire.Message, send func(*wire.Message)) {
			if original.GetProbe() != nil {
				send(message)
			}
			send(original)
		}
		w := newWorld(t, input, 1, map[ledger.NodeID]behavior{testCluster.Filter(1, 0): prependMessage, testCluster.Executor(0): prependMessage})
		w.requireCompletion(noTimeoutBound)
	})
}
