package records

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

func TestRepairNeedsAtMostQuarterOfStableLog(t *testing.T) {
	const valueBytes = 500
	backend, limits := memorykv.New(), Limits{MemtableBytes: 32 << 10}
	store, directory := NewStoreWithLimits(backend, limits), backend.GetFiles()
	for position := uint64(1); position <= 1000; position++ {
		writes := []*wire.RecordWrite{{Key: []byte{0xf0}, Position: position, Data: make([]byte, valueBytes)}}
		require.NoError(t, store.Update(1, func(batch *Batch) { batch.PutWrites(position, writes) }))
		sizes, logBytes := map[string]uint64{}, uint64(0)
		for _, name := range require.Value(directory.List(kindValues)) {
			sizes[name] = uint64(require.Value(directory.Open(name)).GetSize())
			logBytes += sizes[name]
		}
		if actual, limit := ComputeRepairBytes(sizes, 0), max(logBytes/4, uint64(limits.MemtableBytes)+4*valueBytes); actual > limit {
			t.Fatalf("a log of %d bytes needs %d for a repair, expected at most %d", logBytes, actual, limit)
		}
	}
}
