package measure

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkLiveFeed reports the positions that two idle feeds add to the log, and the time from a receipt
// to its change at a gateway's feed, also while 200 other feeds read a backlog.
func BenchmarkLiveFeed(b *testing.B) {
	d := harness.Start(b, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 2}))
	writer := harness.OpenClient(b, d.GetClientProfilePath("a", 0))
	process := gateway.StartProcess(b, d.GetClientProfilePath("a", 0), filepath.Join(b.TempDir(), "token"))
	openFeed := func(ctx context.Context, parameters string) (io.ReadCloser, error) {
		request := require.Value(http.NewRequestWithContext(ctx, http.MethodGet, process.URL+"/v1/collections/a/feed?"+parameters, nil))
		request.Header.Set("Authorization", "Bearer "+process.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	}
	putRecord := func(key string, byteCount int) uint64 {
		operations := []client.Operation{client.Put(key, []byte(strings.Repeat("v", byteCount)))}
		return require.Value(writer.Submit(b.Context(), client.Transaction{Collection: "a", Operations: operations})).ID.Position
	}
	require.Value(openFeed(b.Context(), "prefix=other"))
	lines := bufio.NewReader(require.Value(openFeed(b.Context(), "prefix=live")))
	reportDelays := func(name string) {
		var delays []time.Duration
		for range 9 {
			time.Sleep(2*time.Second + rand.N(time.Second))
			putRecord("live", 1)
			startedAt := time.Now()
			for !strings.Contains(require.Value(lines.ReadString('\n')), `"key":"live"`) {
				continue
			}
			delays = append(delays, time.Since(startedAt))
		}
		slices.Sort(delays)
		b.ReportMetric(delays[len(delays)/2].Seconds()*1000, name+"-median-ms")
		b.ReportMetric(slices.Max(delays).Seconds()*1000, name+"-max-ms")
	}
	time.Sleep(2 * time.Second)
	// Two feeds wait for half a minute. The count includes the round that this write wakes.
	firstPosition := putRecord("idle", 1)
	time.Sleep(30 * time.Second)
	b.ReportMetric(float64(putRecord("idle", 1)-firstPosition-1), "positions/idle-feed-minute")
	reportDelays("quiet")

	var lastPosition uint64
	for index := range 200 {
		lastPosition = putRecord(fmt.Sprint("backlog/", index), 100<<10)
	}
	ctx, cancel := context.WithCancel(b.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 200 {
		readers.Go(func() {
			for ctx.Err() == nil {
				if body, err := openFeed(ctx, fmt.Sprint("after=0&until=", lastPosition)); err == nil {
					_, _ = io.Copy(io.Discard, body)
					_ = body.Close()
				}
			}
		})
	}
	reportDelays("backlog")
}
