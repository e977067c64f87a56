package confidentiality

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// listPutsOnAllShards has enough keys to reach both shards.
func listPutsOnAllShards(prefix string) (puts []*wire.Operation) {
	for index := range 8 {
		puts = append(puts, newPut(fmt.Append(nil, prefix, index), []byte{1}))
	}
	return puts
}

// observeDependencyProbes returns the sorted messages of maker b, which writes a block that no client of the supplier awaits,
// and reads it as a dependency 30 to 58 ms later. The supplier must then announce how far its clusters have got.
func observeDependencyProbes(t *testing.T, rivalOrderCount int) (messages []string) {
	w := newFixedDelayWorld(t, sim.NewTopology(2, 1, 1, 1, "a+b+s", "b+s", "a+s", "c+s", "a+c+s", "a", "b", "c", "s"))
	// A shorter hop would hide within a filter's tick.
	w.Network.DefaultConditions.MinDelay = 2300 * time.Microsecond
	makerID, probed := w.Topology.GetCompanyID("b"), w.FindCollection("a+b+s")
	w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from.Cluster().Company == makerID || to.Cluster().Company == makerID {
			messages = append(messages, fmt.Sprintf("%012d %s %s %T %x", w.Network.GetElapsed(), from, to, message.Body, wire.Encode(message)))
		}
	})
	w.Start()
	maker, supplier := startClient(t, w, "b", 2), startClient(t, w, "s", 4)
	require.NoError(t, w.RunFor(time.Second))
	// Some of these collections have the same seat at the supplier as the probed one.
	rivalNames := []string{"a+s", "c+s", "a+c+s"}
	for round := range roundCount {
		for index := range rivalOrderCount {
			w.Network.Schedule(time.Duration(index)*2*time.Millisecond, func() {
				supplier.submit(rivalNames[index%len(rivalNames)], listPutsOnAllShards("rival")...)
			})
		}
		maker.submit(probed.Name, listPutsOnAllShards("order")...)
		w.Network.Schedule(time.Duration(30+4*round)*time.Millisecond, func() {
			maker.submit("b+s", append(listPutsOnAllShards("order"), newGet(probed.ID, []byte("order0")))...)
		})
		require.NoError(t, w.RunFor(1007*time.Millisecond))
	}
	if len(maker.receipts) != 2*roundCount || len(supplier.receipts) != rivalOrderCount*roundCount {
		t.Fatalf("b has %d receipts, and the supplier %d", len(maker.receipts), len(supplier.receipts))
	}
	slices.Sort(messages)
	return messages
}

// The answers would show a rival's traffic if that could end a deferral before the last state that an orderer announces.
func TestRivalsOrdersChangeNoAnswerToDependencyProbes(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	requireEqualLines(t, observeDependencyProbes(t, 0), observeDependencyProbes(t, 50))
}
