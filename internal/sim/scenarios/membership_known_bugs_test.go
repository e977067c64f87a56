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

// Format 3 can only delay a read, and this one precedes the retention.
func TestKnownBugLateMemberMissesReadFromBeforeTheRetentionInFormat3(t *testing.T) {
	s := startSingleNodeTiers(t, ledger.Format3, "a+b+c+d+e", "a+b+c")
	require.ExpectFailure(t, s.checkReadBeforeRetention(), "has no receipt")
}
