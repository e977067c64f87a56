package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/wire"
)

func setResultBytes(byteCount uint32) func(*wire.Envelope) {
	return func(e *wire.Envelope) { e.ResultBytes = byteCount }
}

func TestReservedResultsAreLimitedAndSharedAmongClients(t *testing.T) {
	const reservedBytes = 256 << 10
	c := startCluster(t)
	encodeRead := func() []byte { return c.encodeSubmission(privateName, 1, setResultBytes(reservedBytes)) }
	count := c.countOrdered(1, 100, encodeRead)
	if expected := flowcontrol.InitialCredits / reservedBytes; count < expected*3/4 || count > expected*3/2 {
		t.Errorf("%d reads were ordered, expected about %d", count, expected)
	}
	// The largest reservation of another client precedes all held reads.
	c.checkOrdered(secondClient, setResultBytes(ledger.MaxReservedBytes), false)
	largest := ledger.ComputeSubmissionID(c.lastSubmission)
	c.sendRelease(0, c.buildRelease(encodeRead()))
	c.RunFor(flowcontrol.MaxHoldTime + flowcontrol.TargetLatency)
	if added := int(c.subject.history.delivered.GetLastPosition()) - count; added > 2*count/3 || !c.subject.intake.IsAwaited(largest) {
		t.Errorf("%d reads were ordered after the release, expected the largest and fewer others than the first %d", added, count)
	}
}

func TestReservationsOfManyClientsAreSplitIntoValidBatches(t *testing.T) {
	const clientCount, reservedBytes = 300, 64 << 10
	c := startCluster(t)
	for index := range clientCount {
		c.subject.intake.HandleSubmission(ledger.NewClientID(1, uint32(index+1)), c.encodeSubmission(privateName, 1, setResultBytes(reservedBytes)))
	}
	c.RunFor(5 * time.Second)
	c.checkPosition(clientCount)
}
