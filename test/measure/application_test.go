package measure

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

// applicationFixture is one company with pallets.star and warehouse.star. The second one reads recalls from the collection all.
type applicationFixture struct {
	*harness.Deployment
	client      *client.Client
	gateway     *gateway.Process
	profilePath string
	lastID      atomic.Int64
}

type callArguments = map[string]any

func startApplicationFixture(b *testing.B) *applicationFixture {
	workload := harness.NewWorkload(harness.Topology{Companies: []string{"a", "b"}, ShardCount: 2, SharedCollections: [][]string{{"a", "b"}}})
	workload.Collections[2].Name, workload.Phases[0].Mix = "all", workload.Phases[0].Mix[:1]
	f := &applicationFixture{Deployment: harness.Start(b, workload)}
	f.profilePath = f.GetClientProfilePath("a", 0)
	f.client, f.gateway = harness.OpenClient(b, f.profilePath), gateway.StartProcess(b, f.profilePath, filepath.Join(b.TempDir(), "token"))
	for _, name := range []string{"pallets", "warehouse"} {
		harness.RunCommand(b, "contract", "approve", "a", harness.GetRepositoryPath(b, "examples/contracts/"+name+".star"), "--profile", f.profilePath)
	}
	return f
}

func (f *applicationFixture) submitCalls(b *testing.B, submitter *client.Client, calls ...client.Operation) *client.Receipt {
	receipt := require.Value(submitter.Submit(b.Context(), client.Transaction{Collection: "a", Operations: calls}))
	if receipt.Status != client.StatusApplied {
		b.Error(receipt.Message)
	}
	return receipt
}

func (f *applicationFixture) postToGateway(b *testing.B, path, body, expected string) {
	request := require.Value(http.NewRequestWithContext(b.Context(), http.MethodPost, f.gateway.URL+"/v1/collections/a/"+path, strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + f.gateway.Token}, "Idempotency-Key": {client.NewIdempotencyKey()}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	if text := string(require.Value(io.ReadAll(response.Body))); !strings.Contains(text, expected) {
		b.Fatalf("%s returned %.300s, expected %s", path, text, expected)
	}
}

func (f *applicationFixture) receiveLots(b *testing.B, lotCount int) {
	var receipts []client.Operation
	for index := range lotCount {
		receipts = append(receipts, client.Call("warehouse", "receive", callArguments{"product": "flu", "lot": fmt.Sprint(index), "expiry": fmt.Sprint(3000 + index*7919%5000), "doses": 10}))
	}
	for calls := range slices.Chunk(receipts, 100) {
		f.submitCalls(b, f.client, calls...)
	}
}

// timeInterfaces times a call and its dry run through each interface. Each iteration gets a new order.
func (f *applicationFixture) timeInterfaces(b *testing.B, name, contract, function string, arguments callArguments) {
	runCommand := func(b *testing.B, encoded []byte, flags ...string) {
		harness.RunCommand(b, append([]string{"contract", "call", "a", contract, function, string(encoded), "--profile", f.profilePath}, flags...)...)
	}
	runs := []struct {
		name string
		run  func(b *testing.B, encoded json.RawMessage)
	}{
		{"call/SDK", func(b *testing.B, encoded json.RawMessage) {
			f.submitCalls(b, f.client, client.Call(contract, function, encoded))
		}},
		{"call/CLI", func(b *testing.B, encoded json.RawMessage) { runCommand(b, encoded) }},
		{"call/gateway", func(b *testing.B, encoded json.RawMessage) {
			f.postToGateway(b, "transactions", fmt.Sprintf(`[{"op":"call","key":%q,"function":%q,"arguments":%s}]`, contract, function, encoded), `"applied"`)
		}},
		{"dry run/SDK", func(b *testing.B, encoded json.RawMessage) {
			if result := require.Value(f.client.Evaluate(b.Context(), client.EvaluationQuery{Collection: "a"}, client.Call(contract, function, encoded))); result.Reason != "" {
				b.Fatal(result.Message)
			}
		}},
		{"dry run/CLI", func(b *testing.B, encoded json.RawMessage) { runCommand(b, encoded, "--dry-run") }},
		{"dry run/gateway", func(b *testing.B, encoded json.RawMessage) {
			f.postToGateway(b, "contracts/"+contract+"/evaluations?function="+function, string(encoded), `"would_apply"`)
		}},
	}
	for _, each := range runs {
		b.Run(name+"/"+each.name, func(b *testing.B) {
			for b.Loop() {
				arguments["order"] = fmt.Sprint(f.lastID.Add(1))
				each.run(b, require.Value(json.Marshal(arguments)))
			}
		})
	}
}

// BenchmarkApplication times calls with discovered keys, and their dry runs. Run it with -benchtime 5x.
func BenchmarkApplication(b *testing.B) {
	f := startApplicationFixture(b)
	b.Run("one get", func(b *testing.B) {
		for b.Loop() {
			require.Value(f.client.GetAt(b.Context(), client.Query{Collection: "a"}, "key"))
		}
	})
	for _, unitCount := range []int{20, 2000} {
		units := make([]string, unitCount)
		for index := range units {
			units[index] = fmt.Sprint(unitCount, "-", index)
		}
		f.submitCalls(b, f.client, client.Call("pallets", "pack", callArguments{"pallet": units[0], "units": units}))
		f.timeInterfaces(b, fmt.Sprint("ship ", unitCount, " units"), "pallets", "ship", callArguments{"pallet": units[0], "to": "a"})
	}

	f.receiveLots(b, 10_000)
	for _, count := range []int{1, 100} {
		f.timeInterfaces(b, fmt.Sprint("allocate ", count, " lots"), "warehouse", "allocate", callArguments{"product": "flu", "doses": 10 * count})
	}
}
