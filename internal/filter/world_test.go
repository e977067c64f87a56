package filter

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// stableDelay is the time from the last orderer's receipt of a checkpoint until it is stable.
const stableDelay = 100 * time.Millisecond

// world is one cluster on a simulated network. It checks every message that an honest filter sends.
type world struct {
	*fixture
	*simnet.Network
	t         testing.TB
	peers     map[ledger.NodeID]*scriptedPeer
	counts    map[ledger.NodeID]*countingSuite
	behaviors map[ledger.NodeID]behavior
	// wasFaulty keeps the nodes that a test removes from behaviors.
	wasFaulty map[ledger.NodeID]bool
	links     map[linkKey]*linkRecord
	// stableCounts is, by collection, the number of checkpoints that are stable or about to be.
	stableCounts         [2]int
	isCheckpointDelayed  bool
	isTranscriptDisabled bool
	lastGrowths          map[linkKey]streamGrowth
}

// streamGrowth is when an outward message first showed that a stream of releases had reached end.
type streamGrowth struct {
	end     uint64
	elapsed time.Duration
}

// linkKey names an honest filter's messages of one collection to one outer neighbor.
type linkKey struct {
	from, to   ledger.NodeID
	collection uint64
}

type linkRecord struct {
	transcript [][]byte
	sequences  []uint64
	// maxAllowed is the highest sequence number that leaves no gap at the receiver.
	maxAllowed uint64
	// firstBodyHeight is the highest that the receiver has sent.
	firstBodyHeight uint64
}

func newWorld(t testing.TB, f *fixture, seed uint64, behaviors map[ledger.NodeID]behavior) *world {
	w := &world{
		fixture: f, Network: simnet.New(seed, f.directory.Parameters), t: t, behaviors: behaviors,
		peers: map[ledger.NodeID]*scriptedPeer{}, counts: map[ledger.NodeID]*countingSuite{},
		wasFaulty: map[ledger.NodeID]bool{}, links: map[linkKey]*linkRecord{}, lastGrowths: map[linkKey]streamGrowth{},
	}
	w.OnSend, w.OnDeliver = w.checkSend, w.noteDelivery
	for _, id := range f.directory.ListCompanyNodes(testCluster.Company) {
		w.wasFaulty[id] = behaviors[id] != nil
		build := w.prepareNode(id)
		w.AddHost(id, func(env node.Env) (node.Machine, error) { return build(&faultyEnv{env, w, id}) })
	}
	return w
}

func (w *world) prepareNode(id ledger.NodeID) simnet.BuildFunc {
	if id.Role() != ledger.RoleFilter {
		w.peers[id] = newScriptedPeer(w.fixture, id)
		return w.peers[id].buildMachine
	}
	w.counts[id] = &countingSuite{Suite: w.suite}
	directory := require.Value(ledger.NewDirectory(w.encodedDirectory, w.counts[id]))
	return func(env node.Env) (node.Machine, error) {
		return New(env, &wire.NodeConfig{Node: uint32(id)}, directory)
	}
}

func (w *world) getFilter(id ledger.NodeID) *Filter { return w.FindHost(id).GetMachine().(*Filter) }

func (w *world) getLink(from, to ledger.NodeID, collection uint64) *linkRecord {
	key := linkKey{from, to, collection}
	if w.links[key] == nil {
		w.links[key] = &linkRecord{maxAllowed: 1}
	}
	return w.links[key]
}

// checkSend enforces the firewall invariant.
func (w *world) checkSend(host *simnet.Host, to ledger.NodeID, message *wire.Message) {
	from := host.GetID()
	if from.Role() != ledger.RoleFilter || w.wasFaulty[from] {
		return
	}
	logIndex := slices.IndexFunc(w.logs, func(log *collectionLog) bool { return uint64(log.id) == message.Collection })
	log := w.logs[logIndex]
	if w.directory.GetDepth(to) > w.directory.GetDepth(from) {
		if message.GetRelease() != nil || message.GetDelivery() != nil && !w.isValidDelivery(log, message) {
			w.t.Fatalf("%s sent inward %v", from, message)
		}
		return
	}
	if w.GetElapsed()%w.getPermittedPeriod(from, logIndex) != 0 {
		w.t.Fatalf("%s sent %T outward at %v, between two ticks", from, message.Body, w.GetElapsed())
	}
	link := w.getLink(from, to, message.Collection)
	if !w.isTranscriptDisabled {
		link.transcript = append(link.transcript, wire.Encode(message))
	}
	expected := &wire.Message{Collection: message.Collection}
	switch body := message.Body.(type) {
	case *wire.Message_Release:
		sequence := getSequence(message)
		if stable := w.getFilter(from).collections[logIndex].checkpoint; sequence > max(link.maxAllowed, stable.Sequence+1) {
			w.t.Fatalf("%s sent release %d before %d", from, sequence, link.maxAllowed)
		}
		link.sequences, link.maxAllowed = append(link.sequences, sequence), max(link.maxAllowed, sequence+1)
		expected = log.releases[sequence-1]
		if len(body.Release.Body) == 0 && log.heights[sequence-1] < link.firstBodyHeight {
			expected = stream.OmitBody(expected)
		}
	case *wire.Message_Probe:
		expected.Body = &wire.Message_Probe{Probe: &wire.Probe{First: body.Probe.First, End: body.Probe.End}}
	case *wire.Message_Ack:
		ack := &wire.Ack{Next: body.Ack.Next, Rewind: body.Ack.Rewind, OmitBatches: body.Ack.OmitBatches, Repeat: body.Ack.Repeat}
		for _, stable := range log.checkpoints[:w.stableCounts[logIndex]] {
			if stable.Height == body.Ack.CheckpointHeight {
				if ack.CheckpointHeight = stable.Height; body.Ack.Checkpoint != nil {
					ack.Checkpoint = stable.Proof
				}
			}
		}
		expected.Body = &wire.Message_Ack{Ack: ack}
	}
	if !isEqual(message, expected) {
		w.t.Fatalf("%s sent outward %v, expected %v", from, message, expected)
	}
}

// getPermittedPeriod returns half the tick period at the time at which a collection's stream of releases grows.
func (w *world) getPermittedPeriod(filter ledger.NodeID, logIndex int) time.Duration {
	cache := w.getFilter(filter).collections[logIndex].releases.cache
	key := linkKey{from: filter, collection: uint64(w.logs[logIndex].id)}
	if cache.GetEnd() != w.lastGrowths[key].end {
		w.lastGrowths[key] = streamGrowth{cache.GetEnd(), w.GetElapsed()}
	}
	if w.lastGrowths[key].elapsed == w.GetElapsed() {
		return TickPeriod / 2
	}
	return TickPeriod
}

// isValidDelivery reports whether message is a block of log, byte for byte, with or without its one batch.
func (w *world) isValidDelivery(log *collectionLog, message *wire.Message) bool {
	index := getHeight(message) - 1
	omitting := cloneMessage(log.deliveries[index])
	omitting.GetDelivery().ShardBatches[0], omitting.GetDelivery().OmittedDigests = nil, stream.ListDigests(log.blocks[index].ShardBatches)
	return isEqual(message, log.deliveries[index]) || isEqual(message, omitting)
}

func (w *world) noteDelivery(from, to *simnet.Host, message *wire.Message) bool {
	if ack := message.GetAck(); ack != nil {
		link := w.getLink(to.GetID(), from.GetID(), message.Collection)
		link.maxAllowed, link.firstBodyHeight = max(link.maxAllowed, ack.Next), max(link.firstBodyHeight, ack.FirstBodyHeight)
	}
	if to.GetID().Role() == ledger.RoleOrderer && !w.isCheckpointDelayed {
		w.Schedule(0, w.stabilizeCheckpoints)
	}
	return true
}

// stabilizeCheckpoints stands in for the orderers' exchange of attestations.
func (w *world) stabilizeCheckpoints() {
	for index, log := range w.logs {
		for _, checkpoint := range log.checkpoints[w.stableCounts[index]:] {
			if w.countReceived(index) < checkpoint.Sequence {
				break
			}
			w.stableCounts[index]++
			w.Schedule(stableDelay, func() {
				for _, orderer := range w.directory.ListOrderers(testCluster) {
					w.peers[orderer].logs[index].setCheckpoint(checkpoint)
				}
			})
		}
	}
}

// countReceived returns the number of a collection's releases that every honest orderer has.
func (w *world) countReceived(logIndex int) uint64 {
	count := uint64(len(w.logs[logIndex].releases))
	for _, orderer := range w.directory.ListOrderers(testCluster) {
		if !w.wasFaulty[orderer] {
			count = min(count, w.peers[orderer].logs[logIndex].next-1)
		}
	}
	return count
}

func (w *world) isComplete() bool {
	return w.countReceived(0) == uint64(len(w.logs[0].releases)) && w.countReceived(1) == uint64(len(w.logs[1].releases))
}

// requireCompletion runs until every honest orderer has every release.
func (w *world) requireCompletion(timeout time.Duration) {
	w.t.Helper()
	if !w.RunUntil(timeout, w.isComplete) {
		w.t.Fatalf("orderers have %d and %d releases after %v; failures: %v", w.countReceived(0), w.countReceived(1), timeout, w.CheckFailures())
	}
	if err := w.CheckFailures(); err != nil {
		w.t.Fatal(err)
	}
	for _, report := range w.Misbehaviors {
		if !w.wasFaulty[report.Peer] {
			w.t.Fatalf("%s reported the honest %s: %v", report.Reporter.GetID(), report.Peer, report.Cause)
		}
	}
}

func (w *world) requireQuiescence() {
	w.t.Helper()
	if !w.RunUntilQuiescent(time.Minute) {
		w.t.Fatal("the idle cluster still runs a timer or sends messages")
	}
}

// favorFaultyNodes makes the copies of faulty nodes arrive first.
func (w *world) favorFaultyNodes() {
	w.DefaultConditions = simnet.Conditions{MinDelay: 4 * time.Millisecond, MaxDelay: 5 * time.Millisecond}
	for _, from := range w.ListHosts() {
		for _, to := range w.ListHosts() {
			if from != to && (w.wasFaulty[from.GetID()] || w.wasFaulty[to.GetID()]) {
				w.SetConditions(from, to, simnet.Conditions{MaxDelay: 100 * time.Microsecond})
			}
		}
	}
}

// setHeightLimit limits the blocks that a scripted peer commits or executes.
func (w *world) setHeightLimit(id ledger.NodeID, logIndex, height int) {
	log := w.peers[id].logs[logIndex]
	log.heightLimit = uint64(min(height, len(log.headers)))
	log.updateRange()
}

// sendAs sends message from a host, bypassing its machine.
func (w *world) sendAs(from, to ledger.NodeID, message *wire.Message) {
	w.FindHost(from).GetEnv().Send(message, to)
}
