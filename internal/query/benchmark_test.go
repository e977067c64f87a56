package query_test

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// BenchmarkFullPage times one page that uses up its work, on disk, for each way of using it up.
func BenchmarkFullPage(b *testing.B) {
	scan := &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{}}}
	history := &wire.Query{Kind: &wire.Query_History{History: &wire.HistoryQuery{Key: []byte("key/000000")}}}
	feed := &wire.Query{Kind: &wire.Query_Feed{Feed: &wire.FeedQuery{}}}
	for _, c := range []struct {
		name                                   string
		request                                *wire.Query
		blockCount, transactionCount, keyCount int
		value                                  []byte
	}{
		{"scan/small", scan, 1, 1, 200_000, []byte("1000")},
		{"scan/1KiB", scan, 1, 1, 30_000, make([]byte, 1<<10)},
		{"scan/tombstones", scan, 1, 1, 200_000, nil},
		{"scan/100 versions", scan, 100, 1, 4000, []byte("1000")},
		{"scan/past", &wire.Query{Position: new(uint64(50)), Kind: scan.Kind}, 100, 1, 4000, []byte("1000")},
		{"history/busy blocks", history, 1000, 100, 1, []byte("1000")},
		{"history/one per block", history, 100_000, 1, 1, []byte("1000")},
		{"feed/busy blocks", feed, 1000, 100, 1, []byte("1000")},
		{"feed/one per block", feed, 100_000, 1, 1, []byte("1000")},
	} {
		b.Run(c.name, func(b *testing.B) {
			backend := require.Value(pebblekv.Open(b.TempDir(), pebblekv.RecordOptions()))
			defer backend.Close()
			l := newTestLedger(b, 1)
			l.shards[0].store = records.NewStore(backend)
			for range c.blockCount {
				transactions := make([]transaction, c.transactionCount)
				for index := range transactions {
					transactions[index] = transaction{author: fmt.Sprint("client-", index), writes: buildWrites(c.keyCount, c.value)}
				}
				l.addBlock(transactions...)
				for l.shards[0].store.NeedsMaintenance() {
					require.NoError(b, l.shards[0].store.Maintain())
				}
			}
			page := l.orderQuery(c.request, 1).Page
			for b.Loop() {
				l.answerAt(query.NewBudget(1), c.request, l.position)
			}
			b.ReportMetric(float64(len(require.Value(query.AppendRows(nil, page)))), "rows")
			b.ReportMetric(float64(page.SizeVT()), "page-bytes")
		})
	}
}

// BenchmarkScatteredScan times one page of 1 KiB values that were written in another order than that of their keys.
func BenchmarkScatteredScan(b *testing.B) {
	const keyCount, primeStride = 100_000, 7919
	backend := require.Value(pebblekv.Open(b.TempDir(), pebblekv.RecordOptions()))
	defer backend.Close()
	l := newTestLedger(b, 1)
	l.shards[0].store = records.NewStore(backend)
	for index := range keyCount {
		key := fmt.Sprintf("key/%06d", index*primeStride%keyCount)
		l.addBlock(transaction{author: "client", writes: map[string][]byte{key: make([]byte, 1<<10)}})
	}
	for index := 0; b.Loop(); index++ {
		scan := &wire.ScanQuery{Start: fmt.Appendf(nil, "key/%06d", index*250%keyCount)}
		l.answerAt(query.NewBudget(1), &wire.Query{Kind: &wire.Query_Scan{Scan: scan}}, l.position)
	}
}

// BenchmarkChangeLog is what a writer pays per transaction if each has another author.
func BenchmarkChangeLog(b *testing.B) {
	names := [...]string{"warehouse-basel/17", "warehouse-lyon/3"}
	var log query.ChangeLog
	for position := uint64(1); b.Loop(); position++ {
		if position%256 == 0 {
			log = query.ChangeLog{}
		}
		log.AddTransaction(position, 1, names[position%2], nil)
	}
}
