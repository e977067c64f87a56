package mirror

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"pinegate.example/cordon/client"
)

// This file writes the versions of a batch to cordon_history, and the last one of each key, unless it is a delete, to cordon_records.

const (
	replaceRecord = " ON CONFLICT (collection, key) DO UPDATE SET position = excluded.position, value = excluded.value, binary_value = excluded.binary_value"
	// insertVersionArrays is for PostgreSQL, which is idle while the driver encodes parameters. An array for each column costs the
	// driver a fraction of that time, and serves both tables.
	insertVersionArrays = `
WITH history AS (INSERT INTO cordon_history SELECT $1::text, unnest($2::text[]), unnest($3::bigint[]), unnest($4::text[]), unnest($5::bytea[]))
INSERT INTO cordon_records SELECT $1, key, position, value, binary_value FROM
	(SELECT unnest($2) AS key, unnest($3) AS position, unnest($4) AS value, unnest($5) AS binary_value, unnest($6::boolean[]) AS is_current) AS versions
	WHERE is_current` + replaceRecord
	// An array statement ends at one of these sizes.
	maxArrayLength, maxArrayBytes = 4096, 4 << 20
)

// sortVersions puts the rows in the order of the indexes, so that they visit each page once.
func (b *batch) sortVersions() {
	slices.SortFunc(b.history, func(a, b client.Record) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(a.Position, b.Position))
	})
}

// isLastVersion reports whether the sorted history has no later version of the key at index.
func (b *batch) isLastVersion(index int) bool {
	return index+1 == len(b.history) || b.history[index+1].Key != b.history[index].Key
}

func (b *batch) isCurrentRecord(index int) bool {
	return b.history[index].Exists && b.isLastVersion(index)
}

// splitValue returns the columns value and binary_value. A nil binary is null.
func splitValue(value client.Value) (text pgtype.Text, binary []byte) {
	if !isText(value.Data) {
		return pgtype.Text{}, value.Data
	}
	return pgtype.Text{String: string(value.Data), Valid: value.Exists}, nil
}

// prepareVersions takes a sorted batch.
func (d *Database) prepareVersions(ctx context.Context, b *batch) ([]boundStatement, error) {
	if d.eraser == nil {
		return d.prepareVersionArrays(ctx, b)
	}
	var currentIndexes []int
	for index := range b.history {
		if b.isCurrentRecord(index) {
			currentIndexes = append(currentIndexes, index)
		}
	}
	records, err := d.prepareForRows(ctx, "INSERT INTO cordon_records VALUES %s"+replaceRecord, 5, len(currentIndexes), func(arguments []any, index int) []any {
		return b.appendVersion(arguments, currentIndexes[index])
	})
	if err != nil {
		return nil, err
	}
	history, err := d.prepareForRows(ctx, "INSERT INTO cordon_history VALUES %s", 5, len(b.history), b.appendVersion)
	return append(records, history...), err
}

func (b *batch) appendVersion(arguments []any, index int) []any {
	version := &b.history[index]
	arguments = append(arguments, b.collection, version.Key, int64(version.Position))
	switch text, binary := splitValue(version.Value); {
	case text.Valid:
		return append(arguments, text.String, nil)
	case binary != nil:
		return append(arguments, nil, binary)
	}
	return append(arguments, nil, nil)
}

func (d *Database) prepareVersionArrays(ctx context.Context, b *batch) (bound []boundStatement, _ error) {
	statement, err := d.prepareStatement(ctx, statementKey{template: insertVersionArrays}, func() string { return insertVersionArrays })
	for nextIndex := 0; nextIndex < len(b.history); {
		startIndex, count := nextIndex, 0
		for byteCount := 0; nextIndex < len(b.history) && count < maxArrayLength && byteCount < maxArrayBytes; nextIndex++ {
			count, byteCount = count+1, byteCount+len(b.history[nextIndex].Data)
		}
		bound = append(bound, boundStatement{statement, func(arguments []any) []any { return b.appendVersionArrays(arguments, startIndex, count) }})
	}
	return bound, err
}

func (b *batch) appendVersionArrays(arguments []any, startIndex, count int) []any {
	keys, positions, isCurrent := make([]string, count), make([]int64, count), make([]bool, count)
	texts, binaries := make([]pgtype.Text, count), make([][]byte, count)
	for index, version := range b.history[startIndex:][:count] {
		keys[index], positions[index], isCurrent[index] = version.Key, int64(version.Position), b.isCurrentRecord(startIndex+index)
		texts[index], binaries[index] = splitValue(version.Value)
	}
	return append(arguments, b.collection, keys, positions, texts, binaries, isCurrent)
}
