package executor

import (
	"testing"

	"pinegate.example/cordon/internal/wire"
)

func TestInboxBuffersNoBlockThatNeedsUpdate(t *testing.T) {
	for name, test := range map[string]struct {
		setChange  func(*world)
		isBuffered bool
	}{
		"no change":         {func(*world) {}, true},
		"unknown key epoch": {func(w *world) { w.rotateKey() }, false},
		"unknown dependency": {func(w *world) {
			w.private.change = &wire.Change{Collection: uint64(w.private.collection.ID), AddedDependency: uint64(w.all.collection.ID)}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, target := newWorld(t, getLateFixture(), 1, maker), getExecutorID(0, 0)
			w.restartWithoutSharedCollections(target)
			test.setChange(w)
			w.private.appendBlock(nil)
			delivery := w.buildDelivery(target.Cluster(), w.private.header, nil).GetDelivery()
			p := w.network.FindHost(target).GetMachine().(*Executor).pipelinesByID[w.private.collection.ID]
			if isBuffered := p.inbox.addCopy(target.Cluster().Filter(1, 0), delivery); isBuffered != test.isBuffered {
				t.Errorf("addCopy returned %t, expected %t", isBuffered, test.isBuffered)
			}
			if len(w.network.Misbehaviors) > 0 {
				t.Errorf("the reports are %v, expected none", w.network.Misbehaviors)
			}
		})
	}
}

func TestCheckpointOfUnknownKeyEpochStartsNoTransfer(t *testing.T) {
	for keyEpoch, expected := range []bool{true, false} {
		w := newWorld(t, getFixture(), 1, maker)
		w.waitUntilIdle()
		p := w.network.FindHost(getExecutorID(0, 0)).GetMachine().(*Executor).pipelinesByID[w.private.collection.ID]
		p.inbox.checkpoint.Height, p.inbox.checkpoint.KeyEpoch, p.isStalled = 100, uint32(keyEpoch), true
		if p.followCheckpoint(); p.replica.IsFetching() != expected {
			t.Errorf("IsFetching is %t for key epoch %d, expected %t", !expected, keyEpoch, expected)
		}
	}
}
