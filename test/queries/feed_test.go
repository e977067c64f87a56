package queries

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func (c *consortium) testRanges(t *testing.T) {
	ctx := newContext(t)
	for index, bounds := range slices.Repeat([][2]string{{}, {"lot/101", "lot/302"}, {"", "lot/003"}, {"lot/390", ""}, {"lot/", "lot/z"}, {"lot/m", ""}, {"lot/2", "lot/1"}}, 2) {
		query := client.Query{Collection: shared, Start: bounds[0], End: bounds[1], IsReversed: index%2 == 1}
		expected := slices.DeleteFunc(c.listRecords("lot/", math.MaxUint64), func(record client.Record) bool {
			return record.Key < query.Start || query.End != "" && record.Key >= query.End
		})
		if query.IsReversed {
			slices.Reverse(expected)
		}
		requireItems(t, fmt.Sprint("range ", bounds), require.Value(collectItems(c.maker.Scan(ctx, query, "lot/"))), expected)
		query.Limit = 100
		records, _, err := collectPages(query, func(query client.Query) (*client.Page[client.Record], error) {
			return c.maker.GetScanPage(ctx, query, "lot/")
		})
		requireItems(t, fmt.Sprint("pages of range ", bounds), require.Value(records, err), expected)
	}
}

// testIdleFeeds requires that waiting feeds add no positions, and that a change in any shard wakes them.
func (c *consortium) testIdleFeeds(t *testing.T) {
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	startPosition := require.Value(c.maker.GetPosition(ctx, shared))
	startFeed := func(ledger *client.Client, query client.Query, prefix string) <-chan client.Change {
		changes := make(chan client.Change, 1000)
		go func() {
			for change, err := range ledger.Watch(ctx, query, prefix, startPosition) {
				if err == nil {
					changes <- change
				}
			}
		}()
		return changes
	}
	receiveChange := func(changes <-chan client.Change) client.Change {
		select {
		case change := <-changes:
			return change
		case <-time.After(20 * time.Second):
			t.Fatal("no notice woke the feed, which queries after 30 s without one")
			return client.Change{}
		}
	}
	feeds := []<-chan client.Change{
		startFeed(c.maker, client.Query{Collection: shared}, "idle/"),
		startFeed(c.supplier, client.Query{Collection: shared}, "idle/"),
		startFeed(c.openClient(t, "maker", 1), client.Query{Collection: shared, Via: "maker"}, "idle/"),
		startFeed(c.openClient(t, "maker", dependencyReaderProfile), client.Query{Collection: shared, Via: "maker"}, "idle/"),
	}
	progress := startFeed(c.maker, client.Query{Collection: shared, ProgressInterval: time.Nanosecond}, "unused/")
	var position uint64
	for index := range 4 {
		harness.WaitUntil(t, func() error {
			before := require.Value(c.submitWrites(ctx, c.maker, map[string]string{"{probe}": "1"}))
			time.Sleep(time.Duration(index%2) * 5 * time.Second)
			// The probe wakes each of the 3 direct feeds, which query 2 shards. Polling added about 100 positions.
			if count := require.Value(c.submitWrites(ctx, c.maker, map[string]string{"{probe}": "2"})) - before; count > 13 {
				return fmt.Errorf("idle feeds added %d positions", count)
			}
			return nil
		})
		time.Sleep(500 * time.Millisecond)
		position = require.Value(c.submitWrites(ctx, c.supplier, map[string]string{fmt.Sprint("idle/", index): "1"}))
		for feedIndex, changes := range feeds {
			if actual := receiveChange(changes).ID.Position; actual != position {
				t.Fatalf("feed %d: got position %d, expected %d", feedIndex, actual, position)
			}
		}
	}
	for change := (client.Change{}); change.ID.Position < position; {
		if change = receiveChange(progress); len(change.Writes) > 0 {
			t.Fatalf("a report of progress has the writes %v", change.Writes)
		}
	}
}

func (c *consortium) testFeedOfEmptyLogStopsPolling(t *testing.T) {
	const quietTime = 3 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	quiet := time.AfterFunc(harness.Timeout+time.Second, cancel)
	defer quiet.Stop()
	for _, err := range c.maker.Watch(ctx, client.Query{Collection: "maker", ProgressInterval: time.Nanosecond}, "", 0) {
		if quiet.Reset(quietTime); err != nil && !errors.Is(err, context.Canceled) {
			t.Fatalf("the feed never paused for %s: %v", quietTime, err)
		}
	}
}
