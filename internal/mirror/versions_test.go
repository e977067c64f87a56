package mirror

import (
	"database/sql"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/mirror/postgrestest"
	"pinegate.example/cordon/internal/require"
)

// storedVersion is a row of cordon_records or cordon_history, without its key and position.
type storedVersion struct{ text, binary sql.NullString }

type versionID struct {
	key      string
	position uint64
}

func readVersions(t *testing.T, d *Database, table string) map[versionID]storedVersion {
	rows, versions := require.Value(d.connections.Query("SELECT key, position, value, binary_value FROM "+table)), map[versionID]storedVersion{}
	defer rows.Close()
	for rows.Next() {
		var id versionID
		var version storedVersion
		require.NoError(t, rows.Scan(&id.key, &id.position, &version.text, &version.binary))
		versions[id] = version
	}
	require.NoError(t, rows.Err())
	return versions
}

// A batch takes several statements, between which the versions of one key are divided.
func TestLargeBatchIsAppliedWholeOrNotAtAll(t *testing.T) {
	t.Run("sqlite", func(t *testing.T) { checkLargeBatches(t, filepath.Join(t.TempDir(), "mirror.db")) })
	t.Run("postgresql", func(t *testing.T) {
		require.SkipIfShort(t)
		checkLargeBatches(t, postgrestest.StartServer(t))
	})
}

func checkLargeBatches(t *testing.T, location string) {
	d := openOnceStarted(t, location)
	require.Value(d.connections.Exec("INSERT INTO cordon_progress VALUES ('', '', 0, NULL)"))
	random, position := rand.New(rand.NewPCG(1, 2)), uint64(0)
	history, lastPositions := map[versionID]storedVersion{}, map[string]uint64{}
	checkTables := func(expectedHistory map[versionID]storedVersion, lastPositions map[string]uint64) {
		t.Helper()
		expectedRecords := maps.Clone(expectedHistory)
		maps.DeleteFunc(expectedRecords, func(id versionID, version storedVersion) bool {
			return id.position != lastPositions[id.key] || version == storedVersion{}
		})
		for table, expected := range map[string]map[versionID]storedVersion{"cordon_history": expectedHistory, "cordon_records": expectedRecords} {
			if actual := readVersions(t, d, table); !maps.Equal(actual, expected) {
				t.Fatalf("at position %d, the %d rows of %s differ from the %d expected ones", position, len(actual), table, len(expected))
			}
		}
	}
	for range 2 {
		b, previous, previousHistory, previousPositions := newBatch(Source{}), progress{position: position}, maps.Clone(history), maps.Clone(lastPositions)
		for range maxArrayLength + 500 {
			position++
			data := []string{"", "NULL", `{"a","\\"}`, "\x00", "\xff"}[random.IntN(5)]
			record := client.Record{Key: fmt.Sprintf(`{"%d",`, random.IntN(300)), Value: client.Value{Position: position}}
			var version storedVersion
			switch kind := random.IntN(40); {
			case kind == 0:
				record.IsPurged = true
				for id := range history {
					if id.key == record.Key {
						history[id] = storedVersion{}
					}
				}
			case kind < 10:
			case data == "\x00" || data == "\xff":
				record.Exists, record.Data, version.binary = true, []byte(data), sql.NullString{String: data, Valid: true}
			default:
				record.Exists, record.Data, version.text = true, []byte(data), sql.NullString{String: data, Valid: true}
			}
			change := client.Change{Writes: []client.Record{record}}
			change.ID.Position = position
			b.addChange(change)
			history[versionID{record.Key, position}], lastPositions[record.Key] = version, position
		}
		// This row fails a statement that follows those of the versions.
		require.Value(d.connections.Exec("INSERT INTO cordon_transactions VALUES ('', $1, '2000-01-01', '', '', '')", position))
		if d.commitBatch(t.Context(), b, previous, progress{position: position}) == nil {
			t.Fatal("a batch with a repeated position has committed")
		}
		checkTables(previousHistory, previousPositions)
		require.Value(d.connections.Exec("DELETE FROM cordon_transactions WHERE position = $1", position))
		require.NoError(t, d.commitBatch(t.Context(), b, previous, progress{position: position}))
		checkTables(history, lastPositions)
	}
}

// openOnceStarted waits for a server of postgrestest.
func openOnceStarted(t testing.TB, location string) *Database {
	d, err := OpenDatabase(t.Context(), location)
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		d, err = OpenDatabase(t.Context(), location)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}
