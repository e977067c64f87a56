package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
)

// A member misses 15 MiB of batches, which take 6 s of an uplink. The load continues after it returns.
func TestBacklogOfPartitionCommitsOverSlowLinks(t *testing.T) {
	require.SkipIfShort(t)
	const putCount = 60
	for _, absentCompany := range []ledger.CompanyID{2, 3} {
		t.Run(fmt.Sprint("without company ", absentCompany), func(t *testing.T) {
			runScenario(t, newBandwidthTopology("a+b+c"), func(s *scenario) {
				collection := s.FindCollection("a+b+c")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				countBytes, load := s.limitUplinks(collection, 20), s.newLargeValueLoad(collection)
				absent, present := s.splitOrderers(absentCompany)
				s.Network.Partition(absent, present, simnet.PartitionNoticed)
				load.sendPuts(putCount, 3)
				s.Network.Heal()
				earlierBytes, healedAt := countBytes(), s.Network.GetElapsed()
				for len(load.sentAtByID) > 0 && s.Network.GetElapsed() < healedAt+40*time.Second {
					load.sendPuts(1, 1)
				}
				s.t.Logf("%v, %d MiB, term %d", s.Network.GetElapsed()-healedAt, (countBytes()-earlierBytes)>>20, s.getTip(collection).Term)
				s.requireTrue(len(load.sentAtByID) == 0 && load.rejectionCount == 0,
					"%d puts are unanswered, and %d were rejected", len(load.sentAtByID), load.rejectionCount)
			})
		})
	}
}

// Company 1 puts 256 KiB 1.2 times a second, and company 2 submits small transactions, during and after a partition of 20 s.
func TestBacklogOfPartitionCrossesSlowLinksWithFewCopies(t *testing.T) {
	require.SkipIfShort(t)
	for _, absentCompany := range []ledger.CompanyID{1, 2, 3} {
		t.Run(fmt.Sprint("without company ", absentCompany), func(t *testing.T) {
			runInBothFormats(t, newBandwidthTopology("a+b+c"), func(s *scenario) {
				collection := s.FindCollection("a+b+c")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				s.runFor(100 * time.Second) // The start counts as a reconnection.
				countBytes, load := s.limitUplinks(collection, 20), s.newLargeValueLoad(collection)
				submitLoad := func() {
					load.sendPuts(1, 4)
					s.submitAdd(2, collection, 0)
					s.runFor(400 * time.Millisecond)
					s.submitAdd(2, collection, 0)
					s.runFor(180 * time.Millisecond)
				}
				absent, present := s.splitOrderers(absentCompany)
				s.Network.Partition(absent, present, simnet.PartitionNoticed)
				for range 24 {
					submitLoad()
				}
				s.Network.Heal()
				healedAt := s.Network.GetElapsed()
				for len(load.sentAtByID) > 0 && s.Network.GetElapsed() < healedAt+time.Minute {
					submitLoad()
				}
				neededBytes := 2 * load.sentCount * ledger.MaxValueBytes
				s.t.Logf("%v, %d bytes of %d needed", s.Network.GetElapsed()-healedAt, countBytes(), neededBytes)
				s.requireTrue(len(load.sentAtByID) == 0 && load.rejectionCount == 0 && countBytes() < neededBytes*7/2,
					"%d puts are unanswered, %d were rejected, and the uplinks carried %d bytes",
					len(load.sentAtByID), load.rejectionCount, countBytes())
			})
		})
	}
}
