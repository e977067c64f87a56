package client

import (
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestPrefetchedPageAnswersOnlyItsOwnQueryOnce(t *testing.T) {
	client := openClient(t, submissiontest.StartCluster(t))
	run := require.Value(client.startQuery(Query{Collection: "maker", At: new(uint64)}, "scan", ""))
	prefetcher := newPagePrefetcher(t.Context(), run, query.NewScanReader(run.scope, nil, nil))
	// The calls of a closed client end without a send.
	require.NoError(t, client.Close())
	buildScan := func(start string) *wire.Query {
		return &wire.Query{Position: new(uint64), Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Start: []byte(start)}}}
	}
	for start, expected := range map[string]bool{"a": true, "b": false} {
		prefetcher.startNextPage(buildScan(""), &wire.QueryPage{IsTruncated: true, ResumeKey: []byte("a")})
		if _, isMatch := prefetcher.takePage(buildScan(start)); isMatch != expected {
			t.Errorf("the match of the page from key a with the query from key %s is %v", start, isMatch)
		}
		if _, isMatch := prefetcher.takePage(buildScan("a")); isMatch {
			t.Error("a page was still pending after a query of its shard")
		}
	}
}
