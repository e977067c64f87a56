package measure

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// invoiceSource has a call with a counter, and one with a fixed key, which shows the rate without discovery.
const invoiceSource = `
def invoice_keys(args): return [write("invoice/last"), write_under("invoice/")]
def invoice(ctx, args):
    number = (ctx.get_json("invoice/last") or 0) + 1
    ctx.put_json("invoice/last", number)
    ctx.put("invoice/%d" % number, args["order"])
def count_keys(args): return [write("count"), write("counted/" + args["order"]), read("recall/", "all")]
def count(ctx, args): ctx.put_json("count", (ctx.get_json("count") or 0) + 1)
`

type plannedCall struct {
	contract, function string
	arguments          json.RawMessage
}

// planCall returns the call with id in the named workload.
func planCall(workload string, id int64) plannedCall {
	call, arguments := plannedCall{contract: "warehouse", function: workload}, callArguments{"order": fmt.Sprint(id), "product": "flu", "doses": 1 + id*13%30}
	switch {
	case workload == "count" || workload == "invoice":
		call.contract = "invoices"
	case workload == "receive" || workload == "mixed" && id%2 == 0:
		// The expiry is anywhere in the range of the initial lots, so some new lots precede all remaining ones.
		call.function, arguments["lot"], arguments["expiry"] = "receive", fmt.Sprint("new", id), fmt.Sprint(3000+id*7919%5000)
	default:
		call.function = "allocate"
	}
	call.arguments = require.Value(json.Marshal(arguments))
	return call
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkContention has 16 callers on one sorted set or one counter. Each makes one call for each iteration. Run it with -benchtime 10x.
func BenchmarkContention(b *testing.B) {
	const callerCount = 16
	f := startApplicationFixture(b)
	require.Value(f.client.ApproveContract(b.Context(), "a", client.Contract{Name: "invoices", Source: []byte(invoiceSource)}))
	f.receiveLots(b, 10_000)
	var clients []*client.Client
	for range callerCount {
		clients = append(clients, harness.OpenClient(b, f.profilePath))
	}
	for _, name := range []string{"SDK", "gateway", "CLI"} {
		for _, workload := range []string{"count", "invoice", "mixed", "allocate", "receive"} {
			b.Run(name+"/"+workload, func(b *testing.B) {
				var group sync.WaitGroup
				var missCount atomic.Int64
				timeBefore, positionBefore := getProcessorTime(b), require.Value(f.client.GetPosition(b.Context(), "a"))
				b.ResetTimer()
				for _, each := range clients {
					group.Go(func() {
						for range b.N {
							switch call := planCall(workload, f.lastID.Add(1)); name {
							case "SDK":
								missCount.Add(int64(f.submitCalls(b, each, client.Call(call.contract, call.function, call.arguments)).MissCount))
							case "gateway":
								f.postToGateway(b, "transactions", fmt.Sprintf(`[{"op":"call","key":%q,"function":%q,"arguments":%s}]`, call.contract, call.function, call.arguments), `"applied"`)
							default:
								harness.RunCommand(b, "contract", "call", "a", call.contract, call.function, string(call.arguments), "--profile", f.profilePath, "--timeout", "1m")
							}
						}
					})
				}
				group.Wait()
				b.StopTimer()
				callCount := float64(b.N * callerCount)
				// Each query, claim and attempt takes a position.
				b.ReportMetric(float64(require.Value(f.client.GetPosition(b.Context(), "a"))-positionBefore-1)/callCount, "positions/call")
				if b.ReportMetric(callCount/b.Elapsed().Seconds(), "calls/s"); name == "SDK" {
					b.ReportMetric(1+float64(missCount.Load())/callCount, "attempts/call")
					b.ReportMetric((getProcessorTime(b)-timeBefore).Seconds()*1000/callCount, "client-cpu-ms/call")
				}
			})
		}
	}
}
