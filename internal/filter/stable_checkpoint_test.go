package filter

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// stabilizeOnArrival makes a checkpoint of the first collection stable once any filter passes it to an orderer.
// The network delivers only the messages for which isDelivered holds.
func (w *world) stabilizeOnArrival(isDelivered func(to ledger.NodeID, message *wire.Message) bool) {
	w.isCheckpointDelayed = true
	w.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		log := w.logs[0]
		isRelease := to.GetID().Role() == ledger.RoleOrderer && message.GetRelease() != nil && message.Collection == uint64(log.id)
		if unstable := log.checkpoints[w.stableCounts[0]:]; isRelease && len(unstable) > 0 && getSequence(message) == unstable[0].Sequence {
			w.stableCounts[0]++
			w.Schedule(0, func() {
				for _, orderer := range w.directory.ListOrderers(testCluster) {
					w.peers[orderer].logs[0].setCheckpoint(unstable[0])
				}
			})
		}
		return w.noteDelivery(from, to, message) && isDelivered(to.GetID(), message)
	}
}

func TestCheckpointThroughFasterFaultyFilterLosesNoReply(t *testing.T) {
	w := newWorld(t, getStandardFixture(1), 1, map[ledger.NodeID]behavior{testCluster.Filter(0, 0): omitBodies})
	honest := testCluster.Filter(0, 1)
	for _, inner := range w.directory.ListInnerNeighbors(honest) {
		w.SetConditions(w.FindHost(inner), w.FindHost(honest), simnet.Conditions{MinDelay: 30 * time.Millisecond, MaxDelay: 31 * time.Millisecond})
	}
	w.stabilizeOnArrival(func(ledger.NodeID, *wire.Message) bool { return true })
	w.connectBeforeFirstBlock()
	w.requireCompletion(time.Minute)
	w.requireQuiescence()
}

func TestFilterSkipsCoveredReleaseThatNeverArrives(t *testing.T) {
	w := newWorld(t, getStandardFixture(1), 1, nil)
	log, target := w.logs[0], testCluster.Filter(0, 1)
	w.stabilizeOnArrival(func(to ledger.NodeID, message *wire.Message) bool {
		return to != target || message.Collection != uint64(log.id) || message.GetRelease() == nil || getSequence(message) != 2
	})
	w.connectBeforeFirstBlock()
	w.requireQuiescence()
	if end := w.getFilter(target).collections[0].releases.cache.GetEnd(); end != uint64(len(log.releases))+1 {
		t.Errorf("the filter stopped before release %d of %d", end, len(log.releases))
	}
}

// connectBeforeFirstBlock lets every stream synchronize while the first collection is empty.
func (w *world) connectBeforeFirstBlock() {
	orderers := w.directory.ListOrderers(testCluster)
	for _, orderer := range orderers {
		w.setHeightLimit(orderer, 0, 0)
	}
	w.RunFor(time.Second)
	for _, orderer := range orderers {
		w.setHeightLimit(orderer, 0, len(w.logs[0].headers))
	}
}
