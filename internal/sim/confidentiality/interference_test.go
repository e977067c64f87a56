package confidentiality

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

const roundCount = 8

// orders is what maker a, and the supplier s on its behalf, submit in each round.
type orders struct {
	count, valueBytes int
	fill              byte
}

// view is what maker b observes.
type view struct {
	// messages holds the time, sender, receiver and bytes of every message from or to b's nodes and clients, sorted.
	messages []string
	// receipts holds the IDs and results of b's transactions, sorted.
	receipts []string
}

// observeMakerB runs rounds in which b and s submit to b's collections, gap apart, while a places its orders.
func observeMakerB(t *testing.T, rival orders, gap time.Duration, rivalCollection string) (observed view) {
	w := newFixedDelayWorld(t, sim.NewTopology(2, 1, 1, 1, "a+b+s", "a+s", "b+s", "a", "b", "s"))
	makerID := w.Topology.GetCompanyID("b")
	w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from.Cluster().Company == makerID || to.Cluster().Company == makerID {
			observed.messages = append(observed.messages, fmt.Sprintf("%012d %s %s %T %x", w.Network.GetElapsed(), from, to, message.Body, wire.Encode(message)))
		}
	})
	w.Start()
	makerA, makerB, supplier := startClient(t, w, "a", 1), startClient(t, w, "b", 2), startClient(t, w, "s", 3)
	supplierForA := startClient(t, w, "s", 4)
	require.NoError(t, w.RunFor(time.Second))
	rivalID, sharedID := w.FindCollection("a+s").ID, w.FindCollection("b+s").ID
	for round := range roundCount {
		key := fmt.Append(nil, "order", round)
		for index := range rival.count {
			w.Network.Schedule(time.Duration(index)*7*time.Millisecond, func() {
				makerA.submit(rivalCollection, newPut(key, bytes.Repeat([]byte{rival.fill}, rival.valueBytes)))
				supplierForA.submit("s", newGet(rivalID, key), newGet(sharedID, key), newPut(key, []byte{rival.fill}))
			})
		}
		confirmOrder := func() { supplier.submit("b+s", newGet(0, key), newPut([]byte("confirmation"), key)) }
		for _, submit := range []func(){
			func() { makerB.submit("b+s", newGet(0, key), newPut(key, []byte("b's order"))) },
			confirmOrder, confirmOrder, confirmOrder,
			func() { makerB.submit("b+s", newGet(rivalID, key)) },
			func() { makerB.submit("b", newGet(sharedID, key), newGet(rivalID, key)) },
			func() { makerB.submit("a+b+s", newGet(0, key), newPut(key, key)) },
		} {
			submit()
			require.NoError(t, w.RunFor(gap))
		}
		require.NoError(t, w.RunFor(isolatedGap))
	}
	require.NoError(t, w.RunFor(time.Second))
	refusals := strings.Count(strings.Join(makerB.receipts, ""), wire.Reason_REASON_NOT_A_DEPENDENCY.String())
	if len(makerA.receipts) != roundCount*rival.count || len(makerB.receipts) != 4*roundCount || refusals != 2*roundCount {
		t.Fatalf("a has %d receipts, and b has %d with %d refusals", len(makerA.receipts), len(makerB.receipts), refusals)
	}
	slices.Sort(observed.messages)
	observed.receipts = slices.Sorted(slices.Values(makerB.receipts))
	return observed
}

func requireEqualLines(t *testing.T, expected, actual []string) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			t.Fatalf("line %d is\n%.200s, expected\n%.200s", index, actual[index], expected[index])
		}
	}
	if len(expected) != len(actual) {
		t.Fatalf("%d lines, expected %d", len(actual), len(expected))
	}
}

func TestRivalsOrderContentsChangeNoMessage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	first, second := observeMakerB(t, orders{5, 100, 'x'}, time.Millisecond, "a+s"), observeMakerB(t, orders{5, 100, 'y'}, time.Millisecond, "a+s")
	requireEqualLines(t, first.messages, second.messages)
	requireEqualLines(t, first.receipts, second.receipts)
}

func TestRivalsOrderVolumeChangesNoUnpacedMessage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	expected := observeMakerB(t, orders{}, isolatedGap, "a+s")
	for _, rival := range []orders{{1, 10, 'x'}, {20, 3000, 'y'}} {
		actual := observeMakerB(t, rival, isolatedGap, "a+s")
		requireEqualLines(t, expected.messages, actual.messages)
		requireEqualLines(t, expected.receipts, actual.receipts)
	}
	if control := observeMakerB(t, orders{1, 10, 'x'}, isolatedGap, "a+b+s"); slices.Equal(expected.messages, control.messages) || slices.Equal(expected.receipts, control.receipts) {
		t.Error("control: orders in a collection that includes b did not change its view")
	}
}

// Here b's blocks follow each other at the supplier's pace. The simulated nodes never wait for a core.
func TestRivalsOrderVolumeChangesNoPacedMessage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	idle := observeMakerB(t, orders{}, time.Millisecond, "a+s")
	busy := observeMakerB(t, orders{100, 100, 'y'}, time.Millisecond, "a+s")
	requireEqualLines(t, idle.messages, busy.messages)
}

func TestRivalsOrderVolumeChangesNoPacedResult(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	first, second := observeMakerB(t, orders{}, time.Millisecond, "a+s"), observeMakerB(t, orders{20, 100, 'y'}, time.Millisecond, "a+s")
	requireEqualLines(t, first.receipts, second.receipts)
}
