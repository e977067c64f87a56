package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/admission"
	"pinegate.example/cordon/internal/orderer/checkpoint"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const (
	reasonNone       = wire.RejectionReason_REJECTION_REASON_UNSPECIFIED
	reasonOverloaded = wire.RejectionReason_REJECTION_REASON_OVERLOADED
)

func TestInvalidSubmissionIsRejectedAndNotOrdered(t *testing.T) {
	c := startCluster(t)
	oldestExpiry := c.Now().Add(-ledger.MaxClockError).Unix()
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.TransactionCount = 0 }, wire.RejectionReason_REJECTION_REASON_MALFORMED)
	c.checkAdmission(firstClient, c.setMinimum(privateName, 1), wire.RejectionReason_REJECTION_REASON_MALFORMED)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Shard = 1 }, wire.RejectionReason_REJECTION_REASON_WRONG_CLUSTER)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Company = 2 }, wire.RejectionReason_REJECTION_REASON_WRONG_CLUSTER)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Expiry = oldestExpiry - 1 }, wire.RejectionReason_REJECTION_REASON_EXPIRED)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Expiry = oldestExpiry }, reasonNone)
	for name, expected := range map[string]wire.RejectionReason{
		"b": wire.RejectionReason_REJECTION_REASON_UNKNOWN_COLLECTION,
		// The other member's orderers are stopped.
		sharedName: wire.RejectionReason_REJECTION_REASON_NOT_READY,
	} {
		if reason := c.submit(firstClient, name, c.encodeSubmission(name, 1, nil)); reason != expected {
			t.Errorf("rejection reason in collection %s is %s, expected %s", name, reason, expected)
		}
	}
	c.RunFor(time.Second)
	c.checkPosition(1)
}

func TestSubmissionWaitsForItsMinimum(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, c.setMinimum(largestName, 1), reasonNone)
	c.checkAdmission(secondClient, c.setMinimum(largestName, 2), reasonNone)
	c.RunFor(admission.MinimumTimeout / 2)
	c.checkPosition(0)
	c.appendBlock(largestName, nil, 1)
	c.RunFor(admission.MinimumTimeout / 4)
	c.checkPosition(1)
	if reason := c.getLastRejection(); reason != reasonNone {
		t.Errorf("rejection with %s before the timeout", reason)
	}
	c.RunFor(admission.MinimumTimeout)
	if reason := c.getLastRejection(); reason != wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED {
		t.Errorf("rejection reason after the timeout is %s", reason)
	}
	if c.subject.intake.IsAwaited(ledger.ComputeSubmissionID(c.lastSubmission)) || c.subject.voter.replica.GetTerm() != 1 {
		t.Error("the rejected submission is still awaited, or ended the term")
	}
}

func TestHeldSubmissionIsRejectedUnlessExecutorsAnswer(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	c.checkAdmission(firstClient, nil, reasonNone)
	if c.RunFor(flowcontrol.MaxHoldTime - time.Millisecond); c.getLastRejection() != reasonNone {
		t.Errorf("the held submission was rejected before %v", flowcontrol.MaxHoldTime)
	}
	if c.RunFor(flowcontrol.TargetLatency / 2); c.getLastRejection() != reasonOverloaded {
		t.Errorf("the client received %v, expected a rejection", c.clientMessages)
	}
	c.checkOrdered(secondClient, nil, true)
	c.sendRelease(0, c.buildRelease(c.lastSubmission))
	if c.RunFor(time.Minute); c.subject.intake.HasWaiters() {
		t.Error("submissions that the executors have passed are still awaited")
	}
	c.checkOrdered(firstClient, nil, true)
}

func TestNewConnectionGetsNoNewShareUnderOverload(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	c.checkOrdered(firstClient.WithConnection(1), nil, false)
	c.checkOrdered(secondClient.WithConnection(1), nil, true)
}

func TestUnorderedAndHeldBytesAreBounded(t *testing.T) {
	c := startCluster(t)
	c.Isolate(c.FindHost(c.subject.self), simnet.PartitionSilent)
	countAccepted := func(getClient func(index int) ledger.NodeID) (count int) {
		for ; c.submit(getClient(count), privateName, c.encodeSubmission(privateName, 1<<20, nil)) == reasonNone; count++ {
			c.RunFor(10 * time.Millisecond)
		}
		return count
	}
	heavyCount := countAccepted(func(index int) ledger.NodeID { return firstClient.WithConnection(uint32(index)) })
	c.checkAdmission(secondClient, nil, reasonNone)
	otherCount := countAccepted(func(index int) ledger.NodeID { return ledger.NewClientID(1, uint32(100+index)) })
	if heavyCount < 16 || heavyCount > 24 || otherCount < 8 || heavyCount+otherCount > 40 {
		t.Errorf("one client stored %d MiB and the others %d, expected 16 to 24, and at least 8 of at most 40", heavyCount, otherCount)
	}
}

func TestStalledWindowRejectsEveryClient(t *testing.T) {
	require.SkipIfShort(t)
	c := startCluster(t)
	for range ledger.WindowCheckpoints * testCheckpointBytes >> 20 {
		c.appendBlock(privateName, nil, 1<<20)
	}
	c.checkAdmission(firstClient, nil, reasonNone)
	c.appendBlock(privateName, nil, 1)
	c.checkAdmission(secondClient, nil, reasonNone)
	c.RunFor(checkpoint.StallTimeout)
	c.checkAdmission(secondClient, nil, reasonOverloaded)
}

// checkOrdered checks whether a small submission is ordered at once.
func (c *testCluster) checkOrdered(client ledger.NodeID, edit func(*wire.Envelope), isExpected bool) {
	c.t.Helper()
	position := c.subject.history.delivered.GetLastPosition()
	c.submit(client, privateName, c.encodeSubmission(privateName, 1, edit))
	c.RunFor(100 * time.Millisecond)
	if isOrdered := c.subject.history.delivered.GetLastPosition() > position; isOrdered != isExpected {
		c.t.Fatalf("ordering of the submission is %t, expected %t", isOrdered, isExpected)
	}
}

// backlogCount transactions exceed flowcontrol.InitialCredits.
const backlogCount = 4 * ledger.MaxTransactionsPerSubmission

// startBacklog fills the window with backlogCount transactions of firstClient, to which no executor replies.
func (c *testCluster) startBacklog() {
	for range backlogCount / ledger.MaxTransactionsPerSubmission {
		c.checkOrdered(firstClient, setMaxTransactionCount, true)
	}
}

// countOrdered has each of clientCount new clients offer roundCount submissions, and returns the transactions that are ordered.
func (c *testCluster) countOrdered(clientCount, roundCount int, encodeSubmission func() []byte) int {
	position := c.subject.history.delivered.GetLastPosition()
	for index := range clientCount * roundCount {
		c.submit(ledger.NewClientID(1, uint32(100+index%clientCount)), privateName, encodeSubmission())
	}
	c.RunFor(time.Second)
	return int(c.subject.history.delivered.GetLastPosition() - position)
}

func TestFullWindowAdmitsFewSubmissionsOfEachLightClient(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount, expectedCount int
		edit                     func(*wire.Envelope)
	}{
		"small":             {1, 100, nil},
		"large":             {4 << 10, 0, nil},
		"large read":        {1, 0, setResultBytes(ledger.MaxValueBytes)},
		"many transactions": {1, 0, setMaxTransactionCount},
	} {
		c := startCluster(t)
		c.startBacklog()
		if count := c.countOrdered(100, 3, func() []byte { return c.encodeSubmission(privateName, test.byteCount, test.edit) }); count != test.expectedCount {
			t.Errorf("%s: %d transactions were ordered, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestFloodAtAnotherOrdererLeavesThisOneItsShare(t *testing.T) {
	c := startCluster(t)
	subject := c.subject
	c.subject = c.orderers[(subject.self.Index()+1)%len(c.orderers)].findLog(privateName)
	c.startBacklog()
	c.subject = subject
	expectedCount := flowcontrol.InitialCredits / 8 / ledger.ComputeCredits(1, 4<<10)
	if count := c.countOrdered(1, 1000, func() []byte { return c.encodeSubmission(privateName, 4<<10, nil) }); count < expectedCount*9/10 || count > expectedCount {
		t.Errorf("%d submissions were ordered, expected about %d", count, expectedCount)
	}
}

func TestBacklogEndsOnlyWithRelease(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	c.RunFor(time.Minute)
	c.checkOrdered(firstClient, nil, false)
	c.sendRelease(0, c.buildRelease(c.encodeSubmission(privateName, 1, nil)))
	c.RunFor(100 * time.Millisecond)
	c.checkPosition(backlogCount + 1)
}
