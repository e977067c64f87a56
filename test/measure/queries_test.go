package measure

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var (
	queryKeyCount     = flag.Int("query-keys", 1_000_000, "`number` of keys that Queries scans")
	queryVersionCount = flag.Int("query-versions", 100_000, "`number` of versions of the key whose history Queries reads")
	largeRunCount     = flag.Int("large-runs", 3, "`number` of runs of each large input in Queries, Gateway and Import")
	latencyWindow     = flag.Duration("query-window", 2*time.Second, "`duration` of each measurement of a writer or an idle feed in Queries")
)

const (
	queryCollection = "maker"
	smallItemCount  = 10
	// A figure for a small input is the median of this many runs, alternating between the interfaces.
	smallRunCount = 11
	// versionWriterCount spreads the versions over about a thousand blocks.
	versionWriterCount = 128
)

// queryExperiment is one company of four shards.
type queryExperiment struct {
	*harness.Deployment
	b      *testing.B
	ledger *client.Client
	query  client.Query
}

// BenchmarkQueries times each feature through the SDK and through the command, on small and
// large inputs, and measures what a scan costs a writer and what an idle feed costs the log.
func BenchmarkQueries(b *testing.B) {
	w := harness.NewWorkload(harness.Topology{Companies: []string{queryCollection}, ShardCount: 4})
	w.Collections[0].RecordCount = uint64(*queryKeyCount)
	e := &queryExperiment{Deployment: harness.Start(b, w), b: b, query: client.Query{Collection: queryCollection}}
	e.ledger = require.Value(client.Open(e.GetClientProfilePath(queryCollection, 0)))
	defer e.ledger.Close()
	ctx, ledger, query := b.Context(), e.ledger, e.query
	for index := range smallItemCount {
		require.Value(e.submit(ctx, fmt.Sprint("small-", index), client.Add("counter/small", 1), client.Put(fmt.Sprint("small/", index), []byte("value"))))
	}
	smallEnd := require.Value(ledger.GetPosition(ctx, queryCollection))
	e.writeVersions("counter/large")
	largeEnd := require.Value(ledger.GetPosition(ctx, queryCollection))
	smallFeed, largeFeed := query, query
	smallFeed.At, largeFeed.At = &smallEnd, &largeEnd

	fmt.Printf("%-20s %8s %24s %24s %24s\n", "milliseconds", "items", "SDK", "command", "command --json")
	e.timeQuery("get --at", 1, fmt.Sprint("get counter/large --at ", (smallEnd+largeEnd)/2), func() int {
		return len(require.Value(ledger.GetAt(ctx, client.Query{Collection: queryCollection, At: new((smallEnd + largeEnd) / 2)}, "counter/large")).Values)
	})
	e.timeQuery("outcome", 1, "outcome small-0", func() int { return len(require.Value(ledger.GetOutcome(ctx, queryCollection, "small-0")).Executions) })
	e.timeQuery("scan", smallItemCount, "scan small/", func() int { return countItems(ledger.Scan(ctx, query, "small/")) })
	e.timeQuery("history", smallItemCount, "history counter/small", func() int { return countItems(ledger.GetHistory(ctx, query, "counter/small")) })
	e.timeQuery("watch", smallItemCount, fmt.Sprint("watch --after 0 --until ", smallEnd), func() int { return countItems(ledger.Watch(ctx, smallFeed, "", 0)) })
	e.timeQuery("scan", *queryKeyCount, "scan balance/", func() int { return countItems(ledger.Scan(ctx, query, "balance/")) })
	reversed := query
	reversed.IsReversed = true
	e.timeQuery("scan --reverse", smallItemCount, "scan small/ --reverse", func() int { return countItems(ledger.Scan(ctx, reversed, "small/")) })
	e.timeQuery("scan --reverse", *queryKeyCount, "scan balance/ --reverse", func() int { return countItems(ledger.Scan(ctx, reversed, "balance/")) })
	e.timeQuery("history", *queryVersionCount, "history counter/large", func() int { return countItems(ledger.GetHistory(ctx, query, "counter/large")) })
	e.timeQuery("watch", *queryVersionCount, fmt.Sprint("watch --after ", smallEnd, " --until ", largeEnd), func() int {
		return countItems(ledger.Watch(ctx, largeFeed, "", smallEnd))
	})
	e.timeExport()
	e.timeTransactionCommands()
	e.reportWriterLatency()
	e.reportFeedLatency()
	e.timeAudit()
	b.ReportMetric(0, "ns/op")
}

func (e *queryExperiment) submit(ctx context.Context, idempotencyKey string, operations ...client.Operation) (*client.Receipt, error) {
	return e.ledger.Submit(ctx, client.Transaction{Collection: queryCollection, IdempotencyKey: idempotencyKey, Operations: operations})
}

func (e *queryExperiment) writeVersions(key string) {
	var group errgroup.Group
	var startedCount atomic.Int64
	for range versionWriterCount {
		group.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(*queryVersionCount) {
				_, err = e.submit(e.b.Context(), "", client.Add(key, 1))
			}
			return err
		})
	}
	require.NoError(e.b, group.Wait())
}

func countItems[T any](items iter.Seq2[T, error]) (count int) {
	for item, err := range items {
		require.Value(item, err)
		count++
	}
	return count
}

// lineCounter counts the lines that start an item: those of a change's writes are indented.
type lineCounter struct {
	count       int
	isInsideRow bool
}

func (c *lineCounter) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		if !c.isInsideRow && line[0] != '\t' {
			c.count++
		}
		c.isInsideRow = line[len(line)-1] != '\n'
	}
	return len(data), nil
}

// runCommand returns the number of items that the command printed.
func (e *queryExperiment) runCommand(commandLine string) int {
	arguments := slices.Insert(strings.Fields(commandLine), 1, queryCollection, e.getProfileFlag())
	var lines lineCounter
	runCordonWithOutput(e.b, &lines, arguments...)
	if arguments[0] == "outcome" {
		return min(lines.count, 1) // The values follow the status.
	}
	return lines.count
}

func (e *queryExperiment) timeQuery(name string, expectedCount int, commandLine string, runSDK func() int) {
	compareTimes(e.b, name, expectedCount, runSDK, func() int { return e.runCommand(commandLine) }, func() int { return e.runCommand(commandLine + " --json") })
}

// compareTimes alternates between runs, each of which returns its item count, and prints their medians and ranges.
func compareTimes(b *testing.B, name string, expectedCount int, runs ...func() int) {
	runCount := smallRunCount
	if expectedCount > smallItemCount {
		runCount = *largeRunCount
	}
	durations := make([][]time.Duration, len(runs))
	for range runCount {
		for index, run := range runs {
			startedAt := time.Now()
			if count := run(); count != expectedCount {
				b.Fatalf("%s, interface %d: %d items, expected %d", name, index, count, expectedCount)
			}
			durations[index] = append(durations[index], time.Since(startedAt))
		}
	}
	fmt.Printf("%-20s %8d", name, expectedCount)
	for _, samples := range durations {
		fmt.Printf(" %24s", fmt.Sprintf("%.1f (%.1f-%.1f)", findQuantileMs(samples, 0.5), findQuantileMs(samples, 0), findQuantileMs(samples, 1)))
	}
	fmt.Println()
}

func findQuantileMs(samples []time.Duration, quantile float64) float64 {
	slices.Sort(samples)
	return samples[int(quantile*float64(len(samples)-1)+0.5)].Seconds() * 1000
}

// reportWriterLatency alternates windows with and without clients that scan every key in a loop.
func (e *queryExperiment) reportWriterLatency() {
	scannerCounts := []int{0, 1, 8}
	latencies := make([][]time.Duration, len(scannerCounts))
	scanner := require.Value(client.Open(e.GetClientProfilePath(queryCollection, 1)))
	defer scanner.Close()
	for range roundCount {
		for index, scannerCount := range scannerCounts {
			ctx, cancel := context.WithCancel(e.b.Context())
			var group errgroup.Group
			for range scannerCount {
				group.Go(func() error {
					for {
						for _, err := range scanner.Scan(ctx, e.query, "balance/") {
							if err != nil {
								return err
							}
						}
					}
				})
			}
			for endTime := time.Now().Add(*latencyWindow); time.Now().Before(endTime); {
				startedAt := time.Now()
				require.Value(e.submit(e.b.Context(), "", client.Add(fmt.Sprint("writer/", len(latencies[index])), 1)))
				latencies[index] = append(latencies[index], time.Since(startedAt))
			}
			cancel()
			if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
				e.b.Fatal(err)
			}
		}
	}
	for index, samples := range latencies {
		fmt.Printf("a writer beside %d scans: p50 %.1f ms, p99 %.1f ms, %d writes\n",
			scannerCounts[index], findQuantileMs(samples, 0.5), findQuantileMs(samples, 0.99), len(samples))
	}
}

// reportFeedLatency times the delivery of a change on a busy feed, and counts an idle feed's transactions.
func (e *queryExperiment) reportFeedLatency() {
	const changeCount = 50
	ctx, cancel := context.WithCancel(e.b.Context())
	next, stop := iter.Pull2(e.ledger.Watch(ctx, e.query, "", require.Value(e.ledger.GetPosition(ctx, queryCollection))))
	defer stop()
	defer cancel()
	var delays []time.Duration
	for index := range changeCount {
		require.Value(e.submit(ctx, "", client.Add(fmt.Sprint("feed/", index), 1)))
		receiptTime := time.Now()
		_, err, _ := next()
		require.NoError(e.b, err)
		delays = append(delays, time.Since(receiptTime))
	}
	fmt.Printf("a change reaches a busy feed %.1f ms (at most %.1f ms) after its receipt\n", findQuantileMs(delays, 0.5), findQuantileMs(delays, 1))
	idleWindow := *latencyWindow * 5 / 2
	time.Sleep(idleWindow)
	observer := e.FindNode("maker-s0-executor0")
	before := e.GetCollectionStatuses(observer)[queryCollection]
	time.Sleep(idleWindow)
	after := e.GetCollectionStatuses(observer)[queryCollection]
	fmt.Printf("an idle feed: %.1f transactions and %.1f blocks per second\n",
		float64(after.Position-before.Position)/idleWindow.Seconds(), float64(after.Height-before.Height)/idleWindow.Seconds())
}
