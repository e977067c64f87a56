package records

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// BenchmarkOutcomeDays looks up and stores the outcomes of random idempotency keys for four days, at 3,000 a second on a
// machine with 8 GiB. The number of outcomes and the memory are divided by scaleDivisor.
func BenchmarkOutcomeDays(b *testing.B) {
	const scaleDivisor, blockOutcomeCount, secondsPerDay = 64, 250, 25 * 3600
	const outcomesPerDay = 3000 * secondsPerDay / scaleDivisor
	limits := ComputeLimits(8 << 30 / 6)
	store := NewStoreWithLimits(openDiskStore(b).backend, Limits{limits.MemtableBytes / scaleDivisor, limits.TableCacheBytes / scaleDivisor, 1})
	require.Value(store.InstallGenesisRecords(testCollection, nil))
	var position uint64
	for halfDay := uint64(1); halfDay <= 8; halfDay++ {
		var lookupTime time.Duration
		for position < halfDay*outcomesPerDay/2 {
			nowSeconds := position * secondsPerDay / outcomesPerDay
			keys, writes := make([][]byte, blockOutcomeCount), make([]*wire.RecordWrite, blockOutcomeCount)
			for index := range keys {
				position++
				hash, data := sha256.Sum256(binary.BigEndian.AppendUint64(nil, position)), append(AppendExpiry(nil, nowSeconds+secondsPerDay), make([]byte, 40)...)
				keys[index] = hash[:OutcomeKeyBytes]
				writes[index] = &wire.RecordWrite{Namespace: uint32(NamespaceExpiring), Key: keys[index], Position: position, Data: data}
			}
			start := time.Now()
			require.Value(store.GetUnexpiredRecords(testCollection, keys, kv.LatestVersion, nowSeconds))
			lookupTime += time.Since(start)
			require.NoError(b, store.Update(testCollection, func(batch *Batch) { batch.PutWrites(position, writes) }))
			require.NoError(b, store.SetExpiryHorizon(testCollection, nowSeconds))
			finishMaintenance(b, store)
		}
		b.ReportMetric(float64(lookupTime.Microseconds())/(outcomesPerDay/2), fmt.Sprintf("us/lookup@day%.1f", float64(halfDay)/2))
	}
	b.ReportMetric(float64(store.MeasurePermanentBytes(testCollection)-store.MeasureLogBytes(testCollection))/outcomesPerDay, "index-bytes/live-outcome")
}
