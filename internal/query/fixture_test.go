package query_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const collectionID = 1

// testShard is a query.Storage that counts the moves of its iterators.
type testShard struct {
	store     *records.Store
	blocks    map[uint64]query.BlockChanges
	moveCount int
	// backend is that of store, if newLedgerWithGenesis has created it.
	backend *memorykv.Store
}

type countingIterator struct {
	*records.VersionIterator
	moveCount *int
}

func (i countingIterator) Seek(key []byte, position uint64) bool {
	*i.moveCount++
	return i.VersionIterator.Seek(key, position)
}

func (i countingIterator) Next() bool {
	*i.moveCount++
	return i.VersionIterator.Next()
}

func (i countingIterator) SkipKey(maxCount int) (olderCount int, isValid bool) {
	*i.moveCount++
	return i.VersionIterator.SkipKey(maxCount)
}

func (s *testShard) iterateVersions(namespace records.Namespace, start, end []byte, read func(query.Iterator)) error {
	return s.store.IterateVersions(collectionID, namespace, start, end, func(iterator *records.VersionIterator) {
		read(countingIterator{iterator, &s.moveCount})
	})
}

func (s *testShard) IterateRecords(start, end []byte, read func(query.Iterator)) error {
	return s.iterateVersions(records.NamespaceUser, start, end, read)
}

func (s *testShard) GetRecord(key []byte, position uint64) (query.Row, error) {
	s.moveCount++
	value, err := s.store.GetRecord(collectionID, records.NamespaceUser, key, position)
	return query.NewVersionRow(value.Position, value.Data, value.Exists), err
}

func (s *testShard) IterateSummaries(read func(query.Iterator)) error {
	return s.iterateVersions(records.NamespaceSummary, nil, nil, read)
}

func (s *testShard) LoadChanges(height uint64) (query.BlockChanges, error) {
	changes := s.blocks[height]
	changes.Writes = slices.Clone(changes.Writes)
	return changes, nil
}

func (*testShard) LoadOutcome([]byte, uint64) ([]byte, error) { return nil, nil }

// transaction is an entry of the model's log. A nil value is a delete.
type transaction struct {
	author string
	writes map[string][]byte
	events []string

	position, height uint64
}

// testLedger keeps the shards, and the log from which the tests derive the expected answers.
type testLedger struct {
	t                require.T
	shards           []*testShard
	log              []transaction
	height, position uint64
	// purges has the position of each key's last purge.
	purges map[string]uint64
}

func newTestLedger(t require.T, shardCount int) *testLedger {
	l := &testLedger{t: t}
	for range shardCount {
		l.shards = append(l.shards, &testShard{store: records.NewStore(memorykv.New()), blocks: map[uint64]query.BlockChanges{}})
	}
	return l
}

func (l *testLedger) addBlock(transactions ...transaction) {
	l.height++
	header := &ledger.Header{}
	header.Height, header.FirstPosition, header.TimestampNs = l.height, l.position+1, int64(l.height)
	header.Sections, header.DependencyPositions = []*wire.SectionSummary{{TransactionCount: uint32(len(transactions))}}, []uint64{7 * l.height}
	for index := range transactions {
		l.position++
		transactions[index].position, transactions[index].height = l.position, l.height
	}
	l.log = append(l.log, transactions...)
	for shard := range l.shards {
		l.storeBlock(shard, header, transactions)
	}
}

func (l *testLedger) storeBlock(shard int, header *ledger.Header, transactions []transaction) {
	var log query.ChangeLog
	var changes query.BlockChanges
	for _, t := range transactions {
		// A transaction's replying shard has its events too.
		isInvolved := len(t.events) > 0 && int(t.position)%len(l.shards) == shard
		for key, value := range t.writes {
			if ledger.ComputeShard([]byte(key), len(l.shards)) != shard {
				continue
			}
			isInvolved = true
			changes.Writes = append(changes.Writes, &wire.RecordWrite{Key: []byte(key), Position: t.position, Deleted: value == nil, Data: value})
			changes.ByteCount += len(key) + len(value)
		}
		if isInvolved {
			var events []*wire.Event
			for _, name := range t.events {
				events = append(events, &wire.Event{Name: name})
			}
			log.AddTransaction(t.position, uint32(len(t.author)), t.author, events)
		}
	}
	writes := slices.Clone(changes.Writes)
	if key, data := log.BuildSummary(header); key != nil {
		writes = append(writes, &wire.RecordWrite{Namespace: uint32(records.NamespaceSummary), Key: key, Position: header.GetLastPosition(), Data: data})
	}
	changes.Events = log.GetEvents()
	l.shards[shard].blocks[header.Height] = changes
	require.NoError(l.t, l.shards[shard].store.Update(collectionID, func(batch *records.Batch) { batch.PutWrites(header.Height, writes) }))
}

func (l *testLedger) answerAt(budget *query.Budget, request *wire.Query, horizon uint64) *wire.Result {
	result, err := budget.Answer(request, query.Source{
		Storage: l.shards[request.Shard], Horizon: horizon, HasReverseScans: true, HasScanRanges: true,
		LastPurgePosition: slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(l.purges))),
		LoadPurgePosition: func(key []byte) (uint64, error) { return l.purges[string(key)], nil },
	})
	require.NoError(l.t, err)
	return result
}

// orderQuery answers request in a block of its own, with an equal part of the budget of queryCount queries.
func (l *testLedger) orderQuery(request *wire.Query, queryCount int) query.Answer {
	page := &wire.QueryPage{}
	require.NoError(l.t, page.UnmarshalVT(l.answerAt(query.NewBudget(queryCount), request, l.position).Values[0].Data))
	l.addBlock(transaction{})
	return query.Answer{Page: page, LogPosition: l.position}
}

func formatRecord(position uint64, key string, value []byte) string {
	return fmt.Sprintf("%d %q %t %.2q*%d", position, key, value != nil, value, len(value))
}

func (t *transaction) formatOrigin() string {
	return fmt.Sprintf(" by %d/%s at %d %v", len(t.author), t.author, t.height, []uint64{7 * t.height})
}

func formatRows(rows []query.Row) (lines []string) {
	for _, row := range rows {
		line := formatRecord(row.Position, string(row.Key), nil)
		switch row.Kind {
		case query.RowRecord:
			line = formatRecord(row.Position, string(row.Key), append([]byte{}, row.Data...))
		case query.RowEvent:
			line = fmt.Sprintf("%d event %s", row.Position, row.Event.Name)
		case query.RowAbsent:
			if row.IsPurged {
				line += " purged"
			}
		}
		if row.Block != nil {
			line += fmt.Sprintf(" by %d/%s at %d %v", row.Author.Company, row.Author.ClientName, row.Block.TimestampNs, row.Block.DependencyPositions)
		}
		lines = append(lines, line)
	}
	return lines
}

func (l *testLedger) findLastWrites(position uint64) map[string]*transaction {
	writers := map[string]*transaction{}
	for index := range l.log[:position] {
		for key := range l.log[index].writes {
			writers[key] = &l.log[index]
		}
	}
	return writers
}

func (l *testLedger) expectGet(position uint64, keys []string) (lines []string) {
	writers := l.findLastWrites(position)
	for _, key := range keys {
		if t := writers[key]; t != nil {
			lines = append(lines, formatRecord(t.position, key, t.writes[key]))
		} else {
			lines = append(lines, formatRecord(0, key, nil))
		}
	}
	return lines
}

func (l *testLedger) expectScan(position uint64, prefix string) []string {
	writers := l.findLastWrites(position)
	return l.expectGet(position, slices.DeleteFunc(slices.Sorted(maps.Keys(writers)), func(key string) bool {
		return !strings.HasPrefix(key, prefix) || writers[key].writes[key] == nil
	}))
}

func (l *testLedger) expectHistory(position uint64, key string) (lines []string) {
	for _, t := range slices.Backward(l.log[:position]) {
		if value, isWritten := t.writes[key]; isWritten {
			lines = append(lines, formatRecord(t.position, "", value)+t.formatOrigin())
		}
	}
	return lines
}

func (l *testLedger) expectFeed(after, through uint64, prefix string) (lines []string) {
	for _, t := range l.log[after:through] {
		previousCount := len(lines)
		for _, key := range slices.Sorted(maps.Keys(t.writes)) {
			if strings.HasPrefix(key, prefix) {
				lines = append(lines, formatRecord(t.position, key, t.writes[key])+t.formatOrigin())
			}
		}
		if prefix == "" || len(lines) > previousCount {
			for _, name := range t.events {
				lines = append(lines, fmt.Sprintf("%d event %s", t.position, name)+t.formatOrigin())
			}
		}
	}
	return lines
}

func buildWrites(count int, value []byte) map[string][]byte {
	writes := map[string][]byte{}
	for index := range count {
		writes[fmt.Sprintf("key/%06d", index)] = bytes.Clone(value)
	}
	return writes
}
