package orderer

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestSubmissionWithDistantExpiryIsRejected(t *testing.T) {
	c := startCluster(t)
	getLatestExpiry := func() int64 { return c.Now().Add(ledger.MaxSubmissionLifetime).Unix() }
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Expiry = getLatestExpiry() + 2 }, wire.RejectionReason_REJECTION_REASON_EXPIRED)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Expiry = getLatestExpiry() }, reasonNone)
	c.checkAdmission(firstClient, func(e *wire.Envelope) { e.Expiry, e.KeyEpoch = getLatestExpiry()+2, ledger.ProbeKeyEpoch }, reasonNone)
}
