package exchange

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestUnawaitedValuesShareTheNextWrite(t *testing.T) {
	const eventTime = maxDeferral / 4
	for name, each := range map[string]struct {
		valueBytes int
		// runEvent follows the unawaited values of collection 1 after eventTime.
		runEvent func(sender *Sender, other *Exchange)
		expected []time.Duration
	}{
		"alone":              {1, func(*Sender, *Exchange) {}, []time.Duration{maxDeferral}},
		"large":              {maxDeferredValueBytes, func(*Sender, *Exchange) {}, []time.Duration{0}},
		"awaited values":     {1, func(_ *Sender, other *Exchange) { pushValues(other, 1, true) }, []time.Duration{eventTime, eventTime}},
		"unawaited values":   {1, func(_ *Sender, other *Exchange) { pushValues(other, 1, false) }, []time.Duration{maxDeferral, maxDeferral}},
		"next block":         {1, func(sender *Sender, _ *Exchange) { sender.FlushCollection(1) }, []time.Duration{eventTime}},
		"another collection": {1, func(sender *Sender, _ *Exchange) { sender.FlushCollection(2) }, []time.Duration{maxDeferral}},
	} {
		t.Run(name, func(t *testing.T) {
			parameters, own := ledger.Parameters{ShardCount: 2}, ledger.ClusterID{Company: 1}
			network, source, target := simnet.New(1, parameters), &simnet.Script{}, &simnet.Script{}
			network.AddHost(own.Executor(0), source.Build)
			network.AddHost(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0), target.Build)
			network.RunFor(time.Second)
			sender, startTime := NewSender(source.Env, parameters.ShardCount), network.GetElapsed()
			newExchange := func(id ledger.CollectionID) *Exchange {
				return New(source.Env, parameters, &ledger.Collection{ID: id}, own, nil, peers.NewThrottle(source.Env), sender, 0)
			}
			var sendTimes []time.Duration
			var collections []uint64
			network.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
				sendTimes, collections = append(sendTimes, network.GetElapsed()-startTime), append(collections, message.Collection)
			}
			pushValues(newExchange(1), each.valueBytes, false)
			network.RunFor(eventTime)
			each.runEvent(sender, newExchange(2))
			if network.RunFor(time.Second); !slices.Equal(sendTimes, each.expected) || !slices.IsSorted(collections) {
				t.Errorf("the values of collections %v leave after %v, expected in order after %v", collections, sendTimes, each.expected)
			}
		})
	}
}

func pushValues(e *Exchange, byteCount int, isAwaited bool) {
	b := &plan.Block{Header: &ledger.Header{}, Targets: 1 << 1}
	b.Header.Height = 1
	e.PushValues(b, [][]byte{1: make([]byte, byteCount)}, isAwaited)
}

func TestSiblingThatHasStoredTheBlockGetsNoValues(t *testing.T) {
	parameters, own, sibling := ledger.Parameters{ShardCount: 2}, ledger.ClusterID{Company: 1}, ledger.ClusterID{Company: 1, Shard: 1}.Executor(0)
	for name, each := range map[string]struct {
		storedHeight  uint64
		hasRestarted  bool
		expectedCount int
	}{"behind": {0, false, 1}, "ahead": {1, false, 0}, "restarted": {1, true, 1}} {
		network, source, sentCount := simnet.New(1, parameters), &simnet.Script{}, 0
		network.AddHost(own.Executor(0), source.Build)
		network.AddHost(sibling, (&simnet.Script{}).Build)
		network.RunFor(time.Second)
		network.OnSend = func(*simnet.Host, ledger.NodeID, *wire.Message) { sentCount++ }
		e := New(source.Env, parameters, &ledger.Collection{ID: 1}, own, nil, peers.NewThrottle(source.Env), NewSender(source.Env, 2), 0)
		e.HandleValues(sibling, &wire.SliceValues{Height: 2, ExecutedHeight: each.storedHeight})
		if each.hasRestarted {
			e.HandleRequest(sibling, &wire.SliceRequest{Height: 1, ProbeNumber: 1})
		}
		if pushValues(e, 1, true); sentCount != each.expectedCount {
			t.Errorf("%s: the sibling gets %d messages, expected %d", name, sentCount, each.expectedCount)
		}
	}
}
