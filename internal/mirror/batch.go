package mirror

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"pinegate.example/cordon/client"
)

// timeLayout has a fixed length, so that SQLite's text sorts by time.
const timeLayout = "2006-01-02T15:04:05.000000Z"

// purgedVersions ends a subquery of the versions that rows of a collection, a key and a position purge.
const purgedVersions = " FROM (VALUES %s) AS purged CROSS JOIN cordon_history WHERE collection = column1 AND key = column2 AND position <= CAST(column3 AS BIGINT))"

var errProgressChanged = errors.New("another mirror is writing this collection to the database, or its row of cordon_progress was changed")

// progress is a collection's row of cordon_progress.
type progress struct {
	position uint64
	// snapshotCursor is valid until the snapshot at position is complete.
	snapshotCursor sql.NullString
}

// batch is the content of one SQL transaction. Its lists hold the columns of each row in turn.
type batch struct {
	collection                    string
	records                       map[string]client.Value
	history, transactions, events []any
	// purges has the position through which each key is purged.
	purges    map[string]uint64
	byteCount int
}

func newBatch(collection string) *batch {
	return &batch{collection: collection, records: map[string]client.Value{}, purges: map[string]uint64{}}
}

func isText(data string) bool { return utf8.ValidString(data) && !strings.Contains(data, "\x00") }

// encodeName returns name as SQL text. No two names have the same.
func encodeName(name string) string {
	const binaryPrefix = `\x`
	if isText(name) && !strings.HasPrefix(name, binaryPrefix) {
		return name
	}
	return binaryPrefix + hex.EncodeToString([]byte(name))
}

func (b *batch) appendVersion(arguments []any, key string, value client.Value) []any {
	var text, binary any
	if data := string(value.Data); !isText(data) {
		binary = value.Data
	} else if value.Exists {
		text = data
	}
	return append(arguments, b.collection, key, int64(value.Position), text, binary)
}

func (b *batch) addRecord(record client.Record) {
	key := encodeName(record.Key)
	b.records[key], b.history = record.Value, b.appendVersion(b.history, key, record.Value)
	b.byteCount += rowChargeBytes + len(key) + len(record.Data)
	if record.IsPurged {
		b.purges[key] = record.Position
	}
}

func (b *batch) addChange(change client.Change) {
	position, author := int64(change.ID.Position), change.Author
	if len(change.Writes)+len(change.Events) > 0 {
		b.transactions = append(b.transactions, b.collection, position, change.Time.Format(timeLayout), author.Company, encodeName(author.Client), encodeName(author.Roles))
	}
	for _, record := range change.Writes {
		b.addRecord(record)
	}
	for index, event := range change.Events {
		b.events = append(b.events, b.collection, position, int64(index), event.Contract, encodeName(event.Name), string(event.Data))
		b.byteCount += rowChargeBytes + len(event.Data)
	}
}

// commitBatch applies b, and replaces the collection's progress, which must be previous.
func (d *Database) commitBatch(ctx context.Context, b *batch, previous, next progress) error {
	transaction, err := d.connections.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // It fails after Commit.
	result, err := transaction.ExecContext(ctx,
		"UPDATE cordon_progress SET position = $1, snapshot_cursor = $2 WHERE collection = $3 AND position = $4 AND snapshot_cursor IS NOT DISTINCT FROM $5",
		next.position, next.snapshotCursor, b.collection, previous.position, previous.snapshotCursor)
	if err != nil {
		return err
	}
	if rowCount, err := result.RowsAffected(); rowCount != 1 {
		return errors.Join(errProgressChanged, err)
	}
	var written, deleted, purged []any
	for key, position := range b.purges {
		// PostgreSQL takes a parameter in VALUES for text.
		purged = append(purged, b.collection, key, strconv.FormatUint(position, 10))
	}
	for _, key := range slices.Sorted(maps.Keys(b.records)) {
		if value := b.records[key]; value.Exists {
			written = b.appendVersion(written, key, value)
		} else {
			deleted = append(deleted, b.collection, key)
		}
	}
	for _, statement := range []struct {
		template    string
		columnCount int
		arguments   []any
	}{
		{"INSERT INTO cordon_records VALUES %s ON CONFLICT (collection, key) DO UPDATE " +
			"SET position = excluded.position, value = excluded.value, binary_value = excluded.binary_value", 5, written},
		{"DELETE FROM cordon_records WHERE (collection, key) IN (SELECT * FROM (VALUES %s) AS deleted)", 2, deleted},
		{"INSERT INTO cordon_history VALUES %s", 5, b.history},
		{"INSERT INTO cordon_transactions VALUES %s", 6, b.transactions},
		{"INSERT INTO cordon_events VALUES %s", 6, b.events},
		{"DELETE FROM cordon_events WHERE (collection, position) IN (SELECT collection, position" + purgedVersions, 3, purged},
		{"UPDATE cordon_history SET value = NULL, binary_value = NULL WHERE (collection, key, position) IN (SELECT collection, key, position" + purgedVersions, 3, purged},
	} {
		if err := d.executeForRows(ctx, transaction, statement.template, statement.columnCount, statement.arguments); err != nil {
			return err
		}
	}
	if err := transaction.Commit(); err != nil {
		return err
	}
	if len(purged) > 0 || !d.isLogClean {
		return d.truncateLog(ctx)
	}
	return nil
}
