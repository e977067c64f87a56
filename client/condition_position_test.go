package client

import (
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestUnreachedPositionIsNotSentBeforeFormat3(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	var queryCount atomic.Uint64
	cluster.SetQueryHandler(func(*wire.Query) *wire.QueryPage { return &wire.QueryPage{Horizon: queryCount.Add(1)} })
	client := openClient(t, cluster)
	target := client.engine.getCatalog().collections["maker"]
	target.Format, cluster.Directory.FindCollection(target.ID).Format = ledger.Format2, ledger.Format2
	update := Transaction{Collection: "maker", Operations: []Operation{RequireUnchangedSince("a", 1), RequireUnchangedSince("b", 99), Put("b", nil)}}
	require.ErrorIs(t, requireStatus(t, submitAsync(t.Context(), client, update), StatusNotSent).Err, ErrPositionNotReached)
	_, err := client.Submit(t.Context(), update)
	require.ErrorIs(t, err, ErrPositionNotReached)

	read := requireReceipt(t, client, StatusApplied, "maker", RequireAbsent("b"))
	earlierQueryCount := queryCount.Load()
	requireReceipt(t, client, StatusApplied, "maker", RequireUnchangedSince("b", read.ID.Position), Put("b", nil))
	if queryCount.Load() != earlierQueryCount {
		t.Error("the client queried a position that it had observed")
	}
}

// A condition holds exactly for the positions at which a read of its collection returns the current value.
func TestPositionCountsInTheCollectionOfItsCondition(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		for _, key := range []string{"order", "other", "order", "other"} {
			l.requireApplied(c, Transaction{Collection: "a", Operations: []Operation{Add(key, 1)}})
		}
		for position := range require.Value(c.GetPosition(t.Context(), "a")) + 1 {
			isCurrent := string(require.Value(c.GetAt(t.Context(), Query{Collection: "a", At: &position}, "order")).Values[0].Data) == "2"
			check := Transaction{Collection: "a", Operations: []Operation{RequireUnchangedSince("order", position)}}
			if status := l.submitPayment(c, check).GetStatus(); (status == StatusApplied) != isCurrent {
				t.Errorf("the condition with position %d is %s, and a read there is current: %t", position, status, isCurrent)
			}
		}
	})
}
