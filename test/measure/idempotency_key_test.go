package measure

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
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
	increment    increment
}

// increment adds 1 to a record with the given tag, as an operation of the SDK and in JSON.
type increment struct {
	name           string
	buildOperation func(tag string) client.Operation
	buildJSON      func(tag string) string
}

func formatReceiveArguments(tag string) string { return `{"lot":"{` + tag + `}","site":"a","doses":1}` }

var increments = []increment{{
	"add",
	func(tag string) client.Operation { return client.Add("stock-total/{"+tag+"}", 1) },
	func(tag string) string { return `[{"op":"add","key":"stock-total/{` + tag + `}","amount":1}]` },
}, {
	"call",
	func(tag string) client.Operation {
		return client.Call("stock", "receive", json.RawMessage(formatReceiveArguments(tag)))
	},
	func(tag string) string {
		return `[{"op":"call","key":"stock","function":"receive","arguments":` + formatReceiveArguments(tag) + `}]`
	},
}}

// BenchmarkIdempotencyKeys measures closed-loop callers with each kind of idempotency key, for a built-in operation and a contract call.
func BenchmarkIdempotencyKeys(b *testing.B) {
	for count := range strings.SplitSeq(*keyShardCounts, ",") {
		b.Run(count, func(b *testing.B) { measureKeys(b, require.Value(strconv.Atoi(count))) })
	}
}

func measureKeys(b *testing.B, shardCount int) {
	d := harness.Start(b, harness.NewWorkload(harness.Topology{Companies: []string{queryCollection}, ShardCount: shardCount}))
	profilePath := d.GetClientProfilePath(queryCollection, 0)
	e := &keyExperiment{
		b: b, increment: increments[0], ledger: harness.OpenClient(b, profilePath),
		process:    gateway.StartProcess(b, profilePath, filepath.Join(b.TempDir(), "token"), "--timeout", harness.Timeout.String()),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxCallerCount}},
	}
	source := require.Value(os.ReadFile(harness.GetRepositoryPath(b, stockContractPath)))
	require.Value(e.ledger.ApproveContract(b.Context(), queryCollection, client.Contract{Name: "stock", Source: source}))
	meter := newMeter(d, map[int]string{e.process.GetPID(): "gateway"})
	generateKey := func(string) string { return "" }
	chooseKey := func(string) string { return rand.Text() }
	chooseTaggedKey := func(tag string) string { return rand.Text() + "{" + tag + "}" }
	fmt.Printf("%d shards: p50 ms of 1 caller; tx/s, p50 ms and p99 ms of %d callers\n", shardCount, maxCallerCount)
	e.runCallers(maxCallerCount, *throughputWindow/4, e.addThroughHTTP, chooseKey) // It opens the connections.
	for _, variant := range []struct {
		name     string
		add      func(tag, idempotencyKey string) error
		buildKey func(tag string) string
	}{
		{"SDK generated", e.addThroughSDK, generateKey}, {"SDK chosen", e.addThroughSDK, chooseKey}, {"SDK tagged", e.addThroughSDK, chooseTaggedKey},
		{"HTTP chosen", e.addThroughHTTP, chooseKey}, {"HTTP tagged", e.addThroughHTTP, chooseTaggedKey},
	} {
		for _, e.increment = range increments {
			_, idle := e.runCallers(1, *throughputWindow/4, variant.add, variant.buildKey)
			meter.EndInterval()
			rate, loaded := e.runCallers(maxCallerCount, *throughputWindow, variant.add, variant.buildKey)
			fmt.Printf("%-13s %-4s %5.1f %7.0f %6.1f %6.1f  %s\n", variant.name, e.increment.name, idle[len(idle)/2], rate,
				loaded[len(loaded)/2], loaded[len(loaded)*99/100], formatCPUTime(meter, float64(len(loaded))))
		}
	}
	sum := 0
	for record, err := range e.ledger.Scan(b.Context(), client.Query{Collection: queryCollection}, "stock") {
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
	callerCount int, window time.Duration, add func(tag, idempotencyKey string) error, buildKey func(tag string) string,
) (rate float64, latenciesMs []float64) {
	var group errgroup.Group
	startedAt, byCaller := time.Now(), make([][]float64, callerCount)
	for index := range byCaller {
		group.Go(func() (err error) {
			for err == nil && time.Since(startedAt) < window {
				tag, sentAt := fmt.Sprint(index, "-", len(byCaller[index])%64), time.Now()
				err = add(tag, buildKey(tag))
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

func (e *keyExperiment) addThroughSDK(tag, idempotencyKey string) error {
	_, err := e.ledger.Submit(e.b.Context(), client.Transaction{
		Collection: queryCollection, IdempotencyKey: idempotencyKey, Operations: []client.Operation{e.increment.buildOperation(tag)},
	})
	return err
}

func (e *keyExperiment) addThroughHTTP(tag, idempotencyKey string) error {
	url, body := e.process.URL+"/v1/collections/"+queryCollection+"/transactions", e.increment.buildJSON(tag)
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
