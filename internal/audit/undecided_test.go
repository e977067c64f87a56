package audit

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestAuditAwaitsTheHighestNotarization(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	for commitDelay, isComplete := range map[time.Duration]bool{2 * time.Second: true, time.Hour: false} {
		var startedAt time.Time
		result, err := f.verifyPages(0, func(_ context.Context, _ ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
			if startedAt.IsZero() {
				startedAt = time.Now()
			}
			log := slices.Clone(f.logs[collection])
			if collection == "a" && time.Since(startedAt) < commitDelay {
				log[blockCount-1] = &wire.Block{Certificate: log[blockCount-1].Certificate}
			}
			log = log[min(int(firstHeight)-1, len(log)):]
			return log[:min(len(log), pageBlockCount)], nil
		})
		isRefused := err != nil && strings.Contains(err.Error(), "may have receipts")
		if isComplete && (err != nil || result.Height != blockCount) || !isComplete && !isRefused {
			t.Errorf("commit after %v: the audit has the result %+v and the error %v", commitDelay, result, err)
		}
	}
}
