package mirror

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func (s *source) submitOperations(t *testing.T, submitter *client.Client, operations ...client.Operation) (position string) {
	receipt := require.Value(submitter.Submit(t.Context(), client.Transaction{Collection: collection, Operations: operations}))
	if receipt.Status != client.StatusApplied {
		t.Fatalf("the transaction has the reason %q", receipt.Reason)
	}
	return fmt.Sprint(receipt.ID.Position)
}

func TestMirrorErasesEveryCopy(t *testing.T) {
	s := startSource(t, 0)
	require.Value(s.ledger.ApproveContract(t.Context(), collection, client.Contract{Name: "events", Source: []byte(eventSource)}))
	purger := harness.OpenClient(t, s.issuePurger(t))
	for _, driver := range []string{"sqlite", "pgx"} {
		for name, test := range map[string]struct{ purgedPrefix, statement string }{
			"deleted history":  {"in/", "DELETE FROM cordon_history"},
			"other prefix":     {"out/", "SELECT 1"},
			"events of v0.3.0": {"in/", "DELETE FROM cordon_event_keys"},
			"tables of v0.3.0": {"in/", "DROP TABLE IF EXISTS cordon_event_keys"},
		} {
			t.Run(driver+" "+name, func(t *testing.T) {
				location, database := startDatabase(t, driver)
				start, purgedKey := s.submitOperations(t, s.ledger, client.Get("start")), test.purgedPrefix+t.Name()
				runMirror := func(position string) (events string) {
					s.startMirror(t, location, "--prefix", "in/", "--from", start, "--until", position).WaitForSuccess()
					return strings.Join(readRows(t, database, "SELECT position, name, CAST(data AS TEXT), NULL FROM cordon_events"), "\n")
				}
				s.submitOperations(t, s.ledger, client.Put("out/lot", nil), client.Call("events", "announce", "unselected"))
				s.submitOperations(t, s.ledger, client.Put("in/lot", nil), client.Call("events", "announce", "kept"))
				if events := runMirror(s.submitOperations(t, s.ledger, client.Put("in/lot", nil), client.Put(purgedKey, nil), client.Call("events", "announce", "secret"))); !strings.Contains(events, "secret") {
					t.Fatalf("before the purge, the events are\n%s", events)
				}
				require.Value(database.Exec(test.statement))
				events := runMirror(s.submitOperations(t, purger, client.Purge(purgedKey)))
				if strings.Contains(events, "secret") || strings.Contains(events, "unselected") || !strings.Contains(events, "kept") {
					t.Errorf("after the purge, the events are\n%s", events)
				}
				if rows := readRows(t, database, "SELECT position, key, value, binary_value FROM cordon_history WHERE key LIKE 'out/%'"); len(rows) > 0 {
					t.Errorf("the history has keys outside the prefix: %q", rows)
				}
			})
		}
	}
	t.Run("rebalanced pages", func(t *testing.T) { s.testSQLiteFileLosesPurgedValues(t, purger) })
}

func (s *source) testSQLiteFileLosesPurgedValues(t *testing.T, purger *client.Client) {
	location, random := filepath.Join(t.TempDir(), "mirror.db"), rand.New(rand.NewPCG(1, 1))
	start := s.submitOperations(t, s.ledger, client.Get("start"))
	applyAndMirror := func(submitter *client.Client, indexes []int, build func(key string, index int) client.Operation) {
		for chunk := range slices.Chunk(indexes, 2000) {
			var operations []client.Operation
			for _, index := range chunk {
				operations = append(operations, build(fmt.Sprint("patient/", index), index))
			}
			s.startMirror(t, location, "--from", start, "--until", s.submitOperations(t, submitter, operations...)).WaitForSuccess()
		}
	}
	const recordCount, purgedCount = 12_000, 4000
	for range 2 {
		applyAndMirror(s.ledger, random.Perm(recordCount), func(key string, index int) client.Operation {
			return client.Put(key, fmt.Appendf(nil, "purged=%t %s", index%3 == 0, strings.Repeat("x", 20+random.IntN(280))))
		})
	}
	purgedIndexes := slices.DeleteFunc(random.Perm(recordCount), func(index int) bool { return index%3 != 0 })
	applyAndMirror(purger, purgedIndexes, func(key string, _ int) client.Operation { return client.Purge(key) })
	var content []byte
	for _, path := range require.Value(filepath.Glob(location + "*")) {
		content = append(content, require.Value(os.ReadFile(path))...)
	}
	countValues := func(pattern string) int { return len(regexp.MustCompile(pattern).FindAll(content, -1)) }
	if purged, kept := countValues("purged=true"), countValues("purged=false"); purged > 0 || kept < recordCount-purgedCount {
		t.Errorf("the files have %d purged values and %d others", purged, kept)
	}
}
