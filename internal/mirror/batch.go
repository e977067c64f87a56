package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"pinegate.example/cordon/client"
)

// timeLayout has a fixed length, so that SQLite's text sorts by time.
const timeLayout = "2006-01-02T15:04:05.000000Z"

// buildPurgeCondition matches columns with those rows of table that rows of a collection, a key and a position purge.
func buildPurgeCondition(columns, table string) string {
	return "(" + columns + ") IN (SELECT " + columns + " FROM (VALUES %s) AS purged CROSS JOIN " + table +
		" WHERE collection = column1 AND key = column2 AND position <= CAST(column3 AS BIGINT))"
}

var errProgressChanged = errors.New("another mirror is writing this collection to the database, or its row of cordon_progress was changed")

// progress is a collection's row of cordon_progress.
type progress struct {
	position uint64
	// snapshotCursor is valid until the snapshot at position is complete.
	snapshotCursor sql.NullString
}

// batch is the content of one SQL transaction. Its lists hold the columns of each row in turn.
type batch struct {
	collection, prefix string
	// history has every version, with encoded keys.
	history                         []client.Record
	transactions, events, eventKeys []any
	// purges has the position through which each key is purged.
	purges    map[string]uint64
	byteCount int
	// lastPosition is that of the last change.
	lastPosition uint64
}

func newBatch(source Source) *batch {
	return &batch{collection: source.Query.Collection, prefix: source.Prefix, purges: map[string]uint64{}}
}

func isText(data []byte) bool { return utf8.Valid(data) && bytes.IndexByte(data, 0) < 0 }

// encodeName returns name as SQL text. No two names have the same.
func encodeName(name string) string {
	const binaryPrefix = `\x`
	if isText([]byte(name)) && !strings.HasPrefix(name, binaryPrefix) {
		return name
	}
	return binaryPrefix + hex.EncodeToString([]byte(name))
}

func (b *batch) addRecord(record client.Record) {
	key := encodeName(record.Key)
	b.history = append(b.history, client.Record{Key: key, Value: record.Value})
	b.byteCount += rowChargeBytes + len(key) + len(record.Data)
}

// encodeEventKey hides a key outside the prefix behind its digest, which no result of encodeName equals.
func (b *batch) encodeEventKey(key string) string {
	if strings.HasPrefix(key, b.prefix) {
		return encodeName(key)
	}
	return fmt.Sprintf(`\x:%x`, sha256.Sum256([]byte(key)))
}

// addChange takes a change with all of its writes, since a purge outside the prefix can erase events that the tables have.
func (b *batch) addChange(change client.Change) {
	position, author, isSelected := int64(change.ID.Position), change.Author, b.prefix == "" && len(change.Events) > 0
	b.byteCount += rowChargeBytes
	for _, record := range change.Writes {
		if record.IsPurged {
			b.purges[b.encodeEventKey(record.Key)] = record.Position
			b.byteCount += rowChargeBytes
		}
		if strings.HasPrefix(record.Key, b.prefix) {
			b.addRecord(record)
			isSelected = true
		}
	}
	if !isSelected {
		return
	}
	b.transactions = append(b.transactions, b.collection, position, change.Time.Format(timeLayout), author.Company, encodeName(author.Client), encodeName(author.Roles))
	for index, event := range change.Events {
		b.events = append(b.events, b.collection, position, int64(index), event.Contract, encodeName(event.Name), string(event.Data))
		b.byteCount += rowChargeBytes + len(event.Data)
	}
	for index := 0; len(change.Events) > 0 && index < len(change.Writes); index++ {
		b.eventKeys = append(b.eventKeys, b.collection, b.encodeEventKey(change.Writes[index].Key), position)
		b.byteCount += rowChargeBytes
	}
}

// commitBatch applies b, and replaces the collection's progress, which must be previous.
func (d *Database) commitBatch(ctx context.Context, b *batch, previous, next progress) error {
	defer d.watch.startOperation(len(b.purges) > 0)()
	statements, err := d.prepareBatch(ctx, b)
	if err != nil {
		return err
	}
	return d.runTransaction(ctx, func(transaction *sql.Tx) error {
		result, err := transaction.ExecContext(ctx,
			"UPDATE cordon_progress SET position = $1, snapshot_cursor = $2 WHERE collection = $3 AND position = $4 AND snapshot_cursor IS NOT DISTINCT FROM $5",
			next.position, next.snapshotCursor, b.collection, previous.position, previous.snapshotCursor)
		if err != nil {
			return err
		}
		if rowCount, err := result.RowsAffected(); rowCount != 1 {
			return errors.Join(errProgressChanged, err)
		}
		var arguments []any
		for _, statement := range statements {
			arguments = statement.appendArguments(arguments[:0])
			if _, err := transaction.StmtContext(ctx, statement.Stmt).ExecContext(ctx, arguments...); err != nil {
				return err
			}
		}
		if len(b.purges) > 0 && d.eraser != nil {
			_, err = transaction.ExecContext(ctx, requestErasure)
		}
		return err
	})
}

func (d *Database) prepareBatch(ctx context.Context, b *batch) ([]boundStatement, error) {
	var deleted, purged []any
	for key, position := range b.purges {
		// PostgreSQL takes a parameter in VALUES for text.
		purged = append(purged, b.collection, key, strconv.FormatUint(position, 10))
	}
	b.sortVersions()
	for index, version := range b.history {
		if !version.Exists && b.isLastVersion(index) {
			deleted = append(deleted, b.collection, version.Key)
		}
	}
	statements, err := d.prepareVersions(ctx, b)
	if err != nil {
		return nil, err
	}
	for _, statement := range []struct {
		template    string
		columnCount int
		arguments   []any
	}{
		{"DELETE FROM cordon_records WHERE (collection, key) IN (SELECT * FROM (VALUES %s) AS deleted)", 2, deleted},
		{"INSERT INTO cordon_transactions VALUES %s", 6, b.transactions},
		{"INSERT INTO cordon_events VALUES %s", 6, b.events},
		{"INSERT INTO cordon_event_keys VALUES %s ON CONFLICT DO NOTHING", 3, b.eventKeys},
		{"DELETE FROM cordon_events WHERE " + buildPurgeCondition("collection, position", "cordon_event_keys"), 3, purged},
		// A mirror of v0.3.0 adds no event keys, even after another mirror has created their table.
		{"DELETE FROM cordon_events WHERE " + buildPurgeCondition("collection, position", "cordon_history"), 3, purged},
		{"DELETE FROM cordon_event_keys WHERE " + buildPurgeCondition("collection, key, position", "cordon_event_keys"), 3, purged},
		{"UPDATE cordon_history SET value = NULL, binary_value = NULL WHERE " + buildPurgeCondition("collection, key, position", "cordon_history"), 3, purged},
	} {
		columnCount := statement.columnCount
		bound, err := d.prepareForRows(ctx, statement.template, columnCount, len(statement.arguments)/columnCount, func(arguments []any, index int) []any {
			return append(arguments, statement.arguments[index*columnCount:][:columnCount]...)
		})
		if err != nil {
			return nil, err
		}
		statements = append(statements, bound...)
	}
	return statements, nil
}
