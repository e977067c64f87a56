package executor

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/prepare"
	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// newQueryRequest returns a submission to shard 0 of a scan of the documents of "all", a feed of it, and a malformed query.
func (l *testLog) newQueryRequest() *request {
	var transactions []*contract.Transaction
	for _, body := range []*wire.Query{
		{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("document/")}}}, {Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{}}}, {},
	} {
		if l.keyCount++; l.dependency != nil {
			body.Collection = uint64(l.dependency.collection.ID)
		}
		encoded := wire.Encode(&wire.Transaction{IdempotencyKey: fmt.Append(nil, l.keyCount), Query: body})
		transactions = append(transactions, require.Value(contract.Parse(encoded)))
	}
	return l.sealDraft(l.newDraft(maker, transactions...))
}

func (w *world) requireFullPages(log *testLog, r *request) {
	w.t.Helper()
	receipts := w.collectReceipts(log)[r]
	if len(receipts) != 3 || receipts[2].Result.Reason != wire.Reason_REASON_MALFORMED {
		w.t.Fatalf("%s: %d receipts, expected two pages and a malformed query", log.collection.Name, len(receipts))
	}
	for index := range 2 {
		var page wire.QueryPage
		require.NoError(w.t, page.UnmarshalVT(receipts[index].Result.Values[0].Data))
		if rows := require.Value(query.AppendRows(nil, &page)); len(rows) == 0 || index == 0 && len(rows[0].Data) != ledger.MaxValueBytes {
			w.t.Fatalf("%s: page %d has %d rows of %d bytes", log.collection.Name, index, len(rows), len(page.Rows))
		}
	}
}

func TestOmittedPagesAreComputedAgain(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getLargeFixture(), 1, maker)
	lagging, silent := w.network.FindHost(getExecutorID(0, 0)), w.network.FindHost(getExecutorID(0, 1))
	lagging.Crash()
	w.commitRandomBlocks(20)
	requests := map[*testLog]*request{}
	for _, log := range []*testLog{w.all, w.private} {
		requests[log] = log.newQueryRequest()
		w.commitBlock(log, log.newRequest(newAdd(formatBalanceKey(w.findIndexes(0, 1)[0]), 1)), requests[log], log.newQueryRequest())
		w.waitUntilIdle()
		w.requireFullPages(log, requests[log])
		encoded, _, err := records.NewStore(w.stores[silent.GetID()]).GetBlock(uint64(log.collection.ID), log.header.Height)
		if err != nil || len(encoded) == 0 || len(encoded) > 8<<10 {
			t.Fatalf("the record of a block with two large pages has %d bytes, error %v", len(encoded), err)
		}
	}
	w.commitRandomBlocks(100)
	w.waitUntilIdle()

	// The filters lose all shares. One executor must send them again, and another executes the queries only now.
	silent.Crash()
	w.loseShares()
	lagging.Restart()
	w.network.FindHost(getExecutorID(0, 2)).Restart()
	w.waitUntilIdle()
	for log, r := range requests {
		w.requireFullPages(log, r)
	}
}

// A dependency's versions are readable before its block record, which a feed needs, is stored.
func TestFeedOfDependencyWaitsForBlockRecords(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.network.MaxJobDelay = 20 * time.Millisecond
	key := formatBalanceKey(w.findIndexes(0, 1)[0])
	for round := range 40 {
		// A block with a query is stored by a job of its own.
		w.commitBlock(w.all, w.all.newRequest(newPut(key, bytes.Repeat([]byte{'1'}, round+1))), w.all.newQueryRequest())
		r := w.private.newQueryRequest()
		w.commitBlock(w.private, r)
		w.waitUntilIdle()
		w.requireFullPages(w.private, r)
	}
}

// omitStoredPages stores the bundle of log's last block, which has only the query request r, as format 1 does.
func (w *world) omitStoredPages(id ledger.NodeID, log *testLog, r *request) {
	store, collection := w.findPipeline(id, log).worker.store, uint64(log.collection.ID)
	var stored wire.BlockRecord
	var bundle wire.Bundle
	encoded, _, err := store.GetBundle(collection, log.header.Height)
	require.NoError(w.t, errors.Join(err, stored.UnmarshalVT(encoded), bundle.UnmarshalVT(stored.BundleBody)))
	clear(bundle.Submissions[0].Replies[:2])
	stored.BundleBody = wire.Encode(&bundle)
	stored.Queries = []*wire.StoredQueries{{Submission: r.Encoded, FirstPosition: log.header.FirstPosition, Indexes: []uint32{0, 1}}}
	require.NoError(w.t, store.Update(collection, func(batch *records.Batch) { batch.PutBundle(log.header.Height, &stored) }))
}

// newWorldWithChangedPage restarts an executor that must send the pages of block 2 again. The changed record stands for a
// program whose pages differ from those of the one that wrote the store.
func newWorldWithChangedPage(t *testing.T, omitsPages bool) (w *world, c *channel, changed ledger.NodeID) {
	w, changed = newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	w.commitBlock(w.all, w.all.newRequest(newAdd(formatBalanceKey(w.findIndexes(0, 1)[0]), 1)))
	r := w.all.newQueryRequest()
	w.commitBlock(w.all, r)
	if w.waitUntilIdle(); omitsPages {
		w.omitStoredPages(changed, w.all, r)
	}
	require.NoError(t, records.NewStore(w.stores[changed]).Update(uint64(w.all.collection.ID), func(batch *records.Batch) {
		batch.PutWrites(0, []*wire.RecordWrite{{Key: []byte("document/"), Position: 1, Data: []byte("new")}})
	}))
	c = w.channels[slices.IndexFunc(w.channels, func(c *channel) bool { return c.log == w.all })]
	c.next, c.signers, c.releases = 1, map[uint64]map[ledger.NodeID]bool{}, map[uint64]*wire.Release{}
	for _, index := range []int{0, 1} {
		w.network.FindHost(getExecutorID(0, index)).Restart()
	}
	w.network.FindHost(getExecutorID(0, 2)).Crash()
	w.network.RunFor(time.Minute)
	return w, c, changed
}

func TestStoredPagesAreNotComputedAgain(t *testing.T) {
	if _, c, changed := newWorldWithChangedPage(t, false); !c.signers[2][changed] {
		t.Errorf("the releases have the signers %v, expected %s for both", c.signers, changed)
	}
}

func TestOmittedPagesOfDeclinedBodyAreNotComputedAgain(t *testing.T) {
	w, _, changed := newWorldWithChangedPage(t, true)
	firstBodyHeight, shareCount := uint64(3), 0
	w.network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		if ack := message.GetAck(); ack != nil && to.GetID() == changed {
			ack.FirstBodyHeight = firstBodyHeight
		}
		if from.GetID() != changed || message.GetRelease() == nil {
			return true
		}
		shareCount++
		return false
	}
	w.runUntil("the share of release 2 is sent", func() bool { return shareCount > 0 })
	firstBodyHeight = 0
	w.network.RunFor(10 * time.Second)
	shareCount = 0
	if w.network.RunFor(time.Minute); shareCount > 0 {
		t.Errorf("%d shares were sent after the filters needed the body again, expected 0", shareCount)
	}
}

func TestPageThatDiffersIsNeitherSentNorFatal(t *testing.T) {
	w, c, changed := newWorldWithChangedPage(t, true)
	if require.NoError(t, w.network.CheckFailures()); !c.signers[1][changed] || c.signers[2][changed] || len(c.signers[2]) != 1 {
		t.Errorf("the releases have the signers %v, expected %s for the first only", c.signers, changed)
	}
}

// A page from an incomplete dependency could also end in kv.ErrInconsistent.
func TestOmittedPageWaitsForItsDependency(t *testing.T) {
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	w.commitBlock(w.all, w.all.newRequest(newAdd(formatBalanceKey(w.findIndexes(0, 1)[0]), 1)))
	r := w.private.newQueryRequest()
	w.commitBlock(w.private, r)
	w.waitUntilIdle()
	w.omitStoredPages(getExecutorID(0, 0), w.private, r)
	p := w.network.FindHost(getExecutorID(0, 0)).GetMachine().(*Executor).pipelinesByID[w.private.collection.ID]
	position := w.all.header.GetLastPosition()
	var sessions release.StoredSessions
	_, err := p.worker.releases.LoadReleases(1, 2, 0, nil, sessions)
	missing, lacksSessions := errors.AsType[*release.MissingSessionsError](err)
	if !lacksSessions {
		t.Fatalf("without sessions, the error is %v", err)
	}
	sessionSource{p.worker, p.sessions}.resolveCommitted(missing.Header, missing.Encapsulations, func(open prepare.OpenFunc) { sessions = release.StoredSessions{Height: 1, Open: open} })
	for end, expected := range map[uint64]error{position: release.ErrDependencyBehind, position + 1: nil} {
		if _, err := p.worker.releases.LoadReleases(1, 2, 0, release.StoredEnds{w.all.collection.ID: end}, sessions); !errors.Is(err, expected) {
			t.Errorf("with the dependency stored before position %d, the error is %v, expected %v", end, err, expected)
		}
	}
}

// A program with stricter checks may refuse a stored query on every executor at once.
func TestStoredQueryThatIsRefusedIsNoCorruption(t *testing.T) {
	w, id := newWorld(t, getCheckpointFixture(), 1, maker), getExecutorID(0, 0)
	r := w.all.newQueryRequest()
	w.commitBlock(w.all, r)
	w.waitUntilIdle()
	r.Encoded = []byte("refused")
	w.omitStoredPages(id, w.all, r)
	_, err := w.findPipeline(id, w.all).worker.releases.LoadReleases(1, 2, 0, nil, release.StoredSessions{Height: 1})
	if err == nil || errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("error is %v, expected one that is no corruption", err)
	}
}
