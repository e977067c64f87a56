package mirror

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/mirror/postgrestest"
	"pinegate.example/cordon/internal/require"
)

// BenchmarkRandomInserts commits b.N changes of 10 new random keys each, in full batches.
func BenchmarkRandomInserts(b *testing.B) {
	b.Run("sqlite", func(b *testing.B) { measureRandomInserts(b, filepath.Join(b.TempDir(), "mirror.db")) })
	b.Run("postgresql", func(b *testing.B) { measureRandomInserts(b, postgrestest.StartServer(b)) })
}

func measureRandomInserts(b *testing.B, location string) {
	const writeCount, valueBytes = 10, 200
	d := openOnceStarted(b, location)
	b.ResetTimer()
	require.Value(d.connections.Exec("INSERT INTO cordon_progress VALUES ('maker', '', 0, NULL)"))
	source, random := Source{Query: client.Query{Collection: "maker"}}, rand.NewChaCha8([32]byte{})
	pending := newBatch(source)
	for position := range uint64(b.N) {
		change := client.Change{ID: client.ID{Position: position + 1}}
		for range writeCount {
			value := client.Value{Exists: true, Position: position + 1, Data: make([]byte, valueBytes)}
			_, _ = random.Read(value.Data)
			change.Writes = append(change.Writes, client.Record{Key: fmt.Sprintf("document/{%d}", random.Uint64()), Value: value})
		}
		if pending.addChange(change); pending.byteCount >= maxFeedBatchBytes || position+1 == uint64(b.N) {
			require.NoError(b, d.commitBatch(b.Context(), pending, progress{}, progress{}))
			pending = newBatch(source)
		}
	}
	b.ReportMetric(float64(writeCount*b.N)/b.Elapsed().Seconds(), "records/s")
}
