package executor

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

func (w *world) setLinkDelay(from, to ledger.NodeID, delay time.Duration) {
	w.network.SetConditions(w.network.FindHost(from), w.network.FindHost(to), simnet.Conditions{MinDelay: delay, MaxDelay: delay})
}

// requireWithin advances virtual time until isReached, for at most timeout.
func (w *world) requireWithin(timeout time.Duration, isReached func() bool) {
	w.t.Helper()
	if !w.network.RunUntil(timeout, isReached) {
		w.t.Fatalf("the transfer is unfinished after %v; failures: %v", timeout, w.network.CheckFailures())
	}
}

// The slow honest peer needs more than one turn for each record.
func TestEndlessRecordGetsBoundedShareOfTransfer(t *testing.T) {
	require.SkipIfShort(t)
	for honestDelay, timeout := range map[time.Duration]time.Duration{time.Millisecond: 15 * time.Second, 900 * time.Millisecond: 2 * time.Minute} {
		t.Run(honestDelay.String(), func(t *testing.T) {
			w, zeros, forgedCount := newRejoinWorld(t, 0), make([]byte, 1<<20), 0
			w.network.FindHost(w.emptied).Crash()
			w.commitLargeBlocks(6)
			w.waitUntilIdle()
			// The server would ignore an offset beyond the real record.
			offsetsByHeight := map[uint64]uint64{}
			w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
				if request := message.GetExecutor().GetRecordRequest(); request != nil && to.GetID() == w.firstPeer {
					offsetsByHeight[request.Height], request.Offset = request.Offset, 0
				}
				if page := message.GetExecutor().GetRecordPage(); page != nil && from.GetID() == w.firstPeer {
					page.Request.Offset, page.Fragments, page.Truncated = offsetsByHeight[page.Request.Height], [][]byte{zeros}, true
					forgedCount++
					w.setLinkDelay(w.firstPeer, w.emptied, 700*time.Millisecond)
					w.setLinkDelay(w.secondPeer, w.emptied, honestDelay)
				}
				return true
			}
			w.network.FindHost(w.emptied).Restart()
			p := w.findPipeline(w.emptied, w.all)
			w.requireWithin(timeout, func() bool { return p.progress.height == w.all.header.Height && p.hasWholeHistory() })
			t.Logf("the transfer ended at %v, after %d forged pages", w.network.GetElapsed(), forgedCount)
			if forgedCount == 0 || w.hasReported(w.secondPeer) {
				t.Errorf("got %d forged pages and the reports %v, expected some pages and no honest peer", forgedCount, w.network.Misbehaviors)
			}
		})
	}
}

// One invalid chunk excludes the fast peer for a while, and the other one is slow.
func TestChunkTransferLeavesSlowPeerAfterFailedPart(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	emptied, slowPeer, fastPeer := getExecutorID(0, 0), getExecutorID(0, 1), getExecutorID(0, 2)
	partCounts := map[ledger.NodeID]int{}
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if part := message.GetExecutor().GetStatePart(); part.GetPart() > 0 && message.Collection == uint64(w.all.collection.ID) {
			if partCounts[from.GetID()]++; from.GetID() == fastPeer && partCounts[fastPeer] == 1 {
				part.Data[0] ^= 1
			}
		}
		return true
	}
	w.network.LimitBandwidth([]*simnet.Host{w.network.FindHost(slowPeer)}, []*simnet.Host{w.network.FindHost(emptied)}, 2<<20)
	w.stores[emptied] = memorykv.New()
	w.network.FindHost(emptied).Restart()
	w.waitUntilIdle()
	require.NoError(t, records.NewStore(w.stores[emptied]).VerifyGenesis(uint64(w.all.collection.ID)))
	t.Logf("the peers sent %v parts", partCounts)
	if partCounts[fastPeer] < 16 {
		t.Errorf("the fast peer sent %d parts, expected at least 16", partCounts[fastPeer])
	}
}

func TestEndlessTableCopyDoesNotDelayGenesisRecovery(t *testing.T) {
	w, zeros := newWorld(t, getCheckpointFixture(), 1, maker), make([]byte, records.TablePageBytes)
	damaged, faultyPeer := []ledger.NodeID{getExecutorID(0, 0), getExecutorID(0, 1)}, getExecutorID(0, 2)
	w.waitUntilIdle()
	for index, id := range damaged {
		w.damageAndRepair(id, "genesis", 15*index)
	}
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		part := message.GetExecutor().GetStatePart()
		if part == nil || from.GetID() != faultyPeer {
			return true
		}
		part.Data = zeros
		w.setLinkDelay(faultyPeer, to.GetID(), 5*time.Second)
		return part.TablePage > 0
	}
	for _, id := range damaged {
		w.network.FindHost(id).Restart()
	}
	w.requireWithin(time.Minute, func() bool {
		_, isComplete, err := records.NewStore(w.stores[damaged[0]]).GetGenesisRoot(uint64(w.all.collection.ID))
		return err == nil && isComplete
	})
}

// The faulty peer sends a chunk every 700 ms. The other one is idle for most of the transfer.
func TestFaultyPeerCannotDelayItsLastChunks(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	emptied, faultyPeer := w.network.FindHost(getExecutorID(0, 0)), w.network.FindHost(getExecutorID(0, 1))
	measureTransfer := func() time.Duration {
		w.waitUntilIdle()
		start, disk := w.network.GetElapsed(), memorykv.New()
		w.stores[emptied.GetID()] = disk
		emptied.Restart()
		w.requireWithin(time.Minute, func() bool {
			_, isComplete, err := records.NewStore(disk).GetGenesisRoot(uint64(w.all.collection.ID))
			return err == nil && isComplete
		})
		return w.network.GetElapsed() - start
	}
	baseline := measureTransfer()
	w.network.LimitBandwidth([]*simnet.Host{faultyPeer}, []*simnet.Host{emptied}, 1400<<10)
	var violation error
	if delay := measureTransfer() - baseline; delay > 3*time.Second {
		violation = fmt.Errorf("the faulty peer adds %v to a transfer of %v", delay, baseline)
	}
	require.NoError(t, violation)
}

// The faulty peer never answers the private collection. It has the faster link.
func TestPeerCannotProlongTimeoutThroughOtherCollection(t *testing.T) {
	require.SkipIfShort(t)
	w := newRejoinWorld(t, 100)
	w.commitLargeBlocks(12)
	emptied := []*simnet.Host{w.network.FindHost(w.emptied)}
	measureTransfer := func(answersSharedCollection bool) time.Duration {
		w.editMessage = nil
		w.waitUntilIdle()
		w.network.LimitBandwidth([]*simnet.Host{w.network.FindHost(w.firstPeer)}, emptied, 4<<20)
		w.network.LimitBandwidth([]*simnet.Host{w.network.FindHost(w.secondPeer)}, emptied, 1500<<10)
		w.editMessage = func(from ledger.NodeID, message *wire.Message) bool {
			return from != w.firstPeer || answersSharedCollection && message.Collection == uint64(w.all.collection.ID)
		}
		start := w.network.GetElapsed()
		w.emptyDisk()
		p := w.findPipeline(w.emptied, w.private)
		w.requireWithin(time.Minute, func() bool { return p.progress.height > 0 })
		return w.network.GetElapsed() - start
	}
	baseline := measureTransfer(false)
	var violation error
	if delay := measureTransfer(true) - baseline; delay > 3*time.Second {
		violation = fmt.Errorf("the peer adds %v to a transfer that takes %v while it is silent", delay, baseline)
	}
	require.NoError(t, violation)
}

// corruptFromPeer applies corrupt to a message from faultyPeer. Until that peer is reported, it drops each message
// of another peer that corrupt would change, so that the transfer asks the faulty one. It reports whether to deliver message.
func (w *world) corruptFromPeer(faultyPeer, from ledger.NodeID, message *wire.Message, corrupt func(*wire.Message)) bool {
	body := message.GetExecutor()
	switch {
	case body.GetRecordPage() == nil && body.GetStatePart() == nil:
	case from == faultyPeer:
		corrupt(message)
	case !w.hasReported(faultyPeer):
		corrupted := proto.CloneOf(message)
		corrupt(corrupted)
		return proto.Equal(message, corrupted)
	}
	return true
}

// One page per round trip would take 100 ms for each MiB.
func TestRecordsComeFromAllPeersWithoutRoundTripPerPage(t *testing.T) {
	require.SkipIfShort(t)
	const blockCount, valueBytes, roundTrip = 400, 100 << 10, 100 * time.Millisecond
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, 16<<20, 0), 1, maker)
	for range blockCount {
		w.executeBlock(w.all, w.all.newRequest(newPut(formatDocumentKey(0), make([]byte, valueBytes))))
	}
	w.waitUntilIdle()
	emptied, peers := getExecutorID(0, 0), []ledger.NodeID{getExecutorID(0, 1), getExecutorID(0, 2)}
	byteCounts := map[ledger.NodeID]int{}
	w.network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		byteCounts[from.GetID()] += message.GetExecutor().GetRecordPage().SizeVT()
		return true
	}
	for _, peer := range peers {
		w.setLinkDelay(peer, emptied, roundTrip)
	}
	w.stores[emptied] = memorykv.New()
	start := w.network.GetElapsed()
	w.network.FindHost(emptied).Restart()
	p := w.findPipeline(emptied, w.all)
	w.requireWithin(time.Minute, func() bool { return p.progress.height == w.all.header.Height })
	// The counts include the pages that a peer has prepared for a second copy, so they do not bound the time.
	const pageCount = blockCount * valueBytes >> 20
	elapsed := w.network.GetElapsed() - start
	if elapsed > pageCount*roundTrip*2/3 || min(byteCounts[peers[0]], byteCounts[peers[1]]) < pageCount<<20/4 {
		t.Errorf("the peers sent %d and %d bytes in %v, expected a share from each in less than a round trip per page", byteCounts[peers[0]], byteCounts[peers[1]], elapsed)
	}
	w.checkAgainstModel()
}
