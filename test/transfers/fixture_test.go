package transfers

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// Only the distributor signs the channel resale, from upstream to downstream. Both members of upstream sign pool, which leads to everyone.
const (
	upstream   = "maker+distributor"
	downstream = "distributor+hospital"
	everyone   = "maker+distributor+hospital"
)

func TestMain(m *testing.M) { harness.Main(m) }

type consortium struct {
	*harness.Deployment
	clients map[string]*client.Client
	// sources holds the contract lots of each collection.
	sources map[string]string
}

func startConsortium(t testing.TB, shardCount int) *consortium {
	c := &consortium{clients: map[string]*client.Client{}, Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: listMembers(everyone), ShardCount: shardCount,
		SharedCollections: [][]string{listMembers(upstream), listMembers(downstream), listMembers(everyone)},
	}))}
	for _, company := range listMembers(everyone) {
		c.clients[company] = harness.OpenClient(t, c.GetClientProfilePath(company, 0))
	}
	source := string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "examples/contracts/lots.star"))))
	resale := strings.SplitAfter(harness.RunCommand(t, c.addProfile("distributor", "channel", "create", "resale", upstream, "lots", downstream, "lots")...), "\n")
	pool := require.Value(c.clients["maker"].CreateChannel("pool", client.ChannelEnd{Collection: upstream, Contract: "lots"}, client.ChannelEnd{Collection: everyone, Contract: "lots"},
		[]byte(harness.RunCommand(t, c.addProfile("distributor", "receipt", "keys")...))))
	c.sources = map[string]string{upstream: source + resale[0] + pool[0], downstream: source + resale[1], everyone: source + pool[1]}
	for collection, source := range c.sources {
		c.installContract(t, collection, source)
	}
	return c
}

func listMembers(collection string) []string { return strings.Split(collection, "+") }

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

func (c *consortium) addProfile(company string, arguments ...string) []string {
	return append(arguments, "--profile", c.GetClientProfilePath(company, 0))
}

func (c *consortium) installContract(t testing.TB, collection, source string) {
	t.Helper()
	for _, company := range listMembers(collection) {
		_, err := c.clients[company].ApproveContract(newContext(t), collection, client.Contract{Name: "lots", Source: []byte(source)})
		require.NoError(t, err)
	}
}

func (c *consortium) produceLots(t testing.TB, collection string, doses any, lots ...string) {
	t.Helper()
	transaction := client.Transaction{Collection: collection}
	for _, lot := range lots {
		transaction.Operations = append(transaction.Operations, client.Call("lots", "produce", map[string]any{"lot": lot, "doses": doses}))
	}
	requireApplied(t)(c.clients["maker"].Submit(newContext(t), transaction))
}

func buildShipment(collection, channel string, lots ...string) client.Transaction {
	transaction := client.Transaction{Collection: collection}
	for _, lot := range lots {
		transaction.Operations = append(transaction.Operations, client.Call("lots", "ship", map[string]string{"lot": lot, "channel": channel}))
	}
	return transaction
}

func requireApplied(t testing.TB) func(*client.Receipt, error) *client.Receipt {
	return func(receipt *client.Receipt, err error) *client.Receipt {
		t.Helper()
		if err != nil || receipt.Status != client.StatusApplied {
			t.Fatalf("got %+v and the error %v, expected an applied transaction", receipt, err)
		}
		return receipt
	}
}

// describeLot returns the lot's status in upstream, downstream and everyone.
func (c *consortium) describeLot(t testing.TB, lot string) string {
	t.Helper()
	var statuses []string
	for _, collection := range []string{upstream, downstream, everyone} {
		snapshot, err := c.clients["distributor"].GetAt(newContext(t), client.Query{Collection: collection}, "held/"+lot)
		require.NoError(t, err)
		statuses = append(statuses, decodeStatus(snapshot.Values[0]))
	}
	return strings.Join(statuses, " ")
}

func decodeStatus(value client.Value) string {
	record := struct{ Status string }{"absent"}
	_ = json.Unmarshal(value.Data, &record) // An absent record keeps the default.
	return record.Status
}

func requireEqual[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func requireContains(t testing.TB, actual string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(actual, part) {
			t.Fatalf("got %q, expected it to contain %q", actual, part)
		}
	}
}
