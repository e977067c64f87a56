package executor

// This file records v0.3.0.json.gz. Copy it into internal/executor of that release; see test/compatibility/README.md.

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

type mergedExecutor struct {
	Config, Delivery []byte
	Entries          []kv.Entry
	Files            map[string][]byte
}

func TestRecordMergedIndex(t *testing.T) {
	w := newWorld(t, newFixture(crypto.NewSuite(), 1, 8<<10, 0), 1, maker, supplier)
	first := w.all.sealAtCurrentTime(buildTransaction("daily-report", newPut([]byte("report"), []byte("done"))))
	claim := *w.all.newClaim(first, first.draft.Transactions[0].GetClaimDigest()).draft
	claim.Expiry = simnet.StartTime.Add(testLifetime)
	w.requireApplied("the claim", w.executeBlock(w.all, w.all.sealDraft(&claim))[0])
	w.requireApplied("the first use", w.executeBlock(w.all, first)[0])
	w.advanceLogTime(lastOutcomeTime+time.Minute, 0)
	// The supplier's executors restart too often to learn which records have expired.
	for index := range 80 {
		for _, id := range w.Parameters.ListExecutors(ledger.ClusterID{Company: supplier}) {
			w.restartWithConfig(id, nil)
		}
		var operations []*wire.Operation
		for offset := range 40 {
			operations = append(operations, newPut(formatDocumentKey(40*index+offset), nil))
		}
		w.executeBlock(w.all, w.all.sealAtCurrentTime(w.all.newTransaction(operations...)))
	}
	var executors []*mergedExecutor
	for _, id := range w.executors {
		e, store := &mergedExecutor{Config: wire.Encode(w.findConfig(id)), Files: map[string][]byte{}}, w.stores[id].Clone()
		require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
			e.Entries = append(e.Entries, kv.Entry{Key: append([]byte{}, entry.Key...), Version: entry.Version, Value: append([]byte{}, entry.Value...)})
			return true
		}))
		for _, name := range require.Value(store.GetFiles().List("")) {
			file := require.Value(store.GetFiles().Open(name))
			e.Files[name] = make([]byte, file.GetSize())
			require.NoError(t, file.ReadAt(e.Files[name], 0))
		}
		executors = append(executors, e)
	}
	w.executeBlock(w.all, w.all.sealAtCurrentTime(buildTransaction("daily-report", newPut([]byte("payment"), []byte("100")))))
	for index, id := range w.executors {
		for _, c := range w.channels {
			if c.log == w.all && c.cluster == id.Cluster() {
				executors[index].Delivery = wire.Encode(c.deliveries[len(c.deliveries)-1])
			}
		}
		if isApplied := w.readRecord(w.all, id, []byte("payment")).Exists; isApplied != (id.Cluster().Company == supplier) {
			t.Errorf("%s has applied the second use: %t, expected that only at the supplier", id, isApplied)
		}
	}
	file := require.Value(os.Create("v0.3.0.json.gz"))
	writer := require.Value(gzip.NewWriterLevel(file, gzip.BestCompression))
	require.NoError(t, json.NewEncoder(writer).Encode(executors))
	require.NoError(t, writer.Close())
	require.NoError(t, file.Close())
}
