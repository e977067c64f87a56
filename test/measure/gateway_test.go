package measure

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

const (
	linesContentType = "application/x-ndjson"
	maxCallerCount   = 1024
)

var throughputWindow = flag.Duration("throughput-window", time.Second, "`duration` of each measurement of a rate in Gateway")

// gatewayExperiment adds a gateway process with the SDK client's profile.
type gatewayExperiment struct {
	queryExperiment
	process    *gateway.Process
	httpClient *http.Client
}

// BenchmarkGateway times each feature through the SDK and through HTTP, alternately, and
// compares their throughput. The HTTP caller counts the items of an answer without decoding them.
func BenchmarkGateway(b *testing.B) {
	w := harness.NewWorkload(harness.Topology{Companies: []string{queryCollection}, ShardCount: 4})
	w.Collections[0].RecordCount = uint64(*queryKeyCount)
	e := &gatewayExperiment{queryExperiment: queryExperiment{Deployment: harness.Start(b, w), b: b, query: client.Query{Collection: queryCollection}}}
	profilePath := e.GetClientProfilePath(queryCollection, 0)
	e.ledger = require.Value(client.Open(profilePath))
	defer e.ledger.Close()
	e.process = gateway.StartProcess(b, profilePath, filepath.Join(b.TempDir(), "token"), "--timeout", harness.Timeout.String())
	e.httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxCallerCount}}
	fmt.Printf("%-20s %8s %24s %24s %24s\n", "milliseconds", "items", "SDK", "HTTP", "HTTP, several pages")
	e.timeQueries()
	e.timeTransactions()
	for _, callerCount := range []int{64, maxCallerCount} {
		e.compareThroughput(callerCount)
	}
	b.ReportMetric(0, "ns/op")
}

func (e *gatewayExperiment) timeQueries() {
	ctx, ledger, query := e.b.Context(), e.ledger, e.query
	for index := range smallItemCount {
		require.Value(e.submit(ctx, fmt.Sprint("small-", index), client.Add("counter/small", 1), client.Put(fmt.Sprint("small/", index), []byte("value"))))
	}
	smallEnd := require.Value(ledger.GetPosition(ctx, queryCollection))
	e.writeVersions("counter/large")
	largeEnd := require.Value(ledger.GetPosition(ctx, queryCollection))
	smallFeed, largeFeed, past := query, query, query
	smallFeed.At, largeFeed.At, past.At = &smallEnd, &largeEnd, new((smallEnd+largeEnd)/2)

	const record, change = `"exists":true`, `"writes":`
	compareTimes(e.b, "get at a position", 1, func() int { return len(require.Value(ledger.GetAt(ctx, past, "counter/large")).Values) },
		e.countInPages(fmt.Sprint("values?key=counter/large&at=", *past.At), record))
	compareTimes(e.b, "outcome", 1, func() int { return len(require.Value(ledger.GetOutcome(ctx, queryCollection, "small-0")).Executions) },
		e.countInPages("outcome?idempotency_key=small-0", `"applied"`))
	compareTimes(e.b, "scan", smallItemCount, func() int { return countItems(ledger.Scan(ctx, query, "small/")) }, e.countInPages("records?prefix=small/", record))
	compareTimes(e.b, "history", smallItemCount, func() int { return countItems(ledger.GetHistory(ctx, query, "counter/small")) },
		e.countInPages("history?key=counter/small", record))
	compareTimes(e.b, "feed", smallItemCount, func() int { return countItems(ledger.Watch(ctx, smallFeed, "", 0)) },
		e.countInPages(fmt.Sprint("feed?after=0&until=", smallEnd), change))
	const scan, history = "records?prefix=balance/", "history?key=counter/large"
	compareTimes(e.b, "scan", *queryKeyCount, func() int { return countItems(ledger.Scan(ctx, query, "balance/")) },
		e.countInResponse(http.MethodGet, scan, "", record, linesContentType), e.countInPages(scan+"&limit=100000", record))
	reversed := query
	reversed.IsReversed = true
	compareTimes(e.b, "reverse scan", smallItemCount, func() int { return countItems(ledger.Scan(ctx, reversed, "small/")) }, e.countInPages("records?prefix=small/&reverse=true", record))
	compareTimes(e.b, "reverse scan", *queryKeyCount, func() int { return countItems(ledger.Scan(ctx, reversed, "balance/")) },
		e.countInResponse(http.MethodGet, scan+"&reverse=true", "", record, linesContentType), e.countInPages(scan+"&reverse=true&limit=100000", record))
	compareTimes(e.b, "history", *queryVersionCount, func() int { return countItems(ledger.GetHistory(ctx, query, "counter/large")) },
		e.countInResponse(http.MethodGet, history, "", record, linesContentType), e.countInPages(history+"&limit=100000", record))
	compareTimes(e.b, "feed", *queryVersionCount, func() int { return countItems(ledger.Watch(ctx, largeFeed, "", smallEnd)) },
		e.countInPages(fmt.Sprint("feed?after=", smallEnd, "&until=", largeEnd), change))
}

func (e *gatewayExperiment) timeTransactions() {
	ctx := e.b.Context()
	source := require.Value(os.ReadFile(harness.GetRepositoryPath(e.b, stockContractPath)))
	compareTimes(e.b, "contract approve", 1, func() int {
		return int(require.Value(e.ledger.ApproveContract(ctx, queryCollection, client.Contract{Name: "stock", Source: source})).Contract.Version)
	}, e.countInResponse(http.MethodPut, "contracts/stock/approval", string(source), `"version":1`))
	compareTimes(e.b, "contract show", 1, func() int { return int(require.Value(e.ledger.GetContract(ctx, queryCollection, "stock")).Version) },
		e.countInPages("contracts/stock", `"version":1`))
	compareTransaction := func(name string, operation client.Operation, method, target, body string) {
		compareTimes(e.b, name, 1, func() int {
			return strings.Count(string(require.Value(e.submit(ctx, "", operation)).Status), "applied")
		}, e.countInResponse(method, target, body, `"applied"`))
	}
	compareTransaction("contract call", client.Call("stock", "receive", json.RawMessage(stockArguments)), http.MethodPost, "transactions",
		`[{"op":"call","key":"stock","function":"receive","arguments":`+stockArguments+`}]`)
	compareTransaction("add", client.Add("count", 1), http.MethodPost, "transactions", `[{"op":"add","key":"count","amount":1}]`)
	largeValue := strings.Repeat("v", 256<<10)
	compareTransaction("put 256 KiB", client.Put("document", []byte(largeValue)), http.MethodPut, "record?key=document", largeValue)
	compareTimes(e.b, "get 256 KiB", 1, func() int { return len(require.Value(e.submit(ctx, "", client.Get("document"))).Values) },
		e.countInResponse(http.MethodGet, "record?key=document", "", largeValue))
}

// sendRequest requires the status 200, and replaces the content of response with the body.
func (e *gatewayExperiment) sendRequest(response *bytes.Buffer, method, target, body string, accepted ...string) error {
	request := require.Value(http.NewRequestWithContext(e.b.Context(), method, e.process.URL+"/v1/collections/"+queryCollection+"/"+target, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+e.process.Token)
	request.Header.Set("Idempotency-Key", client.NewIdempotencyKey())
	request.Header["Accept"] = accepted
	received, err := e.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer received.Body.Close()
	response.Reset()
	if _, err := io.Copy(response, received.Body); err != nil || received.StatusCode == http.StatusOK {
		return err
	}
	return fmt.Errorf("%s %s: %s", method, target, response)
}

func (e *gatewayExperiment) countInResponse(method, target, body, marker string, accepted ...string) func() int {
	var response bytes.Buffer
	return func() int {
		require.NoError(e.b, e.sendRequest(&response, method, target, body, accepted...))
		return bytes.Count(response.Bytes(), []byte(marker))
	}
}

var pageCursor = regexp.MustCompile(`^\{"position":\d+,"cursor":"([^"]+)"`)

// countInPages returns a function that counts marker in every page of an answer.
func (e *gatewayExperiment) countInPages(target, marker string) func() int {
	var response bytes.Buffer
	return func() (count int) {
		for next := target; ; {
			require.NoError(e.b, e.sendRequest(&response, http.MethodGet, next, ""))
			count += bytes.Count(response.Bytes(), []byte(marker))
			match := pageCursor.FindSubmatch(response.Bytes())
			if match == nil {
				return count
			}
			next = target + "&cursor=" + string(match[1])
		}
	}
}

// compareThroughput has each caller add to its own record, one transaction after another, and checks the sum of the records.
func (e *gatewayExperiment) compareThroughput(callerCount int) {
	prefix := fmt.Sprint("caller/", callerCount, "/")
	submitters := []func(key string, response *bytes.Buffer) error{
		func(key string, _ *bytes.Buffer) error {
			_, err := e.submit(e.b.Context(), "", client.Add(key, 1))
			return err
		},
		func(key string, response *bytes.Buffer) error {
			return e.sendRequest(response, http.MethodPost, "transactions", `[{"op":"add","key":"`+key+`","amount":1}]`)
		},
	}
	var rates [2][]int
	var lastCPUTimes [2]string
	meter := newMeter(e.Deployment, map[int]string{e.process.GetPID(): "gateway"})
	var completedCount atomic.Int64
	for range roundCount {
		for index, submit := range submitters {
			var group errgroup.Group
			meter.EndInterval()
			startedAt, countBefore := time.Now(), completedCount.Load()
			for callerIndex := range callerCount {
				group.Go(func() (err error) {
					key, response := fmt.Sprint(prefix, callerIndex), new(bytes.Buffer)
					for ; err == nil && time.Since(startedAt) < *throughputWindow; completedCount.Add(1) {
						err = submit(key, response)
					}
					return err
				})
			}
			require.NoError(e.b, group.Wait())
			count := float64(completedCount.Load() - countBefore)
			rates[index] = append(rates[index], int(count/time.Since(startedAt).Seconds()))
			lastCPUTimes[index] = formatCPUTime(meter, count)
		}
	}
	var sum int64
	for record, err := range e.ledger.Scan(e.b.Context(), e.query, prefix) {
		require.NoError(e.b, err)
		sum += require.Value(strconv.ParseInt(string(record.Data), 10, 64))
	}
	if sum != completedCount.Load() {
		e.b.Errorf("the records add up to %d, expected %d", sum, completedCount.Load())
	}
	fmt.Printf("%-29s %24s %24s\n", fmt.Sprint("transactions/s, ", callerCount, " callers"), fmt.Sprint(rates[0]), fmt.Sprint(rates[1]))
	fmt.Printf("  SDK  %s\n  HTTP %s\n", lastCPUTimes[0], lastCPUTimes[1])
}
