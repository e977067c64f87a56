package scenarios

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// checkRecoveryFromCongestion lowers company 1's uplink from 20 to 1 Mbit/s for congestionDuration, while company 1 puts
// 256 KiB 1.2 times a second. It returns an error unless every put has its receipts within 40 s after the congestion.
func (s *scenario) checkRecoveryFromCongestion(congestionDuration time.Duration) error {
	collection := s.FindCollection("a+b+c")
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	s.runFor(100 * time.Second) // The start counts as a reconnection.
	countOtherBytes, load := s.limitUplinks(collection, 20), s.newLargeValueLoad(collection)
	own, others := s.splitOrderers(1)
	uplink := s.Network.LimitBandwidth(own, others, bytesPerMegabit)
	submitLoad := func() {
		load.sendPuts(1, 4)
		s.submitAdd(2, collection, 0)
		s.runFor(400 * time.Millisecond)
		s.submitAdd(2, collection, 0)
		s.runFor(180 * time.Millisecond)
	}
	for deadline := s.Network.GetElapsed() + congestionDuration; s.Network.GetElapsed() < deadline; {
		submitLoad()
	}
	uplink.SetBandwidth(20 * bytesPerMegabit)
	restoredAt := s.Network.GetElapsed()
	for len(load.sentAtByID) > 0 && s.Network.GetElapsed() < restoredAt+40*time.Second {
		submitLoad()
	}
	s.t.Logf("%v, %d MiB of %d needed, term %d", s.Network.GetElapsed()-restoredAt, (uplink.TransferredBytes+countOtherBytes())>>20,
		2*load.sentCount*ledger.MaxValueBytes>>20, s.getTip(collection).Term)
	if len(load.sentAtByID) > 0 || load.rejectionCount > 0 {
		return fmt.Errorf("%d of %d puts are unanswered, and %d were rejected", len(load.sentAtByID), load.sentCount, load.rejectionCount)
	}
	return nil
}

func TestBacklogOfCongestionCommitsOverSlowLinks(t *testing.T) {
	require.SkipIfShort(t)
	runInBothFormats(t, newBandwidthTopology("a+b+c"), func(s *scenario) {
		s.requireNoError(s.checkRecoveryFromCongestion(20 * time.Second))
	})
}
