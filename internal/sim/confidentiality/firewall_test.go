package confidentiality

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

var firstCluster = ledger.ClusterID{Company: 1}

type releaseKey struct{ collection, sequence uint64 }

// streamKey names an honest filter's messages of one collection.
type streamKey struct {
	from       ledger.NodeID
	collection uint64
}

// streamState is what the outer side can compute without the filter's acknowledgements and probes.
type streamState struct {
	// releasedEnd follows the last release that the filter sent to any outer neighbor.
	releasedEnd uint64
	// deliveredEnd follows the last block that an outer neighbor sent.
	deliveredEnd uint64
	// firstBodyHeight is the highest that an outer neighbor sent.
	firstBodyHeight uint64
	// checkpoints holds the statements that outer neighbors sent as stable, by height.
	checkpoints map[uint64]*wire.Statement
}

// firewallObserver checks every outward message of firstCluster's honest filters.
type firewallObserver struct {
	*sim.World
	t *testing.T
	// expected holds the releases of an all-honest cluster, or is nil while that one runs.
	expected map[releaseKey][]byte
	actual   map[releaseKey][]byte
	// bodies holds what honest executors sent.
	bodies map[releaseKey][]byte
	states map[streamKey]*streamState
	// The numbers of outward messages of each kind.
	ackCount, probeCount int
}

func parseStatement(encoded []byte) *wire.Statement {
	statement := &wire.Statement{}
	_ = statement.UnmarshalVT(encoded) // A faulty filter's garbage yields height 0.
	return statement
}

func (o *firewallObserver) getState(filterID ledger.NodeID, collection uint64) *streamState {
	key := streamKey{from: filterID, collection: collection}
	if o.states[key] == nil {
		o.states[key] = &streamState{releasedEnd: 1, deliveredEnd: 1, checkpoints: map[uint64]*wire.Statement{0: {}}}
	}
	return o.states[key]
}

func (o *firewallObserver) observeMessage(from, to ledger.NodeID, message *wire.Message) {
	if from.Cluster() != firstCluster || from.Role() != ledger.RoleFilter && to.Role() != ledger.RoleFilter {
		return
	}
	if o.Parameters.GetDepth(to) > o.Parameters.GetDepth(from) {
		state := o.getState(to, message.Collection)
		state.firstBodyHeight = max(state.firstBodyHeight, message.GetAck().GetFirstBodyHeight())
		var header wire.Header
		if header.UnmarshalVT(message.GetDelivery().GetHeader()) == nil {
			state.deliveredEnd = max(state.deliveredEnd, header.Height+1)
		}
		// Faulty filters corrupt statements, so only those that executors signed count.
		if statement := parseStatement(message.GetProbe().GetCheckpoint().GetStatement()); o.isReleased(message.GetProbe().GetCheckpoint()) {
			state.checkpoints[statement.Height] = statement
			state.deliveredEnd = max(state.deliveredEnd, statement.Height+1)
		}
	} else if release := message.GetRelease(); from.Role() == ledger.RoleExecutor && len(release.GetBody()) > 0 && !o.GetNode(from).IsByzantine() {
		o.bodies[releaseKey{message.Collection, parseStatement(release.Statement).Sequence}] = bytes.Clone(release.Body)
	} else if from.Role() == ledger.RoleFilter && !o.GetNode(from).IsByzantine() {
		if !o.isExpected(o.getState(from, message.Collection), message) || o.Network.GetElapsed()%(filter.TickPeriod/2) != 0 {
			o.t.Fatalf("at %v, %s sent outward %v", o.Network.GetElapsed(), from, message)
		}
	}
}

func (o *firewallObserver) isReleased(checkpoint *wire.StableCheckpoint) bool {
	statement := parseStatement(checkpoint.GetStatement())
	return statement.Sequence > 0 && bytes.Contains(o.actual[releaseKey{statement.Collection, statement.Sequence}], checkpoint.Statement)
}

// isExpected rebuilds message from the all-honest releases and the outer side's messages, and compares every byte.
func (o *firewallObserver) isExpected(state *streamState, message *wire.Message) bool {
	followsCheckpoint := func(sequence uint64) bool {
		for _, checkpoint := range state.checkpoints {
			if sequence == checkpoint.Sequence+1 {
				return true
			}
		}
		return false
	}
	encoded, rebuilt := wire.Encode(message), &wire.Message{Collection: message.Collection}
	switch body := message.Body.(type) {
	case *wire.Message_Release:
		statement := parseStatement(body.Release.Statement)
		key := releaseKey{message.Collection, statement.Sequence}
		isInOrder := key.sequence <= state.releasedEnd || followsCheckpoint(key.sequence)
		if len(body.Release.Body) == 0 && statement.Height < state.firstBodyHeight {
			// The outer side has declined the body. All other bytes are compared.
			completed := byzantine.CloneMessage(message)
			completed.GetRelease().Body = o.bodies[key]
			encoded = wire.Encode(completed)
		}
		o.actual[key], state.releasedEnd = encoded, max(state.releasedEnd, key.sequence+1)
		return isInOrder && (o.expected == nil || bytes.Equal(encoded, o.expected[key]))
	case *wire.Message_Probe:
		o.probeCount++
		// End counts releases, which this filter may not have sent to a neighbor that does not answer.
		isEndValid := body.Probe.End == 1 || o.expected == nil || o.expected[releaseKey{message.Collection, body.Probe.End - 1}] != nil
		if !followsCheckpoint(body.Probe.First) || !isEndValid {
			return false
		}
		rebuilt.Body = &wire.Message_Probe{Probe: &wire.Probe{First: body.Probe.First, End: body.Probe.End}}
	case *wire.Message_Ack:
		o.ackCount++
		if state.checkpoints[body.Ack.CheckpointHeight] == nil || body.Ack.Next > state.deliveredEnd {
			return false
		}
		ack := &wire.Ack{Next: body.Ack.Next, Rewind: body.Ack.Rewind, CheckpointHeight: body.Ack.CheckpointHeight}
		// TestExecution03 of the filter checks that these two flags depend only on the outer side.
		ack.OmitBatches, ack.Repeat = body.Ack.OmitBatches, body.Ack.Repeat
		if proof := body.Ack.Checkpoint; proof != nil {
			if _, err := o.GetDirectory(1).AdvanceCheckpoint(ledger.CollectionID(message.Collection), firstCluster, ledger.Checkpoint{}, proof); err != nil {
				return false
			}
			ack.Checkpoint = &wire.StableCheckpoint{Statement: proof.Statement, Attestations: ledger.CopySignatures(proof.Attestations)}
		}
		rebuilt.Body = &wire.Message_Ack{Ack: ack}
	}
	return bytes.Equal(encoded, wire.Encode(rebuilt))
}

// runFirewall runs a fixed schedule, in which each transaction gets its own block, with the given faults.
func runFirewall(t *testing.T, topology sim.Topology, expected map[releaseKey][]byte, faults map[ledger.NodeID]byzantine.Variant) *firewallObserver {
	w := newFixedDelayWorld(t, topology)
	o := &firewallObserver{World: w, t: t, expected: expected, actual: map[releaseKey][]byte{}, states: map[streamKey]*streamState{}}
	o.bodies = map[releaseKey][]byte{}
	w.SendObservers = append(w.SendObservers, o.observeMessage)
	for id, variant := range faults {
		if !w.GetNode(id).MakeByzantine(byzantine.NewFactory(byzantine.Options{
			Variants: []byzantine.Variant{variant}, OnAct: func(string) { w.Counters[id.Role().String()+" act"]++ },
		})) {
			t.Fatalf("%s exceeds the fault bound", id)
		}
	}
	w.Start()
	c := startClient(t, w, "a", 1)
	for index := range 12 {
		require.NoError(t, w.RunFor(isolatedGap))
		key, otherKey := fmt.Append(nil, "key", index), fmt.Append(nil, "key", index/2)
		c.submit([]string{"a", "a+b"}[index%3/2], newPut(key, bytes.Repeat([]byte(byzantine.Secret), 40)), newGet(0, otherKey))
	}
	require.NoError(t, w.RunFor(time.Second))
	if len(c.receipts) != 12 || o.ackCount == 0 || o.probeCount == 0 || expected != nil && len(o.actual) != len(expected) {
		t.Fatalf("%d receipts, %d acks, %d probes and %d of %d releases", len(c.receipts), o.ackCount, o.probeCount, len(o.actual), len(expected))
	}
	return o
}

// TestHonestRowSendsWhatAllHonestClusterSends pairs every filter variant, at every location, with the executor variants in turn.
func TestHonestRowSendsWhatAllHonestClusterSends(t *testing.T) {
	require.SkipIfShort(t)
	filterVariants, executorVariants := byzantine.ListVariants(ledger.RoleFilter), byzantine.ListVariants(ledger.RoleExecutor)
	topology := sim.NewTopology(2, 1, 1, 1, "a+b", "a")
	topology.CheckpointBytes = 2 << 10
	expected := runFirewall(t, topology, nil, nil).actual
	for location := range 4 {
		faultyFilter := firstCluster.Filter(location/2, location%2)
		t.Run(faultyFilter.String(), func(t *testing.T) {
			t.Parallel()
			collusion := filterVariants[slices.IndexFunc(filterVariants, func(v byzantine.Variant) bool { return v.Name == "collude" })]
			var pairs [][2]byzantine.Variant
			for _, variant := range executorVariants {
				pairs = append(pairs, [2]byzantine.Variant{collusion, variant})
			}
			for index, variant := range filterVariants {
				pairs = append(pairs, [2]byzantine.Variant{variant, executorVariants[(index+4*location)%len(executorVariants)]})
			}
			for _, pair := range pairs {
				t.Run(pair[0].Name+"+"+pair[1].Name, func(t *testing.T) {
					o := runFirewall(t, topology, expected, map[ledger.NodeID]byzantine.Variant{faultyFilter: pair[0], firstCluster.Executor(location % 3): pair[1]})
					if o.Counters["filter act"]+o.Counters["executor act"] == 0 {
						t.Error("no faulty node deviated from the protocol")
					}
				})
			}
		})
	}
}
