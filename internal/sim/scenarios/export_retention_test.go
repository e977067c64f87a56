package scenarios

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/records"
)

// A base before the join block would reduce outcomes that the export has in full.
func TestExportIsTheSameThroughoutTheRetention(t *testing.T) {
	t.Parallel()
	const retention = 8 * time.Second
	s := newScenario(t, 0, sim.NewTopology(1, 0, 0, 0, "a+b+c", "d"))
	collection, n := s.FindCollection("a+b+c"), s.GetNode(firstCluster.Executor(0))
	s.startNodes()
	s.retainVersions(retention, 1, 2, 3)
	advance := func() {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.passCheckpoints(collection, 1)
		s.runFor(500 * time.Millisecond)
	}
	for s.getStatus(n.ID, collection).ErasedPosition == 0 {
		advance()
	}
	_, err := s.ApproveAddition(collection, 4)
	s.requireNoError(err)
	s.runUntil("the join block", func() bool {
		height := s.getTip(collection).FindJoinHeight(4)
		return height > 0 && n.IsRunning() && s.getStatus(n.ID, collection).Height >= height
	})
	joinTime, joinPosition := s.Network.GetElapsed(), s.getTip(collection).GetLastPosition()
	var firstDigest []byte
	for ; s.getStatus(n.ID, collection).ErasedPosition < joinPosition; advance() {
		age := s.Network.GetElapsed() - joinTime
		s.requireTrue(age < 4*retention, "the join block is not erased, and the status is %+v", s.getStatus(n.ID, collection))
		store, joined := records.NewStore(n.Store.Clone()), n.Directory.FindCollection(collection.ID)
		joinBlock, err := export.FindJoinBlock(store, n.Directory, joined, 4)
		if err != nil {
			s.requireTrue(age >= retention, "the export fails after %s: %v", age, err)
			continue
		}
		hash := sha256.New()
		s.requireNoError(export.VisitRecords(store, joined, joinBlock, func(record records.GenesisRecord) error {
			_, err := fmt.Fprint(hash, record)
			return err
		}))
		if firstDigest == nil {
			firstDigest = hash.Sum(nil)
		}
		s.requireTrue(bytes.Equal(hash.Sum(nil), firstDigest), "the export has changed after %s", age)
	}
}
