package promises

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	_ "modernc.org/sqlite" // The driver sqlite.

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	// mirrorIndex is the client index of the queries that read a mirror's tables.
	mirrorIndex = -2
	// mirrorResolution is that of the column time.
	mirrorResolution = time.Microsecond
)

// mirror is "cordon mirror" of a collection's whole history, into SQLite.
type mirror struct {
	*harness.Command
	flow
	databasePath string
}

func (in *injector) startMirror(collection, company string) {
	in.mirror = &mirror{flow: flow{company, collection}, databasePath: filepath.Join(in.t.TempDir(), "mirror.db")}
	in.startMirrorProcess()
}

func (in *injector) startMirrorProcess(flags ...string) {
	m := in.mirror
	profilePath := copyProfileFromImage(in.t, in.GetClientProfilePath(m.company, 0))
	m.Command = harness.StartCommand(in.t, nil, append([]string{"mirror", m.collection, m.databasePath, "--from=0", "--profile", profilePath}, flags...)...)
}

// restartMirror kills the mirror, which must have outlasted the faults, and records the records that it leaves.
func (in *injector) restartMirror(flags ...string) {
	m := in.mirror
	if m == nil {
		return
	}
	if m.HasExited() {
		in.t.Fatalf("the mirror has exited: %s", m.GetStandardError())
	}
	m.SignalGroup(syscall.SIGKILL)
	_ = m.WaitForExit() // The error names the signal.
	in.recordMirrorTables(queryScan)
	in.startMirrorProcess(flags...)
}

// finishMirror lets the mirror reach the collection's latest position, and records all of its tables.
func (in *injector) finishMirror() {
	ctx, cancel := context.WithTimeout(in.t.Context(), finalTimeout)
	defer cancel()
	in.mirror.SignalGroup(syscall.SIGKILL)
	_ = in.mirror.WaitForExit() // The error names the signal.
	position, err := in.load.listFirstWorkers(in.mirror.collection)[0].primary.GetPosition(ctx, in.mirror.collection)
	require.NoError(in.t, err)
	in.startMirrorProcess(fmt.Sprint("--until=", position))
	in.mirror.WaitForSuccess()
	for _, kind := range []string{queryScan, queryMirror} {
		if q := in.recordMirrorTables(kind); q == nil || *q.At != position {
			in.t.Errorf("the mirror has exited before position %d: %v", position, q)
		}
	}
}

// recordMirrorTables returns nil if the stopped mirror has stored no position.
func (in *injector) recordMirrorTables(kind string) *query {
	database := require.Value(sql.Open("sqlite", in.mirror.databasePath))
	defer func() { _ = database.Close() }()
	var position uint64
	err := database.QueryRowContext(in.t.Context(), "SELECT position FROM cordon_progress").Scan(&position)
	if errors.Is(err, sql.ErrNoRows) || err != nil && strings.Contains(err.Error(), "no such table") {
		return nil
	}
	require.NoError(in.t, err)
	q := &query{
		Credential: &credential{Name: "mirror", Company: in.mirror.company}, ClientIndex: mirrorIndex,
		Kind: kind, Collection: in.mirror.collection, At: &position, Positions: []uint64{position},
	}
	readRows := func(statement string, addRow func(), columns ...any) {
		rows, err := database.QueryContext(in.t.Context(), statement)
		require.NoError(in.t, err)
		defer func() { _ = rows.Close() }()
		for ; rows.Next(); addRow() {
			require.NoError(in.t, rows.Scan(columns...))
		}
		require.NoError(in.t, rows.Err())
	}
	var row client.Record
	const versionColumns = "SELECT position, key, COALESCE(value, binary_value), COALESCE(value, binary_value) IS NOT NULL FROM "
	if kind == queryScan {
		readRows(versionColumns+"cordon_records ORDER BY key", func() { q.Items = append(q.Items, convertRecord(row)) },
			&row.Position, &row.Key, &row.Data, &row.Exists)
		in.load.addQuery(q, nil)
		return q
	}

	changes := map[uint64]*item{}
	getChange := func() *item {
		if changes[row.Position] == nil {
			changes[row.Position] = &item{Position: row.Position}
		}
		return changes[row.Position]
	}
	var author client.Author
	var timestamp, data string
	var event client.Event
	readRows("SELECT position, time, company, client, roles FROM cordon_transactions", func() {
		getChange().Author, getChange().Time = author, require.Value(time.Parse(time.RFC3339, timestamp))
	}, &row.Position, &timestamp, &author.Company, &author.Client, &author.Roles)
	readRows(versionColumns+"cordon_history ORDER BY key", func() {
		row.IsPurged = !row.Exists && slices.Contains(secretKeys, row.Key)
		getChange().Writes = append(getChange().Writes, convertRecord(row).Writes...)
	}, &row.Position, &row.Key, &row.Data, &row.Exists)
	readRows("SELECT position, contract, name, data FROM cordon_events ORDER BY event_index", func() {
		event.Data = []byte(data)
		getChange().Events += formatEvents(event)
	}, &row.Position, &event.Contract, &event.Name, &data)
	for _, position := range slices.Sorted(maps.Keys(changes)) {
		q.Items = append(q.Items, *changes[position])
	}
	in.load.addQuery(q, nil)
	return q
}
