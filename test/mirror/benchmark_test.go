package mirror

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

// BenchmarkMirror times the command on a snapshot, on a backlog of transactions that each write 100 bytes under a random key, and on ten of them.
func BenchmarkMirror(b *testing.B) {
	const recordCount, changeCount = 500_000, 200_000
	s := startSource(b, recordCount)
	writeChanges := func(count int) string {
		var writers errgroup.Group
		writers.SetLimit(4096)
		for range count {
			writers.Go(func() error {
				operation := client.Put(fmt.Sprint("lot/", rand.N(changeCount)), []byte(strings.Repeat("v", 100)))
				_, err := s.ledger.Submit(b.Context(), client.Transaction{Collection: collection, Operations: []client.Operation{operation}})
				return err
			})
		}
		require.NoError(b, writers.Wait())
		return fmt.Sprint(require.Value(s.ledger.GetPosition(b.Context(), collection)))
	}
	backlogEnd, smallEnd := writeChanges(changeCount), writeChanges(10)
	for _, driver := range []string{"sqlite", "pgx"} {
		b.Run(driver, func(b *testing.B) {
			location, _ := startDatabase(b, driver)
			measureSeconds := func(position string) float64 {
				startedAt := time.Now()
				s.startMirror(b, location, "--until", position).WaitForSuccess()
				return time.Since(startedAt).Seconds()
			}
			b.ReportMetric(recordCount/measureSeconds("0"), "snapshot-records/s")
			b.ReportMetric(changeCount/measureSeconds(backlogEnd), "changes/s")
			b.ReportMetric(1000*measureSeconds(smallEnd), "ms/10-changes")
		})
	}
}
