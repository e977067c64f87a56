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
	target := client.engine.collections["maker"]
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
