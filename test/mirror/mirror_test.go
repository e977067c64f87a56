package mirror

import (
	"context"
	"database/sql"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const collection = "a"

const eventSource = `
def announce_keys(args): return [write("unused")]
def announce(ctx, args):
    ctx.emit("number", args)
    ctx.emit("text\x00", "'; DROP TABLE cordon_events; --\x00")
`

func TestMain(m *testing.M) { harness.Main(m) }

type source struct {
	*harness.Deployment
	ledger *client.Client
}

func startSource(t testing.TB, recordCount uint64) *source {
	w := harness.NewWorkload(harness.Topology{Companies: []string{collection}, ShardCount: 2})
	w.Collections[0].RecordCount = recordCount
	s := &source{Deployment: harness.Start(t, w)}
	s.ledger = harness.OpenClient(t, s.GetClientProfilePath(collection, 0))
	return s
}

func (s *source) startMirror(t testing.TB, location string, flags ...string) *harness.Command {
	return harness.StartCommand(t, nil, append([]string{"mirror", collection, location, "--profile", s.GetClientProfilePath(collection, 0), "--timeout", harness.Timeout.String()}, flags...)...)
}

func TestMirror(t *testing.T) {
	s := startSource(t, 40_000)
	require.Value(s.ledger.ApproveContract(t.Context(), collection, client.Contract{Name: "events", Source: []byte(eventSource)}))
	unusedPath := filepath.Join(t.TempDir(), "unused.db")
	invalid := s.startMirror(t, unusedPath, "--via", "unknown").WaitForExit()
	if _, err := os.Stat(unusedPath); invalid == nil || err == nil {
		t.Errorf("a mirror with an invalid query succeeded or created its database")
	}
	purgerPath := s.issuePurger(t)
	s.KillNodes(s.FindNode("a-s0-executor0"), s.FindNode("a-s1-orderer1"))
	for _, driver := range []string{"sqlite", "pgx"} {
		t.Run(driver, func(t *testing.T) { s.testMirrorResumesExactly(t, driver) })
		t.Run(driver+" purge", func(t *testing.T) { s.testMirrorAppliesPurges(t, driver, purgerPath) })
	}
	t.Run("renewal", func(t *testing.T) { s.testMirrorLoadsRenewedProfile(t, purgerPath) })
}

func (s *source) testMirrorLoadsRenewedProfile(t *testing.T, renewedPath string) {
	location, database := startDatabase(t, "sqlite")
	profilePath := filepath.Join(t.TempDir(), "mirror.json")
	harness.ReplaceFile(t, profilePath, s.GetClientProfilePath(collection, 0))
	mirror := harness.StartCommand(t, nil, "mirror", collection, location, "--prefix", "renewal/", "--profile", profilePath, "--timeout", harness.Timeout.String())
	mirror.WaitForStandardError("following")
	harness.ReplaceFile(t, profilePath, renewedPath)
	mirror.WaitForStandardError("reloaded the profile")
	s.submitOperations(t, s.ledger, client.Put("renewal/1", []byte("1")))
	harness.WaitUntil(t, func() error { return database.QueryRow("SELECT key FROM cordon_records").Scan(new(string)) })
	mirror.SignalGroup(syscall.SIGTERM)
	mirror.WaitForSuccess()
}

func (s *source) testMirrorResumesExactly(t *testing.T, driver string) {
	location, database := startDatabase(t, driver)
	ctx, stopWriting := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriting()
	firstPosition := require.Value(s.ledger.GetPosition(ctx, collection))
	writer.Go(func() { s.writeUntilStopped(ctx, t) })

	// Each round kills the mirror soon after one more SQL transaction: during the snapshot at first, and then during the feed.
	var lastProgress string
	for round := range 8 {
		mirrors := []*harness.Command{s.startMirror(t, location, "--from", fmt.Sprint(firstPosition))}
		if round%3 == 2 {
			mirrors = append(mirrors, s.startMirror(t, location))
		}
		harness.WaitUntil(t, func() error {
			var progress string
			err := database.QueryRow("SELECT position || COALESCE(snapshot_cursor, 'none') FROM cordon_progress").Scan(&progress)
			if err != nil || progress == lastProgress {
				return fmt.Errorf("the progress is %q, with the error %w: %s", progress, err, mirrors[0].GetStandardError())
			}
			lastProgress = progress
			return nil
		})
		time.Sleep(rand.N(50 * time.Millisecond))
		for _, mirror := range mirrors {
			if !mirror.HasExited() {
				_ = syscall.Kill(mirror.GetPID(), syscall.SIGKILL) // One of two mirrors may exit at any time.
			}
			if err := mirror.WaitForExit(); !strings.Contains(fmt.Sprint(err), "killed") && !strings.Contains(mirror.GetStandardError(), "another mirror") {
				t.Fatalf("a mirror ended with %v: %s", err, mirror.GetStandardError())
			}
		}
	}
	stopWriting()
	writer.Wait()
	lastPosition := require.Value(s.ledger.GetPosition(t.Context(), collection))
	s.startMirror(t, location, "--until", fmt.Sprint(lastPosition)).WaitForSuccess()
	s.checkTables(t, database, firstPosition, lastPosition)

	if other := s.startMirror(t, location, "--prefix", "k"); other.WaitForExit() == nil || !strings.Contains(other.GetStandardError(), "use another database") {
		t.Errorf("a mirror of another prefix printed %q", other.GetStandardError())
	}
}

func (s *source) writeUntilStopped(ctx context.Context, t *testing.T) {
	names := []string{"k", "K", "Zürich", "a\x00b", `\x610062`, "'", strings.Repeat("\xff", 1024)}
	for count := 0; ctx.Err() == nil || count < 2*len(names); count++ {
		receipt, err := s.ledger.Submit(t.Context(), client.Transaction{Collection: collection, Operations: []client.Operation{
			client.Put(names[count%len(names)], []byte(append(names, "")[rand.N(len(names)+1)])), client.Delete(names[(count+3)%len(names)]),
			client.Add("count", 1), client.Call("events", "announce", count),
		}})
		if err != nil || receipt.Status != client.StatusApplied {
			t.Errorf("got %+v and the error %v", receipt, err)
			return
		}
	}
}

// checkTables compares every row with the ledger's snapshot at firstPosition and its changes through lastPosition.
func (s *source) checkTables(t *testing.T, database *sql.DB, firstPosition, lastPosition uint64) {
	expected := map[string][]string{}
	addVersion := func(table string, record client.Record, err error) {
		require.NoError(t, err)
		expected[table] = append(expected[table], fmt.Sprintf("%q %d %t %q", record.Key, record.Position, record.Exists, record.Data))
	}
	for table, position := range map[string]uint64{"records": lastPosition, "history": firstPosition} {
		for record, err := range s.ledger.Scan(t.Context(), client.Query{Collection: collection, At: &position}, "") {
			addVersion(table, record, err)
		}
	}
	for change, err := range s.ledger.Watch(t.Context(), client.Query{Collection: collection, At: &lastPosition}, "", firstPosition) {
		require.NoError(t, err)
		addRow := func(table, name string, data []byte) {
			addVersion(table, client.Record{Key: name, Value: client.Value{Exists: true, Position: change.ID.Position, Data: data}}, nil)
		}
		addRow("transactions", change.Author.Company, []byte(change.Author.Client))
		for _, record := range change.Writes {
			addVersion("history", record, nil)
		}
		for _, event := range change.Events {
			addRow("events", event.Name, event.Data)
		}
	}
	for table, columns := range map[string]string{
		"records": "key, value, binary_value", "history": "key, value, binary_value", "transactions": "company, client, NULL", "events": "name, data, NULL",
	} {
		actual := readRows(t, database, "SELECT position, "+columns+" FROM cordon_"+table)
		if slices.Sort(expected[table]); len(actual) == 0 || !slices.Equal(actual, expected[table]) {
			t.Errorf("cordon_%s has %d rows, which differ from the expected %d", table, len(actual), len(expected[table]))
		}
	}
}

func readRows(t *testing.T, database *sql.DB, query string) (lines []string) {
	rows := require.Value(database.Query(query))
	for rows.Next() {
		var position uint64
		var name string
		var text sql.NullString
		var binary []byte
		require.NoError(t, rows.Scan(&position, &name, &text, &binary))
		if digits, isBinary := strings.CutPrefix(name, `\x`); isBinary {
			name = string(require.Value(hex.DecodeString(digits)))
		}
		lines = append(lines, fmt.Sprintf("%q %d %t %q", name, position, text.Valid || binary != nil, text.String+string(binary)))
	}
	require.NoError(t, rows.Err())
	slices.Sort(lines)
	return lines
}
