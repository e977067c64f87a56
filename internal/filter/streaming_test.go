package filter

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// blockInterval is the time between two blocks of a paced world, and from a batch to its commit.
const blockInterval = 20 * time.Millisecond

// newPacedWorld returns a connected cluster with links of 1 ms, whose orderers have committed nothing yet.
func newPacedWorld(t *testing.T, blockCount int, behaviors map[ledger.NodeID]behavior) *world {
	return newPacedWorldWithBatches(t, blockCount, smallBatchBytes, behaviors)
}

// In a paced world, only a source sends a large batch, and every orderer sends a small one.
const smallBatchBytes, largeBatchBytes = 80, 4 << 10

func newPacedWorldWithBatches(t *testing.T, blockCount, batchBytes int, behaviors map[ledger.NodeID]behavior) *world {
	spec := newStandardSpec(1)
	spec.ciphertextBytes = batchBytes
	spec.suite, spec.checkpointBytes, spec.blockCounts = fastcrypto.NewSuite(), 1<<20, [2]int{blockCount, 0}
	w := newWorld(t, newFixture(spec), 1, behaviors)
	w.DefaultConditions, w.MaxJobDelay = simnet.Conditions{MinDelay: time.Millisecond}, 0
	for _, orderer := range w.directory.ListOrderers(testCluster) {
		w.peers[orderer].logs[0].streamedHeight = 0
		w.setHeightLimit(orderer, 0, 0)
	}
	w.RunFor(time.Second)
	return w
}

// commitBlock makes every orderer stream the batch of a block, and commit the block one interval later.
func (w *world) commitBlock(height int) {
	orderers := w.directory.ListOrderers(testCluster)
	for _, orderer := range orderers {
		log := w.peers[orderer].logs[0]
		log.streamedHeight = uint64(height)
		log.senders.StreamBatch(log.blocks[height-1].ShardBatches[0])
	}
	w.RunFor(blockInterval)
	for _, orderer := range orderers {
		w.setHeightLimit(orderer, 0, height)
	}
}

// batchCounts holds the numbers of copies of batches that one node has been sent.
type batchCounts struct{ streamed, delivered int }

func (w *world) countBatchCopies() map[ledger.NodeID]batchCounts {
	counts := map[ledger.NodeID]batchCounts{}
	w.observeSends(func(_, to ledger.NodeID, message *wire.Message) {
		count := counts[to]
		if message.GetStreamedBatch() != nil {
			count.streamed++
		} else if delivery := message.GetDelivery(); delivery != nil && len(delivery.OmittedDigests) == 0 {
			count.delivered++
		}
		counts[to] = count
	})
	return counts
}

func (w *world) listSources(filter ledger.NodeID) []ledger.NodeID {
	sources := w.getFilter(filter).collections[0].deliveries.sources
	return slices.DeleteFunc(w.directory.ListOrderers(testCluster), func(id ledger.NodeID) bool { return !sources.isSource(id) })
}

func buildStreamedBatch(log *collectionLog, origin ledger.NodeID, batch []byte) *wire.Message {
	digest := ledger.ComputeBatchDigest(batch)
	streamed := &wire.StreamedBatch{Batch: batch, Digest: digest[:], Origin: uint32(origin)}
	return &wire.Message{Collection: uint64(log.id), Body: &wire.Message_StreamedBatch{StreamedBatch: streamed}}
}

func TestEachRowGetsOneCopyOfEachLargeBatch(t *testing.T) {
	const blockCount = 20
	w := newPacedWorldWithBatches(t, blockCount, largeBatchBytes, nil)
	counts := w.countBatchCopies()
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	w.requireCompletion(noTimeoutBound)
	w.requireQuiescence()
	for depth, copyCount := range []int{0, 1, 1, 1} {
		for _, id := range w.directory.ListTier(testCluster, depth) {
			if expected := (batchCounts{streamed: copyCount * blockCount}); counts[id] != expected {
				t.Errorf("%s got %+v, expected %+v", id, counts[id], expected)
			}
		}
	}
	if first, second := w.listSources(testCluster.Filter(0, 0)), w.listSources(testCluster.Filter(0, 1)); slices.Equal(first, second) {
		t.Errorf("both filters of row 0 have the sources %v", first)
	}
}

func TestStreamedBatchesShareWritesWithDeliveries(t *testing.T) {
	const blockCount, batchesPerBlock = 50, 6
	w := newPacedWorldWithBatches(t, blockCount, largeBatchBytes, nil)
	writeTimes, batchCount := map[time.Duration]bool{}, 0
	w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
		if from == testCluster.Filter(1, 0) && to == testCluster.Executor(0) && message.GetAck() == nil {
			writeTimes[w.GetElapsed()] = true
			batchCount += min(len(message.GetStreamedBatch().GetBatch()), 1)
		}
	})
	for index := range blockCount * batchesPerBlock {
		w.RunFor(time.Millisecond)
		encoded := fmt.Append(nil, index)
		for _, orderer := range w.directory.ListOrderers(testCluster) {
			batch := &stream.Batch{Digest: ledger.ComputeBatchDigest(encoded), Encoded: encoded, Origin: testCluster.Orderer(1)}
			w.peers[orderer].logs[0].senders.StreamBatch(batch)
			if (index+1)%batchesPerBlock == 0 {
				w.setHeightLimit(orderer, 0, (index+1)/batchesPerBlock)
			}
		}
	}
	w.requireCompletion(noTimeoutBound)
	if len(writeTimes) > blockCount+1 || batchCount < blockCount*batchesPerBlock {
		t.Errorf("%d blocks and %d batches took %d writes", blockCount, batchCount, len(writeTimes))
	}
}

// The other filter of row 0 is silent, so every block depends on the one whose source is faulty.
func TestExecution01SourceSendsOtherBytesOrNone(t *testing.T) {
	const blockCount, maxLatency = 276, 20 * time.Millisecond
	target := testCluster.Filter(0, 0)
	for name, faulty := range map[string]behavior{
		"silence": sendNothing, "other bytes under the digest": corruptPayload,
		"another batch": func(w *world, message *wire.Message, send func(*wire.Message)) {
			if streamed := message.GetStreamedBatch(); streamed != nil {
				message = buildStreamedBatch(w.logs[0], testCluster.Orderer(0), appendSecretField(streamed.Batch))
			}
			send(message)
		},
		"delay": func(w *world, message *wire.Message, send func(*wire.Message)) {
			w.Schedule(40*time.Millisecond, func() { send(message) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPacedWorldWithBatches(t, blockCount, largeBatchBytes, map[ledger.NodeID]behavior{testCluster.Filter(0, 1): sendNothing})
			source := w.listSources(target)[0]
			w.behaviors[source], w.wasFaulty[source] = faulty, true
			executor := w.peers[testCluster.Executor(0)].logs[0]
			for height := 1; height <= blockCount; height++ {
				w.commitBlock(height)
				if !w.RunUntil(maxLatency, func() bool { return executor.next > uint64(height) }) {
					t.Fatalf("block %d has not reached the executor after %v", height, maxLatency)
				}
			}
			w.requireCompletion(noTimeoutBound)
			if sources := w.listSources(target); len(sources) != 1 || sources[0] == source {
				t.Errorf("the sources are %v, expected one other than %s", sources, source)
			}
		})
	}
}

func TestExecution03RequestsFromInsideChangeNoOutwardMessage(t *testing.T) {
	const blockCount = 60
	for _, faulty := range []ledger.NodeID{testCluster.Executor(0), testCluster.Filter(1, 0)} {
		recordTranscript := func(isSignaling bool) (transcript []string) {
			w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{faulty: sendNothing})
			log, flooder := w.logs[0], w.listSources(testCluster.Filter(0, 0))[0]
			w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
				if from.Role() == ledger.RoleFilter && from != faulty && w.directory.GetDepth(to) < w.directory.GetDepth(from) {
					transcript = append(transcript, fmt.Sprintf("%v %s %s %x", w.GetElapsed(), from, to, wire.Encode(message)))
				}
			})
			for height := 1; height <= blockCount; height++ {
				w.sendAs(flooder, testCluster.Filter(0, 0), buildStreamedBatch(log, flooder, fmt.Appendf(nil, "%20000d", height)))
				w.commitBlock(height)
				for _, filter := range w.directory.ListOuterNeighbors(faulty) {
					if isSignaling && secret[height/8]>>(height%8)&1 == 1 {
						ack := &wire.Ack{
							Next: uint64(height / 2), Rewind: true, Repeat: true, OmitBatches: height%3 == 0,
							RequestedSequence: 1, RequestedCount: 4, FirstBodyHeight: uint64(height),
						}
						w.sendAs(faulty, filter, &wire.Message{Collection: uint64(log.id), Body: &wire.Message_Ack{Ack: ack}})
						w.sendAs(faulty, filter, buildStreamedBatch(log, flooder, secret))
					}
				}
			}
			w.RunFor(5 * time.Second)
			w.requireCompletion(0)
			slices.Sort(transcript)
			return transcript
		}
		if !reflect.DeepEqual(recordTranscript(false), recordTranscript(true)) {
			t.Errorf("the requests of %s changed the bytes or the times of outward messages", faulty)
		}
	}
}

func TestFloodingOriginFillsOnlyItsOwnQuota(t *testing.T) {
	const blockCount, floodBatchBytes = 20, 16 << 10
	w := newPacedWorld(t, blockCount, nil)
	target, floodedBytes := testCluster.Filter(0, 0), 0
	// receiver gets its large batches from target.
	receiver := testCluster.Filter(1, int(w.logs[0].id%2))
	counts := w.countBatchCopies()
	w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
		if from == target && to == receiver && len(message.GetStreamedBatch().GetBatch()) == floodBatchBytes {
			floodedBytes += floodBatchBytes
		}
	})
	for height := 1; height <= blockCount; height++ {
		for index := range 10 {
			batch := fmt.Appendf(nil, "%*d", floodBatchBytes, 10*height+index)
			w.sendAs(w.listSources(target)[0], target, buildStreamedBatch(w.logs[0], testCluster.Orderer(3), batch))
		}
		w.commitBlock(height)
	}
	w.requireCompletion(noTimeoutBound)
	w.requireQuiescence()
	if limit := int(w.directory.CheckpointBytes/8) + floodBatchBytes; floodedBytes == 0 || floodedBytes > limit {
		t.Errorf("the filter passed on %d bytes of the flood, expected 1 to %d", floodedBytes, limit)
	}
	if count := counts[receiver]; count.delivered > 0 {
		t.Errorf("the flood displaced %d of another origin's batches from the stream", count.delivered)
	}
}

func TestFullBlockPoolLeavesRoomForNextCheckpoint(t *testing.T) {
	spec := newStandardSpec(0)
	spec.suite, spec.checkpointBytes, spec.blockCounts, spec.ciphertextBytes = fastcrypto.NewSuite(), 4<<20, [2]int{40, 0}, 512<<10
	w := newWorld(t, newFixture(spec), 1, nil)
	target := w.getFilter(testCluster.Filter(0, 0))
	// This account stands for stalled collections that hold the whole pool.
	target.quotas.blocks.NewAccount(nil).AddBytes(1 << 30)
	w.isCheckpointDelayed = true
	w.RunFor(100 * time.Millisecond)
	if usedBytes := target.collections[0].deliveries.account.GetUsedBytes(); usedBytes > int(spec.checkpointBytes)+ledger.MaxBlockBytes {
		t.Errorf("the collection holds %d bytes of blocks, which exceeds its reserve", usedBytes)
	}
	w.isCheckpointDelayed = false
	w.stabilizeCheckpoints()
	w.requireCompletion(noTimeoutBound)
}

func TestSlotAdmitsBlocksThroughNextCheckpointUntilItIsPreempted(t *testing.T) {
	w := newWorld(t, getStandardFixture(0), 1, nil)
	target, executors := w.getFilter(testCluster.Filter(0, 0)), w.directory.ListExecutors(testCluster)
	// These accounts stand for a thousand stalled collections that hold the whole pool.
	for range 1000 {
		target.quotas.blocks.NewAccount(nil)
	}
	target.quotas.blocks.NewAccount(nil).AddBytes(1 << 30)
	for _, id := range executors {
		w.setHeightLimit(id, 0, 0)
	}
	forged := cloneMessage(w.logs[0].deliveries[0]).GetDelivery()
	forged.Attestations[0].Signature[0]++
	if _ = target.collections[0].deliveries.handleDelivery(testCluster.Orderer(0), forged); len(target.slots.holders) > 0 {
		t.Fatal("a forged block has got a slot")
	}
	w.RunFor(time.Second)
	cache := &target.collections[0].deliveries.cache
	if expected := int(w.logs[0].checkpoints[0].Height); cache.CountEntries() != expected {
		t.Fatalf("the slot has admitted %d blocks, expected %d", cache.CountEntries(), expected)
	}
	w.RunFor(slotIdleTimeout)
	for range outerSlotCount {
		(&slotClient{scheduler: target.slots, handleGrant: func() {}, handlePreemption: func() {}}).requestSlot(false)
	}
	if cache.CountEntries() != 0 {
		t.Fatalf("the preempted collection holds %d blocks", cache.CountEntries())
	}
	for _, id := range executors {
		w.setHeightLimit(id, 0, len(w.logs[0].headers))
	}
	w.requireCompletion(4 * slotIdleTimeout)
}
