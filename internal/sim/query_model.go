package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// modelChange is an applied transaction, or the genesis. A nil value is a delete.
type modelChange struct {
	position uint64
	origin   string
	writes   map[string][]byte
	events   []*wire.Event
}

// collectionModel derives answers from the clients' receipts and the committed headers, and from nothing that executors store.
type collectionModel struct {
	world   *World
	id      ledger.CollectionID
	changes []modelChange
}

// queryModel builds each collection's model on first use.
type queryModel struct {
	world       *World
	collections map[string]*collectionModel
}

func (q *queryModel) getCollection(collection *ledger.Collection) *collectionModel {
	if m := q.collections[collection.Name]; m != nil {
		return m
	}
	w, genesis := q.world, modelChange{writes: map[string][]byte{}}
	for index := range uint64(RecordCount) {
		genesis.writes[workload.NewBalanceKey(index).String()] = []byte(strconv.Itoa(InitialBalance))
	}
	m := &collectionModel{w, collection.ID, []modelChange{genesis}}
	for _, t := range slices.Concat(w.transactions, w.queries.notes) {
		if r := t.Receipt; t.Entry.Collection == collection.Name && r.Result.Verdict == wire.Verdict_VERDICT_APPLIED && !t.body.IsReadOnly() {
			header := w.findHeader(collection, r.Position)
			m.changes = append(m.changes, modelChange{
				r.Position, formatOrigin(t.Entry.Client, header.TimestampNs, listPositionsInHeaderOrder(r.Vector, header)), listWrites(t), r.Result.Events,
			})
		}
	}
	slices.SortFunc(m.changes, func(a, b modelChange) int { return cmp.Compare(a.position, b.position) })
	q.collections[collection.Name] = m
	return m
}

// findHeader returns the header of the committed block that holds position.
func (w *World) findHeader(collection *ledger.Collection, position uint64) *ledger.Header {
	headers := w.ListHeaders(collection)
	return headers[sort.Search(len(headers), func(height int) bool { return headers[height].GetLastPosition() >= position })]
}

// listWrites takes the values of a put from the request, and the others from the receipt.
func listWrites(t *Transaction) map[string][]byte {
	if t.writes != nil {
		return t.writes
	}
	writes := map[string][]byte{}
	if values := t.Receipt.Result.Values; len(values) > 0 {
		for index, key := range t.Entry.Keys {
			if t.Entry.Operation == workload.Copy {
				index = 0
			}
			writes[key.String()] = values[index].Data
		}
		return writes
	}
	var body wire.Transaction
	_ = body.UnmarshalVT(t.body.Encoded) // It was parsed.
	for _, operation := range body.Operations {
		if put := operation.GetPut(); put != nil {
			writes[string(put.Key)] = put.Value
		} else {
			writes[string(operation.GetDelete().GetKey())] = nil
		}
	}
	return writes
}

func formatOrigin(client string, timestampNs int64, dependencyPositions []uint64) string {
	return fmt.Sprint(" by ", client, " at ", timestampNs, dependencyPositions)
}

func formatVersion(position uint64, key string, value []byte) string {
	if value == nil {
		return fmt.Sprintf("%d %s absent", position, key)
	}
	return fmt.Sprintf("%d %s=%s", position, key, workload.ComputeDigest(value))
}

func formatEvent(position uint64, event *wire.Event) string {
	return fmt.Sprintf("%d event %q", position, wire.Encode(event))
}

// formatRows omits the keys that only the faulty client writes, whose receipts the model does not have.
func (m *collectionModel) formatRows(rows []query.Row) (lines []string) {
	for _, row := range rows {
		line := formatVersion(row.Position, string(row.Key), nil)
		switch {
		case len(row.Key) > 0 && !bytes.HasPrefix(row.Key, []byte(notePrefix)) && !bytes.HasPrefix(row.Key, []byte(poolPrefix)) &&
			new(workload.Key).UnmarshalText(row.Key) != nil:
			continue
		case row.Kind == query.RowRecord:
			line = formatVersion(row.Position, string(row.Key), row.Data)
		case row.Kind == query.RowEvent:
			line = formatEvent(row.Position, row.Event)
		}
		if row.Block != nil {
			client := m.world.Topology.Companies[row.Author.Company-1] + "/" + strings.TrimPrefix(string(row.Author.ClientName), "client")
			line += formatOrigin(client, row.Block.TimestampNs, row.Block.DependencyPositions)
		}
		lines = append(lines, line)
	}
	return lines
}

func (m *collectionModel) listChanges(position uint64) []modelChange {
	return m.changes[:sort.Search(len(m.changes), func(index int) bool { return m.changes[index].position > position })]
}

func (m *collectionModel) findLastWriters(position uint64) map[string]modelChange {
	writers := map[string]modelChange{}
	for _, change := range m.listChanges(position) {
		for key := range change.writes {
			writers[key] = change
		}
	}
	return writers
}

// mayHaveExpired reports whether a tombstone at position may have expired by the end of the run.
func (m *collectionModel) mayHaveExpired(position uint64) bool {
	tip := m.world.monitor.findChain(m.id).getTip()
	return tip.GetRules().ExpiresTombstones && position < tip.GetLastPosition() && m.world.hasLeftRetention(m.id, position)
}

// expectGet accepts a later position in actualRows for an absent record, if tombstones may have expired through it.
func (m *collectionModel) expectGet(position uint64, keys [][]byte, actualRows []query.Row) (lines []string) {
	writers := m.findLastWriters(position)
	for index, key := range keys {
		writer, actualPosition := writers[string(key)], actualRows[index].Position
		if writer.writes[string(key)] == nil && actualPosition > writer.position && actualPosition <= position && m.mayHaveExpired(actualPosition) {
			writer.position = actualPosition
		}
		lines = append(lines, formatVersion(writer.position, string(key), writer.writes[string(key)]))
	}
	return lines
}

func (m *collectionModel) expectScan(position uint64, prefix string) (lines []string) {
	writers := m.findLastWriters(position)
	for _, key := range slices.Sorted(maps.Keys(writers)) {
		if writer := writers[key]; strings.HasPrefix(key, prefix) && writer.writes[key] != nil {
			lines = append(lines, formatVersion(writer.position, key, writer.writes[key]))
		}
	}
	return lines
}

// expectHistory accepts an end after actualCount versions, if the next one is a tombstone that may have expired.
func (m *collectionModel) expectHistory(position uint64, key string, actualCount int) (lines []string) {
	for _, change := range slices.Backward(m.listChanges(position)) {
		value, isWritten := change.writes[key]
		if isWritten && value == nil && len(lines) == actualCount && m.mayHaveExpired(change.position) {
			break
		}
		if isWritten {
			lines = append(lines, formatVersion(change.position, "", value)+change.origin)
		}
	}
	return lines
}

func (m *collectionModel) expectFeed(after, through uint64, prefix string) (lines []string) {
	for _, change := range m.listChanges(through)[len(m.listChanges(after)):] {
		previousCount := len(lines)
		for _, key := range slices.Sorted(maps.Keys(change.writes)) {
			if strings.HasPrefix(key, prefix) {
				lines = append(lines, formatVersion(change.position, key, change.writes[key])+change.origin)
			}
		}
		if prefix == "" || len(lines) > previousCount {
			for _, event := range change.events {
				lines = append(lines, formatEvent(change.position, event)+change.origin)
			}
		}
	}
	return lines
}

// listPositionsInHeaderOrder reorders a receipt's vector, which follows its credential, as query pages have it.
func listPositionsInHeaderOrder(vector ledger.Vector, header *ledger.Header) (positions []uint64) {
	if len(vector.Dependencies) != len(header.Dependencies) {
		return []uint64{math.MaxUint64} // No page has this position, so the comparison fails.
	}
	for _, id := range header.Dependencies {
		if position, found := vector.FindPosition(id); found {
			positions = append(positions, position)
		}
	}
	return positions
}
