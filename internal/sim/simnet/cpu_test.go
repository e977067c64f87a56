package simnet

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

func TestJobsShareCores(t *testing.T) {
	for coreCount, expectedMs := range map[int][]time.Duration{1: {60, 60, 60}, 2: {20, 20, 40}, 3: {20, 20, 20}} {
		n, orderer, _ := newLinkedPair(t)
		n.MaxJobDelay = 0
		orderer.SetCPU(CPU{CoreCount: coreCount, WorkFactor: 2})
		env, start := orderer.GetEnv(), n.GetElapsed()
		var actualMs []time.Duration
		for range 3 {
			node.RunJob(env, 10*time.Millisecond, func() {}, func() { actualMs = append(actualMs, (n.GetElapsed()-start)/time.Millisecond) })
		}
		n.RunFor(time.Second)
		if !slices.Equal(actualMs, expectedMs) || orderer.GetCPUTime() != 60*time.Millisecond {
			t.Errorf("%d cores finish the jobs at %d ms with %v of CPU time, expected %d and 60ms", coreCount, actualMs, orderer.GetCPUTime(), expectedMs)
		}
	}
}

func TestMessagesCostSenderAndReceiver(t *testing.T) {
	n, orderer, filter := newLinkedPair(t)
	cpu := CPU{EventCost: time.Millisecond, SendCost: 10 * time.Millisecond, KiBCost: time.Millisecond}
	orderer.SetCPU(cpu)
	filter.SetCPU(cpu)
	env := orderer.GetEnv()
	env.NewTimer(func() {
		env.Send(&wire.Message{Body: &wire.Message_Submission{Submission: make([]byte, 100<<10)}}, filter.id)
	}).Reset(0)
	n.RunFor(time.Second)
	if sendMs, receiveMs := orderer.GetCPUTime().Milliseconds(), filter.GetCPUTime().Milliseconds(); sendMs != 111 || receiveMs != 101 {
		t.Errorf("the sender used %d ms and the receiver %d, expected 111 and 101", sendMs, receiveMs)
	}
}

func TestRandomStallsTakeTheirShare(t *testing.T) {
	n, orderer, _ := newLinkedPair(t)
	stop := orderer.StallRandomly(5*time.Millisecond, 50*time.Millisecond, 0.3)
	pausedCount := 0
	for range 100_000 {
		if n.RunFor(time.Millisecond); orderer.isPaused {
			pausedCount++
		}
	}
	stop()
	if !n.RunUntilQuiescent(time.Minute) || orderer.isPaused || pausedCount < 28_000 || pausedCount > 32_000 {
		t.Errorf("the host was paused in %d of 100000 samples, expected about 30000 and a final resumption", pausedCount)
	}
}

func TestShortPauseKeepsOrderOfQueuedMessages(t *testing.T) {
	n, orderer, filter := newLinkedPair(t)
	filter.SetCPU(CPU{EventCost: 10 * time.Millisecond})
	orderer.sendNumbers(filter, 1, 2, 3)
	n.Schedule(5*time.Millisecond, filter.Pause)
	n.Schedule(15*time.Millisecond, filter.Resume)
	filter.requireEvents(t, "1 2 3")
}
