package mirror

import (
	"database/sql"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestMirrorInUnusualEnvironments(t *testing.T) {
	s := startSource(t, 0)
	position := s.submitOperations(t, s.ledger, client.Put("Zürich", []byte("Müller")))
	startServer := func(t *testing.T, statements ...string) string {
		location, database := startDatabase(t, "pgx")
		for _, statement := range statements {
			require.Value(database.Exec(statement))
		}
		return strings.TrimSuffix(location, "postgres") + "reports"
	}
	t.Run("LATIN1 database", func(t *testing.T) {
		mirror := s.startMirror(t, startServer(t, "CREATE DATABASE reports TEMPLATE template0 ENCODING 'LATIN1'"), "--until", position)
		if err := mirror.WaitForExit(); err == nil || !strings.Contains(mirror.GetStandardError(), "its encoding is LATIN1") {
			t.Errorf("the mirror ended with %v: %s", err, mirror.GetStandardError())
		}
	})
	t.Run("LATIN1 sessions", func(t *testing.T) {
		location := startServer(t, "CREATE DATABASE reports", "ALTER DATABASE reports SET client_encoding = 'LATIN1'")
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		database := require.Value(sql.Open("pgx", location+"?client_encoding=UTF8"))
		defer database.Close()
		if rows := readRows(t, database, "SELECT position, key, value, binary_value FROM cordon_records WHERE key = 'Zürich' AND value = 'Müller'"); len(rows) != 1 {
			t.Errorf("%d rows have the exact text, expected 1", len(rows))
		}
	})
	// A second connection can wait behind a VACUUM FULL that waits for the first. PostgreSQL does not detect that deadlock.
	t.Run("one connection", func(t *testing.T) {
		location := startServer(t, "CREATE ROLE limited LOGIN CONNECTION LIMIT 1", "CREATE DATABASE reports OWNER limited")
		s.startMirror(t, strings.Replace(location, "mirror@", "limited@", 1), "--until", position).WaitForSuccess()
	})
	// Every reader of a table can read its statistics, which no purge changes.
	t.Run("statistics hold no value", func(t *testing.T) {
		location, database := startDatabase(t, "pgx")
		requireNoSamples := func() {
			t.Helper()
			var rowCount int
			require.NoError(t, database.QueryRow("SELECT count(*) FROM pg_stats WHERE tablename LIKE 'cordon%' AND attname LIKE '%value'").Scan(&rowCount))
			if rowCount > 0 {
				t.Errorf("%d columns of values have statistics", rowCount)
			}
		}
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		require.Value(database.Exec("ANALYZE"))
		requireNoSamples()
		// These are the tables of v0.3.0.
		require.Value(database.Exec("DROP TABLE cordon_event_keys; ALTER TABLE cordon_records ALTER value SET STATISTICS -1; ANALYZE cordon_records; " +
			"CREATE VIEW unsampled AS SELECT value FROM cordon_history; CREATE VIEW sampled AS SELECT value FROM cordon_records"))
		if mirror := s.startMirror(t, location, "--until", position); mirror.WaitForExit() == nil || !strings.Contains(mirror.GetStandardError(), "drop the views") {
			t.Errorf("a mirror that cannot delete the samples printed %q", mirror.GetStandardError())
		}
		require.Value(database.Exec("DROP VIEW sampled"))
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		requireNoSamples()

		// The mirror waits for a reader of one table, which then reads the other.
		require.Value(database.Exec("DROP VIEW unsampled; DROP TABLE cordon_event_keys; INSERT INTO cordon_history SELECT * FROM cordon_records ON CONFLICT DO NOTHING; " +
			"ALTER TABLE cordon_records ALTER value SET STATISTICS -1; ALTER TABLE cordon_history ALTER value SET STATISTICS -1; ANALYZE"))
		reader := require.Value(database.Begin())
		require.Value(reader.Exec("SELECT FROM cordon_history"))
		mirror := s.startMirror(t, location, "--until", position)
		harness.WaitUntil(t, func() error {
			return database.QueryRow("SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'cordon_history'::regclass").Scan(new(int))
		})
		_, err := reader.Exec("SELECT FROM cordon_records")
		require.NoError(t, errors.Join(err, reader.Commit()))
		mirror.WaitForSuccess()
		requireNoSamples()
	})
	t.Run("role gets a schema", func(t *testing.T) {
		location, database := startDatabase(t, "pgx")
		requireTableCount := func(schema string, expectedCount int) {
			t.Helper()
			var tableCount int
			require.NoError(t, database.QueryRow("SELECT count(*) FROM pg_tables WHERE schemaname = $1", schema).Scan(&tableCount))
			if tableCount != expectedCount {
				t.Errorf("the schema %s has %d tables, expected %d", schema, tableCount, expectedCount)
			}
		}
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		// These are the tables of v0.3.0. The role's schema precedes public in the default search_path.
		require.Value(database.Exec("DROP TABLE cordon_event_keys; CREATE SCHEMA mirror; CREATE ROLE other LOGIN; CREATE SCHEMA AUTHORIZATION other"))
		s.startMirror(t, strings.Replace(location, "mirror@", "other@", 1), "--until", position).WaitForSuccess()
		requireTableCount("other", 6)
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		requireTableCount("mirror", 0)
		requireTableCount("public", 6)
		// The role other now has the tables of v0.3.0, and can read the one that only the mirror in public has.
		require.Value(database.Exec("DROP TABLE other.cordon_event_keys; GRANT SELECT ON ALL TABLES IN SCHEMA public TO other"))
		s.startMirror(t, strings.Replace(location, "mirror@", "other@", 1), "--until", position).WaitForSuccess()
		requireTableCount("other", 6)
	})
	t.Run("reset in progress", func(t *testing.T) {
		location, database := startDatabase(t, "sqlite")
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		for _, table := range []string{"progress", "history"} {
			require.Value(database.Exec("DELETE FROM cordon_" + table))
			if mirror := s.startMirror(t, location, "--until", position); mirror.WaitForExit() == nil || !strings.Contains(mirror.GetStandardError(), "cordon_records") {
				t.Fatalf("a mirror that starts before its records are deleted prints %q", mirror.GetStandardError())
			}
		}
		require.Value(database.Exec("DELETE FROM cordon_records"))
		s.startMirror(t, location, "--until", position).WaitForSuccess()
	})
	t.Run("outage", func(t *testing.T) {
		s.PauseNodes(s.Nodes...)
		mirror := harness.StartCommand(t, nil, "mirror", collection, filepath.Join(t.TempDir(), "mirror.db"),
			"--profile", s.GetClientProfilePath(collection, 0), "--until", position, "--timeout", "2s")
		harness.WaitUntil(t, func() error {
			if !mirror.HasExited() && !strings.Contains(mirror.GetStandardError(), "waiting for the ledger") {
				return errors.New("the mirror has not timed out")
			}
			return nil
		})
		s.ResumeNodes(s.Nodes...)
		mirror.WaitForSuccess()
	})
	// PostgreSQL does not notice that the machine of a mirror has lost power, and would keep that session's locks.
	t.Run("idle transactions expire", func(t *testing.T) {
		location, database := startDatabase(t, "pgx")
		s.startMirror(t, location, "--until", position).WaitForSuccess()
		require.Value(database.Exec("ALTER TABLE cordon_records ADD idle_timeout TEXT DEFAULT current_setting('idle_in_transaction_session_timeout')"))
		s.startMirror(t, location, "--until", s.submitOperations(t, s.ledger, client.Put("later", []byte("1")))).WaitForSuccess()
		var idleTimeout string
		require.NoError(t, database.QueryRow("SELECT idle_timeout FROM cordon_records WHERE key = 'later'").Scan(&idleTimeout))
		if idleTimeout != "30s" {
			t.Errorf("the mirror wrote with idle_in_transaction_session_timeout %s, expected 30s", idleTimeout)
		}
	})
}
