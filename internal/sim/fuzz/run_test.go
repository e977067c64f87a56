package fuzz

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// A handler may allocate baseAllocationBytes, and allocationFactor times the size of its message.
const (
	baseAllocationBytes = 2 << 20
	allocationFactor    = 8
)

const (
	sharedCollection = "a+b"
	// phaseReceiptCount is the number of receipts in each of a run's three phases.
	phaseReceiptCount = 16
)

var topology = func() sim.Topology {
	t := sim.NewTopology(2, 1, 1, 1, sharedCollection, "a")
	t.CheckpointBytes = 2 << 10
	return t
}()

type recordedMessage struct {
	from    ledger.NodeID
	encoded []byte
}

// run is one simulation with an honest target.
type run struct {
	*sim.World
	t      *testing.T
	target *sim.Node
	// faultyIndex selects the faulty node of each tier, modulo the tier's size.
	faultyIndex int
	// faultyPeers holds the faulty nodes that can reach the target, and a client if it is an orderer.
	faultyPeers []ledger.NodeID
	signers     map[ledger.NodeID]crypto.Signer

	// script has one byte for each delivery to the target, and repeats. A byte is
	// the seed of one forged message, or zero for none.
	script        []byte
	deliveryCount int
	// recorded holds the deliveries to the nodes of the target's company.
	recorded []recordedMessage
	// frames holds the buffer of each forged message.
	frames []forgedFrame
}

type forgedFrame struct {
	firstByte weak.Pointer[byte]
	body      string
}

// newRun returns a world that has not started. Its target is an honest node of
// company 1, at the given depth of the shared collection's seat or of the other cluster.
func newRun(t *testing.T, seed uint8, depth int, isInSeat bool) *run {
	w, err := sim.NewWorld(uint64(seed), topology, sim.Options{})
	require.NoError(t, err)
	r := &run{World: w, t: t, faultyIndex: int(seed % 4), signers: map[ledger.NodeID]crypto.Signer{}}
	cluster := w.FindCollection(sharedCollection).Committee[0]
	if !isInSeat {
		cluster.Shard = 1 - cluster.Shard
	}
	tier := w.Parameters.ListTier(cluster, depth)
	r.target = w.GetNode(tier[(r.faultyIndex+1+int(seed/4)%(len(tier)-1))%len(tier)])
	return r
}

func (r *run) findFaultyNode(cluster ledger.ClusterID, depth int) ledger.NodeID {
	tier := r.Parameters.ListTier(cluster, depth)
	return tier[r.faultyIndex%len(tier)]
}

// addFaultyPeers takes the keys of the faulty nodes. Their machines stay honest.
func (r *run) addFaultyPeers() {
	suite := r.GetDirectory(1).Suite
	for _, n := range r.Nodes {
		isFaulty := n.ID == r.findFaultyNode(n.ID.Cluster(), r.Parameters.GetDepth(n.ID))
		if !isFaulty || !r.Parameters.IsPathAllowed(n.ID, r.target.ID) || !n.MakeByzantine(daemon.NewMachine) {
			continue
		}
		r.faultyPeers = append(r.faultyPeers, n.ID)
		var err error
		if n.ID.Role() == ledger.RoleOrderer {
			r.signers[n.ID], err = suite.NewSigner(n.Config.SigningSeed)
		} else if n.ID.Role() == ledger.RoleExecutor {
			r.signers[n.ID], err = suite.NewShareSigner(n.Config.ReleaseShare)
		}
		require.NoError(r.t, err)
	}
	if r.target.ID.Role() == ledger.RoleOrderer {
		r.faultyPeers = append(r.faultyPeers, ledger.NewClientID(1, 1<<20))
	}
}

// runScript runs load through an outage of the target and of a leader, so that the
// traffic includes catch-up, state transfer and a leader change.
func (r *run) runScript(script []byte) {
	r.addFaultyPeers()
	r.script, r.Network.OnDeliver = append(slices.Clip(script), 0), r.observeDelivery
	r.Start()
	stopLoad := r.StartLoad(50 * time.Millisecond)
	r.awaitPhase()
	r.target.Crash(sim.ResetMachine)
	if r.target.ID.Role() == ledger.RoleExecutor {
		r.target.Store = memorykv.New()
	}
	r.awaitPhase()
	r.target.Restart()
	committee := consensus.NewCommittee(r.Parameters, r.FindCollection(sharedCollection))
	leader := r.GetNode(committee.GetLeader(consensus.FirstTerm))
	leader.Crash(sim.KillProcess)
	require.NoError(r.t, r.RunFor(100*time.Millisecond))
	leader.Restart()
	r.awaitPhase()
	stopLoad()
	r.Network.OnDeliver = nil
	if r.target.ID.Role() == ledger.RoleExecutor {
		r.requireExecution()
		r.withdrawHeightReports()
	}
	require.NoError(r.t, r.Finish())
	r.checkFramesReleased()
}

// requireExecution shows that forged heights withhold nothing but the target's readiness.
func (r *run) requireExecution() {
	require.NoError(r.t, r.AwaitReceipts())
	require.NoError(r.t, r.RunUntil(time.Minute, "the target to reach its peers' positions", func() bool {
		expected := r.target.GetStatus().Collections
		for _, peer := range r.Parameters.ListExecutors(r.target.ID.Cluster()) {
			for index, collection := range r.GetNode(peer).GetStatus().Collections {
				if collection.Position != expected[index].Position {
					return false
				}
			}
		}
		return true
	}))
}

// withdrawHeightReports replaces the forged ones. An empty disk and a faulty peer
// together exceed g, so that peer's claim may keep the target from reporting ready.
func (r *run) withdrawHeightReports() {
	report := &wire.ExecutorMessage{Body: &wire.ExecutorMessage_HeightReport{HeightReport: &wire.HeightReport{}}}
	for _, collection := range r.Collections {
		message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Executor{Executor: report}}
		r.deliverMessage(r.findFaultyNode(r.target.ID.Cluster(), executorDepth), wire.Encode(message))
	}
}

// checkFramesReleased requires that the target keeps no reference into a forged
// frame, which its sender can pad to any size with fields that no quota counts.
func (r *run) checkFramesReleased() {
	runtime.GC()
	for _, frame := range r.frames {
		if frame.firstByte.Value() != nil {
			r.t.Fatalf("%s retains the frame of a %s", r.target.ID, frame.body)
		}
	}
	runtime.KeepAlive(r)
}

// awaitPhase ends without its receipts if the faulty nodes and the outage together prevent them.
func (r *run) awaitPhase() {
	receiptCount, deadline := r.CountReceipts()+phaseReceiptCount, r.Network.GetElapsed()+2*time.Second
	for r.CountReceipts() < receiptCount && r.Network.GetElapsed() < deadline {
		require.NoError(r.t, r.RunFor(10*time.Millisecond))
	}
}

func (r *run) observeDelivery(from, to *simnet.Host, message *wire.Message) bool {
	if to.GetID().Cluster().Company != 1 {
		return true
	}
	r.recorded = append(r.recorded, recordedMessage{from.GetID(), wire.Encode(message)})
	if to == r.target.Host {
		r.deliveryCount++
		if seed := r.script[r.deliveryCount%len(r.script)]; seed != 0 {
			r.forgeMessage(rand.New(rand.NewPCG(uint64(seed), uint64(r.deliveryCount))))
		}
	}
	return true
}

// forgeMessage mutates the message that the target is about to receive or, less often, an earlier one.
func (r *run) forgeMessage(random *rand.Rand) {
	original := r.recorded[len(r.recorded)-1]
	if random.IntN(4) == 0 {
		original = r.recorded[random.IntN(len(r.recorded))]
	}
	message := &wire.Message{}
	require.NoError(r.t, message.UnmarshalVT(original.encoded))
	for range random.IntN(4) {
		byzantine.MutateDeeply(random, message)
	}
	sender := r.faultyPeers[random.IntN(len(r.faultyPeers))]
	if index := slices.IndexFunc(r.faultyPeers, func(peer ledger.NodeID) bool {
		return r.Parameters.GetDepth(peer) == r.Parameters.GetDepth(original.from) && peer.Cluster() == original.from.Cluster()
	}); index >= 0 && random.IntN(8) != 0 {
		sender = r.faultyPeers[index]
	}
	if random.IntN(8) != 0 {
		r.renewSignatures(original.from, sender, message)
	}
	r.deliverMessage(sender, wire.Encode(message))
}

// deliverMessage decodes encoded as the transport does, and hands it to the target.
func (r *run) deliverMessage(sender ledger.NodeID, encoded []byte) {
	// The runtime puts several objects of under 16 bytes in one allocation.
	encoded = slices.Grow(encoded, 16)
	message := &wire.Message{}
	if !r.target.IsRunning() || message.UnmarshalVTUnsafe(encoded) != nil || message.Body == nil {
		return
	}
	r.frames = append(r.frames, forgedFrame{weak.Make(&encoded[0]), fmt.Sprintf("%T", message.Body)})
	before := countAllocatedBytes()
	r.target.Host.GetMachine().HandleMessage(sender, message)
	if byteCount := countAllocatedBytes() - before; byteCount > uint64(baseAllocationBytes+allocationFactor*len(encoded)) {
		r.t.Errorf("%T of %d bytes from %s made %s allocate %d bytes", message.Body, len(encoded), sender, r.target.ID, byteCount)
	}
}

// countAllocatedBytes flushes every processor's cache. Package metrics counts small objects only when a cache
// is flushed, so a garbage collection during a handler would charge it with megabytes of earlier allocations.
func countAllocatedBytes() uint64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.TotalAlloc
}
