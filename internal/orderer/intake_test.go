package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/admission"
	"pinegate.example/cordon/internal/orderer/checkpoint"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const (
	reasonNone       = wire.RejectionReason_REJECTION_REASON_UNSPECIFIED
	reasonOverloaded = wire.RejectionReason_REJECTION_REASON_OVERLOADED
	// The documented quotas.
	outboxQuotaBytes        = 8 << 20
	clientQuotaTransactions = 16384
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

func TestClientQuotaRejectsOnlyThatClientUntilExecutorsPassItsBlocks(t *testing.T) {
	c := startCluster(t)
	for range clientQuotaTransactions / ledger.MaxTransactionsPerSubmission {
		c.checkAdmission(firstClient, setMaxTransactionCount, reasonNone)
	}
	c.checkAdmission(firstClient, nil, reasonOverloaded)
	c.checkAdmission(secondClient, nil, reasonNone)
	answered := c.lastSubmission
	c.RunFor(time.Minute)
	c.checkAdmission(firstClient, nil, reasonOverloaded)
	c.sendRelease(0, c.buildRelease(answered))
	if c.RunFor(time.Minute); c.subject.intake.HasWaiters() {
		t.Error("submissions that the executors have passed are still awaited")
	}
	c.checkAdmission(firstClient, nil, reasonNone)
}

func TestConnectionsOfOneClientShareItsQuota(t *testing.T) {
	c := startCluster(t)
	for number := range uint32(clientQuotaTransactions / ledger.MaxTransactionsPerSubmission) {
		c.checkAdmission(firstClient.WithConnection(number), setMaxTransactionCount, reasonNone)
	}
	c.checkAdmission(firstClient.WithConnection(1000), nil, reasonOverloaded)
	c.checkAdmission(secondClient, nil, reasonNone)
}

func TestNewConnectionGetsNoNewShareUnderOverload(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	c.checkAdmission(firstClient.WithConnection(1), nil, reasonOverloaded)
	c.checkAdmission(secondClient.WithConnection(1), nil, reasonNone)
}

func TestFillingOutboxRejectsHeavyClientAndThenEveryClient(t *testing.T) {
	c := startCluster(t)
	c.Isolate(c.FindHost(c.subject.self), simnet.PartitionSilent)
	submitMebibyte := func(client ledger.NodeID) {
		if reason := c.submit(client, privateName, c.encodeSubmission(privateName, 1<<20, nil)); reason != reasonNone {
			t.Fatalf("rejection of %s with %s below the limit", client, reason)
		}
		c.RunFor(time.Millisecond)
	}
	for range outboxQuotaBytes >> 20 {
		submitMebibyte(firstClient)
	}
	c.checkAdmission(firstClient, nil, reasonOverloaded)
	for index := range uint32(outboxQuotaBytes >> 21) {
		submitMebibyte(ledger.NewClientID(1, 100+index))
	}
	c.checkAdmission(secondClient, nil, reasonOverloaded)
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

// startBacklog orders 5.5 full submissions of firstClient, to which no executor replies.
func (c *testCluster) startBacklog() {
	for range 5 {
		c.checkAdmission(firstClient, setMaxTransactionCount, reasonNone)
	}
	c.RunFor(admission.MaxBacklogAge / 2)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.TransactionCount = ledger.MaxTransactionsPerSubmission / 2 }, reasonNone)
	c.RunFor(admission.MaxBacklogAge)
	c.checkAdmission(firstClient, nil, reasonOverloaded)
}

// countAdmitted submits from each of clientCount new clients in turn, until a whole round is rejected.
func (c *testCluster) countAdmitted(clientCount uint32, byteCount int) (admittedCount int) {
	for previousCount := -1; admittedCount > previousCount; {
		previousCount = admittedCount
		for number := range clientCount {
			client := ledger.NewClientID(1, 100+number)
			if c.submit(client, privateName, c.encodeSubmission(privateName, byteCount, nil)) == reasonNone {
				admittedCount++
			}
		}
	}
	return admittedCount
}

func TestLightClientsAreAdmittedButCannotMultiplyTheBacklog(t *testing.T) {
	const backlogCount, byteCount = 300, 4 << 10
	for _, clientCount := range []uint32{1, 10, 1000} {
		c := startCluster(t)
		for range backlogCount {
			c.submit(firstClient, privateName, c.encodeSubmission(privateName, byteCount, nil))
		}
		c.RunFor(2 * admission.MaxBacklogAge)
		if count := c.countAdmitted(clientCount, byteCount); count < backlogCount/4 || count > backlogCount {
			t.Errorf("%d clients added %d submissions to a backlog of %d", clientCount, count, backlogCount)
		}
	}
}

func TestFloodAtAnotherOrdererLeavesThisOneItsShare(t *testing.T) {
	const floodCount = 2000
	c := startCluster(t)
	other := c.orderers[(c.subject.self.Index()+1)%len(c.orderers)].findLog(privateName)
	for range floodCount {
		other.intake.HandleSubmission(firstClient, c.encodeSubmission(privateName, 100, nil))
	}
	c.RunFor(2 * admission.MaxBacklogAge)
	if count := c.countAdmitted(1, 1); count != floodCount/8 {
		t.Errorf("%d submissions were admitted, expected %d", count, floodCount/8)
	}
}

func TestBacklogEndsOnlyWithRelease(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	c.RunFor(time.Minute)
	c.checkAdmission(firstClient, nil, reasonOverloaded)
	c.sendRelease(0, c.buildRelease(c.encodeSubmission(privateName, 1, nil)))
	c.checkAdmission(firstClient, nil, reasonNone)
}

func TestBlocksWithoutBundleDoNotLockOutLargeSubmissions(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	if count := c.countAdmitted(10, 1<<20); count != 1 {
		t.Errorf("%d large submissions were admitted, expected one probe", count)
	}
}

func TestLargeReadIsNotLight(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	admittedCount := 0
	for number := range uint32(2000) {
		read := c.encodeSubmission(privateName, 1, func(e *wire.Envelope) { e.ResultBytes = ledger.MaxValueBytes })
		if c.submit(ledger.NewClientID(1, 100+number), privateName, read) == reasonNone {
			admittedCount++
		}
	}
	if admittedCount != 1 {
		t.Errorf("%d large reads were admitted under overload, expected one probe", admittedCount)
	}
	c.checkAdmission(secondClient, nil, reasonNone)
}
