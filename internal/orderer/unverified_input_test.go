package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestUnsignedReleaseDoesNotEndOverloadControl(t *testing.T) {
	c := startCluster(t)
	c.startBacklog()
	forged := c.buildRelease([]byte("a submission that no client awaits"))
	forged.Signature = nil
	c.sendRelease(0, forged)
	c.checkOrdered(firstClient, nil, false)
	c.requireMisbehavior(ownCluster.Filter(0, 0), "threshold signature")
}

func TestBatchIsOrderedOnceIfItsBlockLeavesTheCacheBeforeDelivery(t *testing.T) {
	const fillerCount = 10
	c := startCluster(t)
	c.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID() != c.subject.self || message.GetAttestations() == nil
	}
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunFor(20 * time.Millisecond)
	other := c.orderers[(c.subject.self.Index()+1)%len(c.orderers)]
	for range fillerCount {
		// No executor answers, so admission would hold most of these.
		filler := requireValue(ledger.ParseSubmission(c.subject.collection, c.encodeSubmission(privateName, 1<<20, nil)))
		other.findLog(privateName).mempool.SubmitBatch([]*ledger.Submission{filler}, func(uint64) {})
		c.RunFor(5 * time.Millisecond)
	}
	c.OnDeliver = nil
	c.RunFor(3 * time.Second)
	c.checkPosition(1 + fillerCount)
}

func TestForgedSubmissionIsRejectedWithoutItsBatch(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, nil, reasonNone)
	forged := c.encodeSubmission(privateName, 1, nil)
	forged[len(forged)-crypto.SignatureSize] ^= 1
	c.submit(secondClient, privateName, forged)
	c.RunFor(time.Second)
	if reason := c.getLastRejection(); reason != wire.RejectionReason_REJECTION_REASON_MALFORMED || len(c.Misbehaviors) > 0 {
		t.Errorf("rejection reason is %s, and the reports are %v", reason, c.Misbehaviors)
	}
	c.checkPosition(1)
}
