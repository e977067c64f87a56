package orderer

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// measureCallFlood has one client keep transactionCount calls that declare ledger.MaxDeclaredSteps together at every orderer for 20 s.
// It returns the answered submissions, and the median and the 90th percentile of the work for which another client's transaction would wait.
func measureCallFlood(t *testing.T, transactionCount int, callCost time.Duration) (callCount int, median, tail time.Duration) {
	const floodDuration, retryPeriod = 20 * time.Second, 10 * time.Millisecond
	c := startCluster(t)
	model, isPending := &executorModel{cluster: c, cost: callCost}, map[ledger.NodeID]bool{}
	c.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if to != firstClient {
			return
		}
		if isPending[from.GetID()] = false; message.GetRejection() == nil {
			callCount++
		}
	}
	var lags []time.Duration
	for range floodDuration / retryPeriod {
		for _, o := range c.orderers {
			if !isPending[o.self] {
				isPending[o.self] = true
				body := &wire.Message_Submission{Submission: c.encodeCalls(uint32(transactionCount), ledger.MaxDeclaredSteps/transactionCount)}
				o.HandleMessage(firstClient, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: body})
			}
		}
		c.RunFor(retryPeriod)
		model.scheduleDelivered()
		lags = append(lags, max(model.idleAt-c.GetElapsed(), 0))
	}
	slices.Sort(lags)
	median, tail = lags[len(lags)/2], lags[len(lags)*9/10]
	t.Logf("%d calls, median lag %v, 90th percentile %v", callCount, median, tail)
	return callCount, median, tail
}

func TestEndlessCallsUseTheExecutorsAndStayWithinTheWindow(t *testing.T) {
	const callCost = ledger.MaxDeclaredSteps * slowestStepCost
	if callCount, _, tail := measureCallFlood(t, 1, callCost); callCount < 150 || tail > flowcontrol.TargetLatency {
		t.Errorf("expected three quarters of the capacity of 200 calls, and a lag of at most %v at the 90th percentile", flowcontrol.TargetLatency)
	}
}

// The model releases no checkpoint, so the log ends after about 456 calls.
func TestUnusedDeclaredStepsDoNotDelayClient(t *testing.T) {
	if callCount, _, _ := measureCallFlood(t, 1, time.Millisecond); callCount < 450 {
		t.Error("expected at least 450 calls")
	}
}

func TestManyOrdinaryCallsDoNotDelayClient(t *testing.T) {
	if _, median, _ := measureCallFlood(t, 250, 100*time.Millisecond); median < 200*time.Millisecond {
		t.Error("expected submissions of several orderers to be queued at the executors")
	}
}
