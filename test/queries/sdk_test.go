package queries

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

// TestQueries runs its subtests in order on one consortium.
func TestQueries(t *testing.T) {
	c := startConsortium(t)
	t.Run("FeedOfEmptyLog", c.testFeedOfEmptyLogStopsPolling)
	t.Run("AnswersMatchReceipts", c.testAnswers)
	t.Run("ViaIsInvisible", c.testVia)
	t.Run("CredentialScopes", c.testScopes)
	t.Run("InvalidQueries", c.testInvalidQueries)
	t.Run("Outcomes", c.testOutcomes)
	t.Run("Events", c.testEvents)
	t.Run("Ranges", c.testRanges)
	t.Run("IdleFeeds", c.testIdleFeeds)
	t.Run("Commands", c.testCommands)
	t.Run("WatchLoadsRenewedProfile", c.testWatchLoadsRenewedProfile)
	c.checkUnderFaults(t)
}

func (c *consortium) testAnswers(t *testing.T) {
	ctx, startedAt := newContext(t), time.Now()
	// Each shard's part of "lot/" takes several pages.
	positions := []uint64{0}
	for round := range 6 {
		writes := map[string]string{"seed": fmt.Sprint(round + 1), fmt.Sprintf("lot/{7}/%d", round): "tagged"}
		for index := range 150 {
			writes[fmt.Sprintf("lot/%03d", round*50+index)] = strings.Repeat(fmt.Sprint(round), 4000*min(index%5, 1))
		}
		positions = append(positions, require.Value(c.submitWrites(ctx, []*client.Client{c.maker, c.supplier}[round%2], writes)))
	}
	latest := client.Query{Collection: shared}
	requireItems(t, "latest scan", require.Value(collectItems(c.maker.Scan(ctx, latest, "lot/"))), c.listRecords("lot/", math.MaxUint64))
	for _, position := range []uint64{0, positions[3] - 1, positions[3], positions[6]} {
		for _, query := range []client.Query{{Collection: shared, At: &position}, {Collection: shared, Via: "supplier", At: &position}} {
			for _, prefix := range []string{"lot/", "lot/{7}", "none"} {
				requireItems(t, "scan", require.Value(collectItems(c.supplier.Scan(ctx, query, prefix))), c.listRecords(prefix, position))
				requireItems(t, "feed", require.Value(collectItems(c.supplier.Watch(ctx, query, prefix, 0))), c.listChanges(prefix, 0, position))
			}
			versions := append(c.listVersions("seed", position), client.Version{Value: client.Value{Exists: true, Data: []byte("0")}})
			requireItems(t, "history", require.Value(collectItems(c.supplier.GetHistory(ctx, query, "seed"))), versions)
			snapshot := require.Value(c.supplier.GetAt(ctx, query, "none", "seed"))
			requireItems(t, "get", snapshot.Values, []client.Value{{}, versions[0].Value})
		}
	}

	// Later pages ignore the writes that follow the first.
	latest.Limit = 70
	records, position, err := collectPages(latest, func(query client.Query) (*client.Page[client.Record], error) {
		page, err := c.maker.GetScanPage(ctx, query, "lot/")
		_, writeErr := c.submitWrites(ctx, c.maker, map[string]string{"lot/999": "late", "lot/399": ""})
		return page, errors.Join(err, writeErr)
	})
	require.NoError(t, err)
	requireItems(t, "scan pages", records, c.listRecords("lot/", positions[6]))
	requireItems(t, "scan with a limit", require.Value(collectItems(c.maker.Scan(ctx, latest, "lot/"))), records[:70])
	latest.Limit, latest.At = 2, &position
	versions, _, err := collectPages(latest, func(query client.Query) (*client.Page[client.Version], error) {
		return c.maker.GetHistoryPage(ctx, query, "lot/100")
	})
	require.NoError(t, err)
	requireItems(t, "history pages", versions, c.listVersions("lot/100", position))
	if age := versions[0].Time.Sub(startedAt).Abs(); age > 10*time.Minute {
		t.Errorf("block time is %s, but the test began at %s", versions[0].Time, startedAt)
	}
	changes, _, err := collectPages(latest, func(query client.Query) (*client.Page[client.Change], error) {
		return c.maker.GetChangePage(ctx, query, "", positions[1])
	})
	require.NoError(t, err)
	requireItems(t, "feed pages", changes, c.listChanges("", positions[1], position))
}

func (c *consortium) testVia(t *testing.T) {
	ctx, query := newContext(t), client.Query{Collection: shared, Via: "maker"}
	require.Value(c.submitWrites(ctx, c.maker, map[string]string{"via/1": "own write"}))
	c.WaitForConvergence()
	partner := c.FindNode("supplier-s0-executor0")
	before := c.GetCollectionStatuses(partner)[shared].Position
	requireItems(t, "scan", require.Value(collectItems(c.maker.Scan(ctx, query, "via/"))), c.listRecords("via/", math.MaxUint64))
	require.Value(c.maker.GetChangePage(ctx, query, "via/", 0))
	c.WaitForConvergence()
	if after := c.GetCollectionStatuses(partner)[shared].Position; after != before {
		t.Errorf("the partner's position moved from %d to %d", before, after)
	}
}

func (c *consortium) testScopes(t *testing.T) {
	ctx, via := newContext(t), client.Query{Collection: shared, Via: "maker"}
	privateOnly, reader := c.openClient(t, "maker", privateOnlyProfile), c.openClient(t, "maker", dependencyReaderProfile)
	require.Value(privateOnly.GetPosition(ctx, "maker"))
	if records := require.Value(collectItems(reader.Scan(ctx, via, "seed"))); len(records) != 1 {
		t.Errorf("the reader got %d records, expected 1", len(records))
	}
	_, err := reader.GetPosition(ctx, shared)
	require.ErrorIs(t, err, client.ErrNoCredential)
	_, getErr := privateOnly.GetAt(ctx, via, "seed")
	_, scanErr := privateOnly.GetScanPage(ctx, via, "")
	_, historyErr := privateOnly.GetHistoryPage(ctx, via, "seed")
	_, feedErr := privateOnly.GetChangePage(ctx, via, "", 0)
	for index, err := range []error{getErr, scanErr, historyErr, feedErr} {
		if failure, isFailure := errors.AsType[*client.QueryError](err); !isFailure || failure.Reason != client.ReasonUnauthorized {
			t.Errorf("query %d outside the scope returned %v", index, err)
		}
	}
}

func (c *consortium) testInvalidQueries(t *testing.T) {
	ctx := newContext(t)
	cursor := require.Value(c.maker.GetScanPage(ctx, client.Query{Collection: shared, Limit: 1}, "lot/")).Cursor
	for _, example := range []struct {
		query    client.Query
		prefix   string
		expected error
	}{
		{client.Query{Collection: "supplier"}, "", client.ErrUnknownCollection},
		{client.Query{Collection: "maker", Via: shared}, "", client.ErrNotADependency},
		{client.Query{Collection: shared, At: new(uint64(1 << 40))}, "", client.ErrPositionNotReached},
		{client.Query{Collection: shared, Limit: -1}, "", client.ErrInvalidQuery},
		{client.Query{Collection: shared}, strings.Repeat("k", 1025), client.ErrInvalidQuery},
		{client.Query{Collection: shared, Cursor: cursor}, "other/", client.ErrInvalidQuery},
		{client.Query{Collection: shared, Cursor: cursor, At: new(uint64(1))}, "lot/", client.ErrInvalidQuery},
	} {
		_, err := collectItems(c.maker.Scan(ctx, example.query, example.prefix))
		require.ErrorIs(t, err, example.expected)
	}
	watchCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err := collectItems(c.maker.Watch(watchCtx, client.Query{Collection: shared}, "none", 0))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func (c *consortium) testOutcomes(t *testing.T) {
	ctx := newContext(t)
	submit := func(idempotencyKey string, operation client.Operation) *client.Receipt {
		return require.Value(c.maker.Submit(ctx, client.Transaction{Collection: "maker", IdempotencyKey: idempotencyKey, Operations: []client.Operation{operation}}))
	}
	for idempotencyKey, receipt := range map[string]*client.Receipt{
		"applied": submit("applied", client.Add("stock", 5)), "refused": submit("refused", client.Transfer("stock", 9, "other")),
	} {
		// The dependency vector in the ID must be the transaction's, not the query's.
		require.Value(c.maker.GetPosition(ctx, shared))
		require.Value(c.maker.GetAt(ctx, client.Query{Collection: shared, Via: "maker"}))
		var actual []string
		for _, execution := range require.Value(c.maker.GetOutcome(ctx, "maker", idempotencyKey)).Executions {
			actual = append(actual, fmt.Sprint(execution.Status, execution.Reason, execution.ID, execution.Values))
		}
		requireItems(t, idempotencyKey, actual, []string{fmt.Sprint(receipt.Status, receipt.Reason, receipt.ID, receipt.Values)})
		if outcome := require.Value(c.openClient(t, "maker", 1).GetOutcome(ctx, "maker", idempotencyKey)); len(outcome.Executions) > 0 || outcome.Position < receipt.ID.Position {
			t.Errorf("another client of the company got %+v", outcome)
		}
	}
}
