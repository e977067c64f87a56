package measure

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

var keyShardCounts = flag.String("key-shards", "1,4,8", "comma-separated shard `counts` of IdempotencyKeys")

// keyExperiment adds to records through the SDK and through a gateway.
type keyExperiment struct {
	b          *testing.B
	ledger     *client.Client
	process    *gateway.Process
	httpClient *http.Client
	// appliedCount is the expected sum of all records.
	appliedCount int
}

// BenchmarkIdempotencyKeys measures closed-loop callers with each kind of idempotency key.
func BenchmarkIdempotencyKeys(b *testing.B) {
	for count := range strings.SplitSeq(*keyShardCounts, ",") {
		b.Run(count, func(b *testing.B) { measureKeys(b, require.Value(strconv.Atoi(count))) })
	}
}

func measureKeys(b *testing.B, shardCount int) {
	d := harness.Start(b, harness.NewWorkload(harness.Topology{Companies: []string{queryCollection}, ShardCount: shardCount}))
	profilePath := d.GetClientProfilePath(queryCollection, 0)
	e := &keyExperiment{
		b: b, ledger: harness.OpenClient(b, profilePath),
		process:    gateway.StartProcess(b, profilePath, filepath.Join(b.TempDir(), "token"), "--timeout", harness.Timeout.String()),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxCallerCount}},
	}
	generateKey := func(string) string { return "" }
	chooseKey := func(string) string { return rand.Text() }
	chooseTaggedKey := func(record string) string { return rand.Text() + "{" + record + "}" }
	fmt.Printf("%d shards: p50 ms of 1 caller; tx/s, p50 ms and p99 ms of %d callers\n", shardCount, maxCallerCount)
	e.runCallers(maxCallerCount, *throughputWindow/4, e.addThroughHTTP, chooseKey) // It opens the connections.
	for _, variant := range []struct {
		name     string
		add      func(record, idempotencyKey string) error
		buildKey func(record string) string
	}{
		{"SDK generated", e.addThroughSDK, generateKey}, {"SDK chosen", e.addThroughSDK, chooseKey}, {"SDK tagged", e.addThroughSDK, chooseTaggedKey},
		{"HTTP chosen", e.addThroughHTTP, chooseKey}, {"HTTP tagged", e.addThroughHTTP, chooseTaggedKey},
	} {
		_, idle := e.runCallers(1, *throughputWindow/4, variant.add, variant.buildKey)
		rate, loaded := e.runCallers(maxCallerCount, *throughputWindow, variant.add, variant.buildKey)
		fmt.Printf("%-13s %5.1f %7.0f %6.1f %6.1f\n", variant.name, idle[len(idle)/2], rate, loaded[len(loaded)/2], loaded[len(loaded)*99/100])
	}
	sum := 0
	for record, err := range e.ledger.Scan(b.Context(), client.Query{Collection: queryCollection}, "sum/") {
		require.NoError(b, err)
		sum += require.Value(strconv.Atoi(string(record.Data)))
	}
	if sum != e.appliedCount {
		b.Errorf("the records add up to %d, expected %d", sum, e.appliedCount)
	}
	b.ReportMetric(0, "ns/op")
}

// runCallers returns the transactions per second, and their sorted latencies.
func (e *keyExperiment) runCallers(
	callerCount int, window time.Duration, add func(record, idempotencyKey string) error, buildKey func(record string) string,
) (rate float64, latenciesMs []float64) {
	var group errgroup.Group
	startedAt, byCaller := time.Now(), make([][]float64, callerCount)
	for index := range byCaller {
		group.Go(func() (err error) {
			for err == nil && time.Since(startedAt) < window {
				record, sentAt := fmt.Sprint("sum/", index, "/", len(byCaller[index])%64), time.Now()
				err = add(record, buildKey(record))
				byCaller[index] = append(byCaller[index], time.Since(sentAt).Seconds()*1000)
			}
			return err
		})
	}
	require.NoError(e.b, group.Wait())
	latenciesMs = slices.Sorted(slices.Values(slices.Concat(byCaller...)))
	e.appliedCount += len(latenciesMs)
	return float64(len(latenciesMs)) / time.Since(startedAt).Seconds(), latenciesMs
}

func (e *keyExperiment) addThroughSDK(record, idempotencyKey string) error {
	_, err := e.ledger.Submit(e.b.Context(), client.Transaction{
		Collection: queryCollection, IdempotencyKey: idempotencyKey, Operations: []client.Operation{client.Add(record, 1)},
	})
	return err
}

func (e *keyExperiment) addThroughHTTP(record, idempotencyKey string) error {
	url, body := e.process.URL+"/v1/collections/"+queryCollection+"/transactions", `[{"op":"add","key":"`+record+`","amount":1}]`
	request := require.Value(http.NewRequestWithContext(e.b.Context(), http.MethodPost, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+e.process.Token)
	request.Header.Set("Idempotency-Key", idempotencyKey)
	response, err := e.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d, body %q, read error %v", response.StatusCode, text, err) //nolint:errorlint // err may be nil.
	}
	return nil
}
