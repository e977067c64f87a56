package filter

import (
	"math"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Row 0 is honest. After a restart, the faulty orderer is the first to answer, and declines all bodies once.
// The faulty filter of row 1 then omits each body according to one secret bit.
func TestOmittedBodyDoesNotMoveRelease(t *testing.T) {
	const warmUpCount, blockCount = 20, 100
	honest, faultyFilter, faultyOrderer := testCluster.Filter(0, 0), testCluster.Filter(1, 0), testCluster.Orderer(3)
	getBit := func(sequence uint64) bool { return sequence > warmUpCount && secret[sequence/8]>>(sequence%8)&1 == 1 }
	recordTimes := func(t *testing.T, declinesOnce, isSignaling bool) []time.Duration {
		w := newPacedWorld(t, blockCount, map[ledger.NodeID]behavior{
			faultyFilter: func(_ *world, message *wire.Message, send func(*wire.Message)) {
				if release := message.GetRelease(); release != nil && isSignaling && getBit(getSequence(message)) {
					release.Body = nil
				}
				send(message)
			},
		})
		for _, faulty := range []ledger.NodeID{faultyFilter, faultyOrderer} {
			w.SetConditions(w.FindHost(faulty), w.FindHost(honest), simnet.Conditions{})
		}
		w.FindHost(honest).Restart()
		// Both faulty nodes repeat their messages until their links are up.
		for collection, step := uint64(w.logs[0].id), 0; step < 2000; step++ {
			if declinesOnce {
				ack := &wire.Ack{Next: 1, Rewind: true, FirstBodyHeight: math.MaxUint64}
				probe := &wire.Message{Collection: collection, Body: &wire.Message_Probe{Probe: &wire.Probe{}}}
				w.sendAs(faultyOrderer, honest, &wire.Message{Collection: collection, Body: &wire.Message_Ack{Ack: ack}})
				w.sendAs(faultyOrderer, honest, probe)
				w.sendAs(faultyFilter, honest, probe)
			}
			w.RunFor(100 * time.Microsecond)
		}
		w.RunFor(time.Second)
		for _, inner := range w.directory.ListInnerNeighbors(honest) {
			w.getFilter(inner).HandleLinkUp(honest) // The answer to the probe withdraws the declination.
		}
		w.RunFor(time.Second)
		times := make([]time.Duration, blockCount)
		w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
			if from == honest && to == testCluster.Orderer(0) && message.GetRelease() != nil {
				times[getSequence(message)-1] = w.GetElapsed()
			}
		})
		for height := 1; height <= blockCount; height++ {
			w.commitBlock(height)
		}
		w.RunFor(time.Second)
		if len(w.Misbehaviors) > 0 {
			t.Logf("%d reports of misbehavior", len(w.Misbehaviors))
		}
		return times
	}
	for name, declinesOnce := range map[string]bool{"control": false, "declined once": true} {
		t.Run(name, func(t *testing.T) {
			expected, actual := recordTimes(t, declinesOnce, false), recordTimes(t, declinesOnce, true)
			if shiftCount := countShifts(t, expected, actual); shiftCount > maxShiftCount {
				t.Errorf("the faulty filter shifted the times of %d releases %d times", len(expected), shiftCount)
			}
		})
	}
}

// The faulty filter is first, and has filled its own quota, so row 0 drops its bodies.
func TestDroppedBodyIsTakenFromLaterCopy(t *testing.T) {
	const warmUpCount, blockCount = 20, 60
	honest, faulty := testCluster.Filter(0, 0), testCluster.Filter(1, 0)
	w := newPacedWorld(t, blockCount, nil)
	w.SetConditions(w.FindHost(faulty), w.FindHost(honest), simnet.Conditions{})
	requested := map[uint64]bool{}
	w.getFilter(honest).collections[0].releases.pending.accounts[faulty.Index()].AddBytes(1 << 30)
	w.observeSends(func(from, _ ledger.NodeID, message *wire.Message) {
		if sequence := message.GetAck().GetRequestedSequence(); from == honest && sequence > warmUpCount {
			requested[sequence] = true
		}
	})
	for height := 1; height <= blockCount; height++ {
		w.commitBlock(height)
	}
	w.requireCompletion(noTimeoutBound)
	// The run is shorter than the miss interval.
	if len(requested) > 1 {
		t.Errorf("the filter requested the bodies of the releases %v, expected at most one", requested)
	}
}

// All orderers decline a body, and the faulty one then requests it. The faulty filter of row 1 can
// have sent that body anyway, can answer the request at once, or can do neither.
func TestInnerNeighborDoesNotMoveRequestedBody(t *testing.T) {
	honest, faultyFilter, faultyOrderer := testCluster.Filter(0, 0), testCluster.Filter(1, 0), testCluster.Orderer(3)
	measureAnswer := func(sendsDeclinedBody, answersAtOnce bool) (answeredAt time.Duration) {
		w := newPacedWorld(t, 1, map[ledger.NodeID]behavior{faultyFilter: sendNothing})
		log := w.logs[0]
		// The honest filter of row 1 learns in time that the body is declined.
		declining := &wire.Message_Ack{Ack: &wire.Ack{Next: 1, FirstBodyHeight: 2}}
		w.sendAs(honest, testCluster.Filter(1, 1), &wire.Message{Collection: uint64(log.id), Body: declining})
		sendAck := func(from ledger.NodeID, ack *wire.Ack) {
			w.sendAs(from, honest, &wire.Message{Collection: uint64(log.id), Body: &wire.Message_Ack{Ack: ack}})
		}
		w.SetConditions(w.FindHost(testCluster.Filter(1, 1)), w.FindHost(honest), simnet.Conditions{MinDelay: 30 * time.Millisecond})
		w.commitBlock(1)
		w.RunFor(5 * time.Millisecond)
		for _, orderer := range w.directory.ListOrderers(testCluster) {
			w.peers[orderer].logs[0].firstBodyHeight = 2
			sendAck(orderer, &wire.Ack{Next: 1, FirstBodyHeight: 2})
		}
		w.RunFor(5 * time.Millisecond)
		if sendsDeclinedBody {
			w.sendAs(faultyFilter, honest, log.releases[0])
		}
		w.RunFor(100 * time.Millisecond)
		w.observeSends(func(from, to ledger.NodeID, message *wire.Message) {
			if from == honest && to == faultyFilter && message.GetAck().GetRequestedSequence() > 0 && answersAtOnce {
				w.Schedule(0, func() { w.sendAs(faultyFilter, honest, log.releases[0]) })
			}
			if from == honest && to == faultyOrderer && len(message.GetRelease().GetBody()) > 0 {
				answeredAt = w.GetElapsed()
			}
		})
		sendAck(faultyOrderer, &wire.Ack{Next: 2, FirstBodyHeight: 2, RequestedSequence: 1, RequestedCount: 1})
		w.RunFor(200 * time.Millisecond)
		return answeredAt
	}
	expected, cached, prompt := measureAnswer(false, false), measureAnswer(true, false), measureAnswer(false, true)
	if expected == 0 || cached != expected || prompt != expected {
		t.Errorf("the body left at %v, at %v after an unsolicited copy, and at %v after a prompt answer", expected, cached, prompt)
	}
}

func TestOnlyResponsiveOrdererCannotDeclineFutureBodies(t *testing.T) {
	w, target := newPacedWorld(t, 1, nil), testCluster.Filter(0, 0)
	for _, honest := range w.directory.ListOrderers(testCluster)[1:] {
		w.FindHost(honest).Crash()
	}
	w.RunFor(time.Second)
	ack := &wire.Ack{Next: 1, FirstBodyHeight: math.MaxUint64}
	w.sendAs(testCluster.Orderer(0), target, &wire.Message{Collection: uint64(w.logs[0].id), Body: &wire.Message_Ack{Ack: ack}})
	w.RunFor(time.Second)
	if height := w.getFilter(target).collections[0].releases.firstBodyHeight; height > 1 {
		t.Errorf("the filter declines the bodies before block %d, and has accepted no block", height)
	}
}
