package query_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

var smallLimits = records.Limits{MemtableBytes: 256 << 10, TableCacheBytes: 1 << 20, VersionCacheBytes: 1 << 20}

// newLedgerWithGenesis has small memtables, so that the removal of a base's versions from the index takes many steps.
func newLedgerWithGenesis(t *testing.T, keyCount int) *testLedger {
	l := newTestLedger(t, 1)
	l.shards[0].backend = memorykv.New()
	l.shards[0].store = records.NewStoreWithLimits(l.shards[0].backend, smallLimits)
	var genesis []records.GenesisRecord
	for index := range keyCount {
		genesis = append(genesis, records.GenesisRecord{Key: fmt.Appendf(nil, "job/%05d", 3*index), Value: []byte("imported")})
	}
	require.Value(l.shards[0].store.InstallGenesisRecords(collectionID, genesis))
	return l
}

func (l *testLedger) computeBase(expiry snapshot.TombstoneExpiry) (computed *wire.Snapshot) {
	store, point := l.shards[0].store, expiry[len(expiry)-1]
	require.NoError(l.t, store.Sync(collectionID))
	builder := require.Value(store.NewSnapshotBuilder(collectionID, &wire.Snapshot{
		Height: point.Height, Position: point.Position, ChunkCost: 4 << 10, Base: &wire.BaseOrigin{TombstoneExpiry: expiry},
	}))
	for computed == nil {
		computed = require.Value(builder.RunStep())
	}
	return computed
}

func (l *testLedger) installBase(base *wire.Snapshot) {
	installer := require.Value(l.shards[0].store.NewBaseInstaller(collectionID, base))
	for isInstalled := false; !isInstalled; {
		isInstalled = require.Value(installer.RunStep())
	}
}

// answerWithExpiry returns the page of request, and the page of a second copy, whose size depends on the work of the first.
func (l *testLedger) answerWithExpiry(request *wire.Query, expiry snapshot.TombstoneExpiry, queryCount int) (first, second *wire.QueryPage) {
	budget, pages := query.NewBudget(queryCount), [2]wire.QueryPage{}
	for index := range pages {
		result := require.Value(budget.Answer(request, query.Source{
			Storage: l.shards[0], Horizon: l.position, HasReverseScans: true, HasScanRanges: true, EarliestPosition: expiry.GetPosition(), TombstoneExpiry: expiry,
		}))
		require.NoError(l.t, pages[index].UnmarshalVT(result.Values[0].Data))
	}
	return &pages[0], &pages[1]
}

func drawQuery(random *rand.Rand, keyCount int, firstPosition, lastPosition uint64) *wire.Query {
	key := fmt.Appendf(nil, "job/%05d", random.IntN(keyCount))
	request := &wire.Query{Position: new(firstPosition + random.Uint64N(lastPosition-firstPosition+1))}
	switch kind := random.IntN(4); kind {
	case 0:
		request.Kind = &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{key}}}
	case 1:
		request.Kind = &wire.Query_History{History: &wire.HistoryQuery{Key: key}}
	default:
		request.Kind = &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("job/"), Start: key}}
		request.GetScan().ProtoReflect().SetUnknown(wire.AppendEncoded(wire.Encode(&wire.ScanOrder{IsReversed: kind == 2}), &wire.ScanRange{SplitCount: 3}))
	}
	return request
}

func TestPagesAndBasesDoNotDependOnInstalledBase(t *testing.T) {
	const keyCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	// The second ledger installs each base, and the third every other one.
	ledgers := []*testLedger{newLedgerWithGenesis(t, keyCount/3), newLedgerWithGenesis(t, keyCount/3), newLedgerWithGenesis(t, keyCount/3)}
	reference := ledgers[0]
	addBlocks := func() {
		for range 10 {
			writes, firstIndex := map[string][]byte{}, random.IntN(keyCount)
			for range 600 {
				key := fmt.Sprintf("job/%05d", (firstIndex+random.IntN(400))%keyCount)
				if writes[key] = nil; random.IntN(8) == 0 {
					writes[key] = make([]byte, 1+random.IntN(50))
				}
			}
			for _, l := range ledgers {
				l.addBlock(transaction{writes: writes})
			}
		}
	}
	var expiry snapshot.TombstoneExpiry
	comparePages := func(l *testLedger, queryCount int) {
		for range queryCount {
			request := drawQuery(random, keyCount, expiry.GetPosition()+1, l.position)
			expected, expectedSecond := reference.answerWithExpiry(request, expiry, 64)
			if actual, second := l.answerWithExpiry(request, expiry, 64); !bytes.Equal(wire.Encode(actual), wire.Encode(expected)) || !bytes.Equal(wire.Encode(second), wire.Encode(expectedSecond)) {
				t.Fatalf("with a base, %v returned\n%v\nexpected\n%v", request, actual, expected)
			}
		}
	}
	addBlocks()
	for step := range 6 {
		expiry = expiry.AddPoint(&wire.HorizonPoint{Height: reference.height, Position: reference.position, LogTimeNs: random.Int64()})
		addBlocks()
		expected := reference.computeBase(expiry)
		for index, l := range ledgers[1:] {
			comparePages(l, 50)
			if base := l.computeBase(expiry); !bytes.Equal(base.Root, expected.Root) {
				t.Fatalf("base %d has another root on ledger %d", step, index+1)
			} else if index == 0 || step%2 == 0 {
				l.installBase(base)
			}
			for store := l.shards[0].store; store.NeedsMaintenance(); require.NoError(t, store.Maintain()) {
				comparePages(l, 2)
			}
			comparePages(l, 50)
		}
	}
}

func TestDeletedKeysLeaveScansAndBases(t *testing.T) {
	const keyCount = 40_000
	l, writes := newLedgerWithGenesis(t, 0), map[string][]byte{"job/open": []byte("open")}
	for index := range keyCount {
		writes[fmt.Sprintf("job/%05d", index)] = nil
	}
	l.addBlock(transaction{writes: writes})
	var expiry snapshot.TombstoneExpiry
	for step, maxKeptCount := range []int{keyCount / 48, keyCount / 1500, 0} {
		expiry = expiry.AddPoint(&wire.HorizonPoint{Height: l.height, Position: l.position, LogTimeNs: int64(step)})
		l.addBlock(transaction{})
		scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("job/")}}}
		if page, _ := l.answerWithExpiry(scan, expiry, 2); page.RowCount != 1 {
			t.Errorf("after move %d the first page has %d rows, expected 1", step, page.RowCount)
		}
		// Without the base, a page must still end after a bounded number of tombstones.
		if page, _ := l.answerWithExpiry(scan, expiry, 128); step == 0 && (!page.IsTruncated || string(page.ResumeKey) > "job/04000") {
			t.Errorf("a small page ended at %q, expected a key before job/04000", page.ResumeKey)
		}
		base := l.computeBase(expiry)
		if keptCount := int(base.Cost)/(32+len("job/00000")) - 1; keptCount > maxKeptCount {
			t.Errorf("base %d keeps %d tombstones, expected at most %d", step, keptCount, maxKeptCount)
		}
		l.installBase(base)
	}
}

// A shard that was down for longer than the retention answers the first round after the others' horizon has left the retention.
func TestScanPageWithoutExpiredTombstoneHoldsAtNoEarlierPosition(t *testing.T) {
	l := newLedgerWithGenesis(t, 0)
	l.addBlock(transaction{writes: map[string][]byte{"job/1": []byte("open")}})
	otherHorizon := l.position
	l.addBlock(transaction{writes: map[string][]byte{"job/1": nil}})
	expiry := snapshot.TombstoneExpiry{{Height: l.height, Position: l.position}}
	l.addBlock(transaction{})
	for _, isReversed := range []bool{false, true} {
		reader := query.NewScanReader(query.Scope{ShardCount: 2}, []byte("job/"), nil)
		reader.IsReversed = isReversed
		latePage, _ := l.answerWithExpiry(reader.BuildQueries()[0], expiry, 2)
		require.Value(reader.AddAnswers([]query.Answer{{Page: latePage}, {Page: &wire.QueryPage{Horizon: otherHorizon, IsReversed: isReversed}}}))
		if len(reader.BuildQueries()) == 0 {
			t.Errorf("isReversed %t: the scan at position %d is complete without the record that existed there", isReversed, *reader.Position)
		}
	}
}

// holdBackBase tells the first shard of a base with expiry that it does not install, and completes the maintenance.
func (l *testLedger) holdBackBase(expiry snapshot.TombstoneExpiry) {
	store := l.shards[0].store
	require.NoError(l.t, store.SetExpiryHorizon(collectionID, 0, &wire.Snapshot{Base: &wire.BaseOrigin{TombstoneExpiry: expiry}}))
	for store.NeedsMaintenance() {
		require.NoError(l.t, store.Maintain())
	}
}

// addFlushingBlocks moves the earlier writes to tables. A scan passes the tombstones of a memtable one at a time.
func (l *testLedger) addFlushingBlocks() {
	for range 4000 {
		l.addBlock(transaction{writes: map[string][]byte{fmt.Sprint("other/", l.height): {1}}})
	}
}

// holdBackTombstones writes one record among keyCount deleted ones, and returns the expiry of the third base that is held back.
func (l *testLedger) holdBackTombstones(keyCount int) (expiry snapshot.TombstoneExpiry) {
	for firstIndex := 0; firstIndex < keyCount; firstIndex += 1000 {
		writes := map[string][]byte{"job/25000+": []byte("open")}
		for index := range 1000 {
			writes[fmt.Sprintf("job/%05d", firstIndex+index)] = nil
		}
		l.addBlock(transaction{writes: writes})
	}
	for step := range 3 {
		expiry = expiry.AddPoint(&wire.HorizonPoint{Height: l.height, Position: l.position, LogTimeNs: int64(step)})
		l.addFlushingBlocks()
		l.holdBackBase(expiry)
	}
	return expiry
}

// checkScanWork scans the records of holdBackTombstones in both directions.
func (l *testLedger) checkScanWork(expiry snapshot.TombstoneExpiry) error {
	const maxMoveCount = 300
	for _, isReversed := range []bool{false, true} {
		scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("job/")}}}
		scan.GetScan().ProtoReflect().SetUnknown(wire.Encode(&wire.ScanOrder{IsReversed: isReversed}))
		l.shards[0].moveCount = 0
		if page, _ := l.answerWithExpiry(scan, expiry, 2); page.RowCount != 1 {
			return fmt.Errorf("isReversed %t: the scan returned %d rows, expected 1", isReversed, page.RowCount)
		}
		if moveCount := l.shards[0].moveCount; moveCount > maxMoveCount {
			return fmt.Errorf("isReversed %t: the scan took %d moves, expected at most %d", isReversed, moveCount, maxMoveCount)
		}
	}
	return nil
}

func TestScanWorkDoesNotGrowWithTombstonesOfHeldBackBases(t *testing.T) {
	for _, keyCount := range []int{5000, 50_000} {
		l := newLedgerWithGenesis(t, 0)
		if err := l.checkScanWork(l.holdBackTombstones(keyCount)); err != nil {
			t.Errorf("%d tombstones: %v", keyCount, err)
		}
	}
}

// The deleted ranges are only in memory.
func TestKnownBugScanAfterRestartPassesEachHeldBackTombstone(t *testing.T) {
	l := newLedgerWithGenesis(t, 0)
	expiry := l.holdBackTombstones(5000)
	require.NoError(t, l.shards[0].store.Sync(collectionID))
	l.shards[0].store = records.NewStoreWithLimits(l.shards[0].backend, smallLimits)
	require.ExpectFailure(t, l.checkScanWork(expiry), "moves")
	l.holdBackBase(expiry)
	require.NoError(t, l.checkScanWork(expiry))
}

// The versions of a fetched base pass no memtable, so they split no range.
func TestDeletedRangesHideNoRecordOfFetchedBase(t *testing.T) {
	peer, subject := newLedgerWithGenesis(t, 0), newLedgerWithGenesis(t, 0)
	subject.holdBackTombstones(5000)
	expiry := peer.holdBackTombstones(5000)
	peer.addBlock(transaction{writes: map[string][]byte{"job/03000": {1}}})
	expiry = expiry.AddPoint(&wire.HorizonPoint{Height: peer.height, Position: peer.position})
	base, source := peer.computeBase(expiry), peer.shards[0].store
	receiver := require.Value(subject.shards[0].store.NewSnapshotReceiver(collectionID, base, require.Value(source.GetSnapshotChunkList(collectionID, base.Height))))
	for _, index := range receiver.ListMissingChunks() {
		reader := require.Value(source.NewSnapshotChunkReader(collectionID, base.Height, index))
		var chunk []byte
		for err := error(nil); chunk == nil; require.NoError(t, err) {
			chunk, _, err = reader.RunStep()
		}
		require.NoError(t, receiver.AddChunk(index, bytes.Clone(chunk)))
	}
	require.NoError(t, receiver.Install(nil, nil))
	subject.height, subject.position = peer.height, peer.position
	scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("job/")}}}
	if page, _ := subject.answerWithExpiry(scan, expiry, 2); page.RowCount != 2 {
		t.Errorf("the scan returned %d rows, expected 2", page.RowCount)
	}
}

// Deletes cover long ranges, into which later blocks write single keys. Some queries have the previous expiry, as those of a dependent that lags.
func TestPagesDoNotDependOnDeletedRanges(t *testing.T) {
	const keyCount = 6000
	random := rand.New(rand.NewPCG(3, 4))
	reference, subject := newLedgerWithGenesis(t, keyCount/3), newLedgerWithGenesis(t, keyCount/3)
	store := subject.shards[0].store
	var expiries []snapshot.TombstoneExpiry
	var expiry snapshot.TombstoneExpiry
	var bases []*wire.Snapshot
	for step := range 10 {
		for blockIndex := range 12 {
			writes, firstIndex := map[string][]byte{}, random.IntN(keyCount)
			for index := 0; index < 900 && blockIndex < 8 && step%4 == 0; index++ {
				writes[fmt.Sprintf("job/%05d", (firstIndex+index)%keyCount)] = nil
			}
			for index := range 700 {
				writes[fmt.Sprint("other/", step, blockIndex, index)] = []byte{1}
			}
			writes[fmt.Sprintf("job/%05d", random.IntN(keyCount))] = [][]byte{nil, {1}}[random.IntN(2)]
			reference.addBlock(transaction{writes: writes})
			subject.addBlock(transaction{writes: writes})
			// The maintenance stops at any step, so that flushes interrupt a pass.
			for count := random.IntN(150); count > 0 && store.NeedsMaintenance(); count-- {
				require.NoError(t, store.Maintain())
			}
			for index := 0; index < 8 && step > 0; index++ {
				used := expiries[max(len(expiries)-1-index%2, 0)]
				request := drawQuery(random, keyCount, expiry.GetPosition()+1, subject.position)
				expected, expectedSecond := reference.answerWithExpiry(request, used, 64)
				if actual, second := subject.answerWithExpiry(request, used, 64); !bytes.Equal(wire.Encode(actual), wire.Encode(expected)) || !bytes.Equal(wire.Encode(second), wire.Encode(expectedSecond)) {
					t.Fatalf("in step %d, %v returned\n%v\nexpected\n%v", step, request, actual, expected)
				}
			}
		}
		expiry = expiry.AddPoint(&wire.HorizonPoint{Height: subject.height, Position: subject.position, LogTimeNs: random.Int64()})
		expiries, bases = append(expiries, expiry), append(bases, subject.computeBase(expiry))
		require.NoError(t, store.SetExpiryHorizon(collectionID, 0, bases[step]))
		if step == 6 {
			subject.installBase(bases[1])
		}
	}
	if moveCount, referenceCount := subject.shards[0].moveCount, reference.shards[0].moveCount; moveCount > referenceCount*3/4 {
		t.Errorf("the queries took %d moves, and %d without deleted ranges; expected at most three quarters", moveCount, referenceCount)
	}
}
