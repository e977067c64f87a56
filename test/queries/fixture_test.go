package queries

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench"
	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const shared = "maker+supplier"

// The indexes of the maker's restricted profiles.
const (
	privateOnlyProfile = 2 + iota
	dependencyReaderProfile
)

func TestMain(m *testing.M) { harness.Main(m) }

// consortium has two companies of two shards. Its shared collection starts with the record "seed".
type consortium struct {
	*harness.Deployment
	maker, supplier *client.Client

	mutex sync.Mutex
	// log holds the applied transactions of submitWrites, by position.
	log map[uint64]client.Change
}

func startConsortium(t *testing.T) *consortium {
	companies := []string{"maker", "supplier"}
	w := harness.NewWorkload(harness.Topology{Companies: companies, ShardCount: 2, SharedCollections: [][]string{companies}})
	spec, directory := bench.BuildSpec(w), filepath.Join(harness.ReserveMachine(t), "deployment")
	harness.UseFrequentCheckpoints(&spec)
	_, err := local.Prepare(t.Context(), directory, spec, local.Options{
		ClientsPerCompany: 2,
		Sources: map[string]genesis.Source{shared: {ReadPart: func(_ int, add func(key, value []byte) error) error {
			return add([]byte("seed"), []byte("0"))
		}}},
		RestrictedClients: map[string][]provision.ClientSpec{"maker": {
			{Name: "private-only", Scopes: []provision.Scope{{Collection: "maker"}}},
			{Name: "reader", ReadOnly: true, Scopes: []provision.Scope{{Collection: "maker", ReadableDependencies: []string{shared}}}},
		}},
	})
	require.NoError(t, err)
	c := &consortium{Deployment: harness.Open(t, w, directory), log: map[uint64]client.Change{}}
	c.StartNodes(c.Nodes...)
	c.maker, c.supplier = c.openClient(t, "maker", 0), c.openClient(t, "supplier", 0)
	return c
}

func (c *consortium) openClient(t *testing.T, company string, index int) *client.Client {
	return harness.OpenClient(t, c.GetClientProfilePath(company, index))
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// submitWrites applies writes, in which an empty value is a delete, as a company's first client.
func (c *consortium) submitWrites(ctx context.Context, ledger *client.Client, writes map[string]string) (position uint64, err error) {
	transaction := client.Transaction{Collection: shared}
	for key, value := range writes {
		if value == "" {
			transaction.Operations = append(transaction.Operations, client.Delete(key))
		} else {
			transaction.Operations = append(transaction.Operations, client.Put(key, []byte(value)))
		}
	}
	receipt, err := ledger.Submit(ctx, transaction)
	if err != nil || receipt.Status != client.StatusApplied {
		return 0, fmt.Errorf("submit writes: receipt %+v, error %w", receipt, err)
	}
	change := client.Change{ID: receipt.ID, Author: client.Author{Company: ledger.GetCompany(), Client: ledger.GetCompany() + "/0"}}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		value := client.Value{Exists: writes[key] != "", Data: []byte(writes[key]), Position: receipt.ID.Position}
		change.Writes = append(change.Writes, client.Record{Key: key, Value: value})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.log[receipt.ID.Position] = change
	return receipt.ID.Position, nil
}

// listChanges returns the expected feed. No write may be pending.
func (c *consortium) listChanges(prefix string, after, through uint64) (changes []client.Change) {
	for _, position := range slices.Sorted(maps.Keys(c.log)) {
		change := c.log[position]
		change.Writes = slices.DeleteFunc(slices.Clone(change.Writes), func(write client.Record) bool { return !strings.HasPrefix(write.Key, prefix) })
		if after < position && position <= through && len(change.Writes) > 0 {
			changes = append(changes, change)
		}
	}
	return changes
}

func (c *consortium) listRecords(prefix string, position uint64) (records []client.Record) {
	state := map[string]client.Record{}
	for _, change := range c.listChanges(prefix, 0, position) {
		for _, write := range change.Writes {
			state[write.Key] = write
		}
	}
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if state[key].Exists {
			records = append(records, state[key])
		}
	}
	return records
}

func (c *consortium) listVersions(key string, position uint64) (versions []client.Version) {
	for _, change := range slices.Backward(c.listChanges(key, 0, position)) {
		if write := change.Writes[0]; write.Key == key {
			versions = append(versions, client.Version{Value: write.Value, ID: change.ID, Author: change.Author})
		}
	}
	return versions
}

// formatItem leaves out the time, which the model does not know.
func formatItem(item any) string {
	switch item := item.(type) {
	case client.Value:
		return fmt.Sprintf("%t %.24q*%d @%d", item.Exists, item.Data, len(item.Data), item.Position)
	case client.Record:
		return item.Key + "=" + formatItem(item.Value)
	case client.Version:
		return fmt.Sprint(item.ID, item.Author, formatItem(item.Value))
	case client.Change:
		return fmt.Sprint(item.ID, item.Author, formatItems(item.Writes), item.Events)
	default:
		return fmt.Sprint(item)
	}
}

func formatItems[T any](items []T) (lines []string) {
	for _, item := range items {
		lines = append(lines, formatItem(item))
	}
	return lines
}

func requireItems[T any](t *testing.T, description string, actual, expected []T) {
	t.Helper()
	actualLines, expectedLines := append(formatItems(actual), "the end"), append(formatItems(expected), "the end")
	for index, line := range actualLines {
		if line != expectedLines[index] {
			t.Fatalf("%s: item %d of %d is %.300s, expected %.300s", description, index, len(actual), line, expectedLines[index])
		}
	}
}

func collectItems[T any](sequence iter.Seq2[T, error]) (items []T, err error) {
	for item, err := range sequence {
		if err != nil {
			return items, err
		}
		items = append(items, item)
	}
	return items, nil
}

// collectPages follows the cursors, and returns the position of the last page.
func collectPages[T any](query client.Query, getPage func(client.Query) (*client.Page[T], error)) (items []T, position uint64, err error) {
	for {
		page, err := getPage(query)
		if err != nil {
			return nil, 0, err
		}
		if query.Limit > 0 && len(page.Items) > query.Limit {
			return nil, 0, fmt.Errorf("page has %d items, expected at most %d", len(page.Items), query.Limit)
		}
		if items, query.Cursor = append(items, page.Items...), page.Cursor; page.Cursor == "" {
			return items, page.Position, nil
		}
	}
}
