package scenarios

import (
	"errors"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
)

// checkReceipt returns an error if t has no receipt after a minute.
func (s *scenario) checkReceipt(t *sim.Transaction) error {
	if s.runFor(time.Minute); t.Receipt == nil {
		return errors.New("the transaction has no receipt after a minute")
	}
	return nil
}

// A removed member no longer holds back the horizon, although partners names a block of all that it has missed.
func TestKnownBugLogRetentionDeletesBlocksThatARemovedMemberNeeds(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format4, "a+b+c+d+e", "a+b+c+d")
	all, partners := s.FindCollection("a+b+c+d+e"), s.FindCollection("a+b+c+d")
	s.stopCompany(4)
	s.commitBlocks(all, 3)
	s.requireApplied(s.submitCopy(1, partners, all))
	s.removeAllBut(all, 1, 2, 3, 5)
	s.retainLogs(1, 2, 3, 5)
	s.commitBlocks(all, prunableHeight)
	s.runFor(2 * time.Second)
	s.commitBlocks(all, 1)
	s.runUntil("pruning", func() bool { return s.getStatus(firstCluster.Orderer(0), all).FirstHeight > 50 })
	s.runFor(2 * time.Second)
	s.restartNodes()
	require.ExpectFailure(t, s.checkReceipt(s.submitAdd(4, partners, 0)), "has no receipt")
}

// Format 3 can only delay a read, and this one precedes the retention.
func TestKnownBugLateMemberMissesReadFromBeforeTheRetentionInFormat3(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format3, "a+b+c+d+e", "a+b+c")
	require.ExpectFailure(t, s.checkReadBeforeRetention(), "has no receipt")
}
