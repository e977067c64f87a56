package apply

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// format1Transaction has the client ID and the idempotency key {id}.
type format1Transaction struct {
	company  uint32
	name     string
	id       byte
	hasWrite bool
}

// format1Log holds completed runs of format 1.
type format1Log struct {
	runs         []*Run
	lastPosition uint64
}

func (l *format1Log) startRun(timestamp time.Duration, transactionCount int) *Run {
	header := &ledger.Header{Header: wire.Header{
		Height: uint64(len(l.runs) + 1), FirstPosition: l.lastPosition + 1, TimestampNs: int64(timestamp),
		Sections: []*wire.SectionSummary{{TransactionCount: uint32(transactionCount)}},
	}}
	return &Run{Block: &plan.Block{Header: header, Scope: plan.Scope{HasFormat1Outcomes: true}}}
}

func (l *format1Log) appendBlock(timestamp time.Duration, transactions ...format1Transaction) {
	r := l.startRun(timestamp, len(transactions))
	r.environment.Rules = ledger.Format1.GetRules()
	for _, t := range transactions {
		l.lastPosition++
		r.addWrite(records.NamespaceSystem, plan.BuildFormat1OutcomeKey(contract.ClientID{t.id}, []byte{t.id}), l.lastPosition, []byte{t.id})
		if t.hasWrite {
			r.addWrite(records.NamespaceUser, []byte("balance"), l.lastPosition, nil)
			r.changes.AddTransaction(l.lastPosition, t.company, t.name, nil)
		}
	}
	if key, data := r.changes.BuildSummary(r.Block.Header); key != nil {
		r.addWrite(records.NamespaceSummary, key, l.lastPosition, data)
	}
	l.runs = append(l.runs, r)
}

// startFormat2 stores the first storedCount runs, and returns the run that has written the client index.
func (l *format1Log) startFormat2(t *testing.T, storedCount int) *Run {
	r := l.startRun(1000*time.Hour, 1)
	r.loader = Loader{Store: records.NewStore(memorykv.New()), Collection: 1}
	for _, run := range l.runs[:storedCount] {
		require.NoError(t, r.loader.Store.Update(1, func(batch *records.Batch) {
			header := &run.Block.Header.Header
			batch.PutEncodedWrites(header.Height, run.GetEncodedWrites())
			batch.PutBlock(header.Height, wire.Encode(&wire.BlockRecord{Header: wire.Encode(header)}))
		}))
	}
	for _, run := range l.runs[storedCount:] {
		r.loader = r.loader.includeWrites(run)
	}
	r.environment.Rules = ledger.Format2.GetRules()
	require.NoError(t, r.writeClientIndex(l.runs[storedCount:]))
	return r
}

// listFoundIDs returns the IDs whose outcomes the client ID {0} of name finds.
func (l *format1Log) listFoundIDs(t *testing.T, storedCount int, company uint32, name string) (ids []byte) {
	r := l.startFormat2(t, storedCount)
	for id := range byte(100) {
		lookup := plan.SiblingLookup{NameHash: submission.ComputeNameHash(company, name), IdempotencyKey: []byte{id}}
		list := plan.LoadList{Keys: []plan.Key{{Name: lookup.EncodeKey(), Space: plan.SpaceSystem, Need: plan.NeedData}}}
		ids = append(ids, require.Value(r.loader.includeWrites(r).loadValues(list, Snapshot{Rules: ledger.Format2.GetRules(), Position: l.lastPosition}))[0].Data...)
	}
	return ids
}

func TestClientIndexHasRecentIDsOfEachName(t *testing.T) {
	var log format1Log
	log.appendBlock(0, format1Transaction{maker, "app", 1, true})
	log.appendBlock(time.Second, format1Transaction{maker, "app", 2, true})
	log.appendBlock(time.Second+ledger.OutcomeRetention,
		format1Transaction{maker, "app", 3, true}, format1Transaction{maker, "refused", 4, false}, format1Transaction{maker, "app", 5, true},
		format1Transaction{supplier, "app", 6, true}, format1Transaction{maker, "other", 7, true})
	log.appendBlock(500 * time.Hour)
	for storedCount := range len(log.runs) + 1 {
		for _, client := range []struct {
			company  uint32
			name     string
			expected []byte
		}{{maker, "app", []byte{2, 3, 5}}, {supplier, "app", []byte{6}}, {maker, "other", []byte{7}}} {
			if ids := log.listFoundIDs(t, storedCount, client.company, client.name); !slices.Equal(ids, client.expected) {
				t.Errorf("with %d stored blocks, client %+v finds the IDs %v", storedCount, client, ids)
			}
		}
	}
}

func TestClientIndexKeepsLatestIDsOfName(t *testing.T) {
	var log format1Log
	for id := range byte(maxIndexedIDsPerName + 1) {
		log.appendBlock(0, format1Transaction{maker, "app", id + 1, true})
	}
	if ids := log.listFoundIDs(t, len(log.runs), maker, "app"); len(ids) != maxIndexedIDsPerName || ids[0] != 2 {
		t.Errorf("the IDs are %v, expected the last %d", ids, maxIndexedIDsPerName)
	}
}

func TestBlockOfClientIndexAnswersNoOutcomeQuery(t *testing.T) {
	var log format1Log
	log.appendBlock(0, format1Transaction{maker, "app", 1, true})
	r := log.startFormat2(t, 1)
	r.state = &State{}
	// The read marker gives a query that is not deferred another reason.
	section := &sectionRun{values: []*wire.Value{{Exists: true}}}
	body := &contract.Transaction{Query: &wire.Query{Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{}}}}
	if result := require.Value(r.executeTransaction(section, &plan.Transaction{Body: body})).Result; result.Reason != wire.Reason_REASON_RESULT_TOO_LARGE {
		t.Errorf("the result is %v, expected one that clients retry", result)
	}
}
