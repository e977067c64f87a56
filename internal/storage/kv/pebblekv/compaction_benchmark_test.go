package pebblekv

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"pinegate.example/cordon/internal/require"
)

// BenchmarkOrdererCompactions writes the records of b.N blocks of 15 collections, as an orderer does, and reports how often
// the tables are written. Copies of bodies and replaced votes fill the rest of each memtable, so it is flushed early.
func BenchmarkOrdererCompactions(b *testing.B) {
	const collectionCount, blocksPerMemtable, readCount = 15, 1400, 10_000
	options := LogOptions().buildPebbleOptions()
	options.DisableWAL = true
	database := require.Value(pebble.Open(b.TempDir(), options))
	defer database.Close()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 260)
	var heights [collectionCount]uint64
	for index := range b.N {
		collection := random.Uint64() % collectionCount
		heights[collection]++
		_, _ = random.Read(value)
		setRecord := func(kind byte, suffix []byte, version uint64, valueBytes int) {
			key := append(binary.BigEndian.AppendUint64([]byte{kind}, collection), suffix...)
			require.NoError(b, database.Set(appendKey(nil, key, version), value[:valueBytes], pebble.NoSync))
		}
		blockID := append(binary.BigEndian.AppendUint64(nil, heights[collection]), value[:32]...)
		setRecord('b', blockID, 0, 150)
		setRecord('b', blockID, 1, 260)
		setRecord('c', nil, heights[collection], 135)
		setRecord('d', nil, heights[collection], 220)
		setRecord('g', nil, heights[collection], 40)
		setRecord('v', nil, 0, 260)
		if index%blocksPerMemtable == 0 {
			require.NoError(b, database.Flush())
			for database.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}
	metrics := database.Metrics()
	var flushedBytes, compactedBytes uint64
	for _, level := range metrics.Levels {
		flushedBytes, compactedBytes = flushedBytes+level.TableBytesFlushed, compactedBytes+level.TableBytesCompacted
	}
	b.ReportMetric(float64(flushedBytes+compactedBytes)/float64(flushedBytes), "writes/byte")
	b.ReportMetric(float64(metrics.Total().TablesCount), "tables")
	start := time.Now()
	for range readCount {
		collection := random.Uint64() % collectionCount
		iterator := require.Value(database.NewIter(nil))
		iterator.SeekPrefixGE(appendKey(nil, binary.BigEndian.AppendUint64([]byte{'c'}, collection), random.Uint64()%(heights[collection]+1)))
		require.NoError(b, iterator.Close())
	}
	b.ReportMetric(float64(time.Since(start).Microseconds())/readCount, "us/read")
}
