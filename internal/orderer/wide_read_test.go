package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// addSupersets gives the subject's collection one more superset than a batch can read, and returns a minimum for each.
func (c *testCluster) addSupersets() (minimums []*wire.MinimumPosition) {
	collection := *c.subject.collection
	collection.Supersets = nil
	for id := ledger.CollectionID(1); collection.CheckReadCount(len(minimums)) == nil; id++ {
		collection.Supersets, minimums = append(collection.Supersets, id), append(minimums, &wire.MinimumPosition{Collection: uint64(id)})
	}
	c.subject.intake.Collection = &collection
	return minimums
}

func TestReadOfTooManyDependenciesIsRejected(t *testing.T) {
	c := startCluster(t)
	minimums := c.addSupersets()
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Minimums = minimums }, wire.RejectionReason_REJECTION_REASON_MALFORMED)
}

func TestSubmissionsThatFormNoBatchStopNoOrderer(t *testing.T) {
	c := startCluster(t)
	minimums, droppedCount := c.addSupersets(), 0
	submission := requireValue(ledger.ParseSubmission(c.subject.collection, c.encodeSubmission(privateName, 1, func(e *wire.Envelope) { e.Minimums = minimums })))
	c.subject.mempool.SubmitBatch([]*ledger.Submission{submission}, func(height uint64) {
		if height == 0 {
			droppedCount++
		}
	})
	if c.RunFor(time.Second); droppedCount != 1 {
		t.Errorf("the batch was reported as dropped %d times, expected 1", droppedCount)
	}
}
