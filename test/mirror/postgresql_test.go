package mirror

import (
	"database/sql"
	"path/filepath"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"pinegate.example/cordon/internal/mirror/postgrestest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// startDatabase returns the location of an empty database of driver, and a connection to it.
func startDatabase(t testing.TB, driver string) (string, *sql.DB) {
	location := filepath.Join(t.TempDir(), "a mirror?.db")
	name := "file:" + filepath.Dir(location) + "/a%20mirror%3F.db?_pragma=busy_timeout(60000)"
	if driver == "pgx" {
		location = postgrestest.StartServer(t)
		name = location
	}
	database := require.Value(sql.Open(driver, name))
	t.Cleanup(func() { _ = database.Close() })
	if driver == "pgx" {
		harness.WaitUntil(t, database.Ping)
	}
	return location, database
}
