package recentindex

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

var (
	recordCount   = flag.Uint64("records", 10_000_000, "number of genesis records in the benchmark")
	memtableBytes = flag.Int64("memtable-bytes", records.DefaultLimits().MemtableBytes, "records.Limits.MemtableBytes")
)

const transactionsPerBlock, blocksPerSync = 250, 100

type versionIndex interface {
	writeBlock(height uint64, writes []*wire.RecordWrite) error
	readKeys(namespace records.Namespace, keys [][]byte, position uint64) ([]records.Value, error)
	syncLog() error
}

type hashIndex struct{ store *records.Store }

func (h hashIndex) writeBlock(height uint64, writes []*wire.RecordWrite) error {
	err := h.store.Update(collection, func(batch *records.Batch) { batch.PutWrites(height, writes) })
	for err == nil && h.store.NeedsMaintenance() {
		err = h.store.Maintain()
	}
	return err
}

func (h hashIndex) readKeys(namespace records.Namespace, keys [][]byte, position uint64) ([]records.Value, error) {
	return h.store.GetRecords(collection, namespace, keys, position)
}

func (h hashIndex) syncLog() error { return h.store.Sync(collection) }

// formatKey returns 17 hexadecimal digits that look random.
func formatKey(index uint64) []byte {
	return strconv.AppendUint(append(make([]byte, 0, 17), 'a'), index*0x9e3779b97f4a7c15|1<<63, 16)
}

func buildGenesis(t testing.TB, recordCount uint64) *records.GenesisArtifact {
	builder := require.Value(records.NewGenesisBuilder(t.TempDir(), collection))
	for index := range recordCount {
		if err := builder.AddRecord(records.NamespaceUser, formatKey(index), []byte("1000")); err != nil {
			t.Fatal(err)
		}
	}
	return require.Value(builder.Finish())
}

func openIndex(t testing.TB, name string, genesis *records.GenesisArtifact) versionIndex {
	backend, limits := require.Value(pebblekv.Open(t.TempDir(), pebblekv.RecordOptions())), records.DefaultLimits()
	t.Cleanup(func() { require.NoError(t, backend.Close()) })
	if limits.MemtableBytes = *memtableBytes; name == "pebble" {
		limits.VersionCacheBytes = 0
	}
	store := records.NewStoreWithLimits(backend, limits)
	if require.NoError(t, store.InstallGenesisArtifact(genesis)); name == "hash" {
		return hashIndex{store}
	}
	index := require.Value(openPebbleIndex(t.TempDir(), store))
	t.Cleanup(func() { require.NoError(t, index.database.Close()) })
	return index
}

// workload has 36% puts to uniform keys, and 46% transfers and 18% gets on Zipf keys.
type workload struct {
	random                *rand.Rand
	zipf                  *rand.Zipf
	recordCount, position uint64
	document              []byte
}

func newWorkload(recordCount uint64, valueBytes int) *workload {
	random := rand.New(rand.NewPCG(1, 1))
	return &workload{random: random, zipf: rand.NewZipf(random, 1.0001, 1, recordCount-1), recordCount: recordCount, document: make([]byte, valueBytes)}
}

func (w *workload) runBlock(t testing.TB, index versionIndex, height uint64) []records.Value {
	var readKeys, outcomeKeys [][]byte
	var writes []*wire.RecordWrite
	for range transactionsPerBlock {
		w.position++
		switch percentile := w.random.IntN(100); {
		case percentile < 18:
			readKeys = append(readKeys, formatKey(w.zipf.Uint64()))
			continue
		case percentile < 54:
			writes = append(writes, &wire.RecordWrite{Key: formatKey(w.random.Uint64N(w.recordCount)), Position: w.position, Data: w.document})
		default:
			for range 2 {
				key := formatKey(w.zipf.Uint64())
				readKeys = append(readKeys, key)
				writes = append(writes, &wire.RecordWrite{Key: key, Position: w.position, Data: key[:4]})
			}
		}
		// The key is a client, a time that advances by 8 seconds every 200,000 transactions, and random bytes.
		key := binary.BigEndian.AppendUint64(make([]byte, 9, 49), w.random.Uint64N(600))
		key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, w.position/800), w.random.Uint64())
		outcomeKeys = append(outcomeKeys, key[:49])
		writes = append(writes, &wire.RecordWrite{Namespace: uint32(records.NamespaceSystem), Key: key[:49], Position: w.position, Data: key[:49]})
	}
	require.Value(index.readKeys(records.NamespaceSystem, outcomeKeys, latestPosition))
	values := require.Value(index.readKeys(records.NamespaceUser, readKeys, latestPosition))
	if require.NoError(t, index.writeBlock(height, writes)); height%blocksPerSync == 0 {
		require.NoError(t, index.syncLog())
	}
	return values
}

func (w *workload) readPastVersions(index versionIndex, keyCount int) []records.Value {
	keys := make([][]byte, keyCount)
	for offset := range keys {
		keys[offset] = formatKey(w.zipf.Uint64())
	}
	return require.Value(index.readKeys(records.NamespaceUser, keys, w.position/2))
}

func TestIndexesAgree(t *testing.T) {
	const recordCount = 5000
	genesis, results := buildGenesis(t, recordCount), map[string][]records.Value{}
	for _, name := range []string{"hash", "pebble"} {
		index, w := openIndex(t, name, genesis), newWorkload(recordCount, 200)
		for height := uint64(1); height <= 40; height++ {
			results[name] = append(results[name], w.runBlock(t, index, height)...)
			if p, isPebble := index.(*pebbleIndex); isPebble && height%10 == 0 {
				require.NoError(t, p.database.Flush())
			}
		}
		results[name] = append(results[name], w.readPastVersions(index, 1000)...)
	}
	for index, expected := range results["hash"] {
		if actual := results["pebble"][index]; !actual.Exists || actual.Position != expected.Position || !bytes.Equal(actual.Data, expected.Data) {
			t.Fatalf("read %d returned version %d, expected %d", index, actual.Position, expected.Position)
		}
	}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIndexes reports the process's CPU time, which includes merges and generating the workload.
func BenchmarkIndexes(b *testing.B) {
	const pastReadCount = 50_000
	genesis := buildGenesis(b, *recordCount)
	for _, valueBytes := range []int{16, 200, 2000} {
		for _, name := range []string{"hash", "pebble"} {
			b.Run(fmt.Sprintf("value-bytes=%d/%s", valueBytes, name), func(b *testing.B) {
				index, w := openIndex(b, name, genesis), newWorkload(*recordCount, valueBytes)
				start := getProcessCPUTime()
				for height := uint64(1); b.Loop(); height++ {
					w.runBlock(b, index, height)
				}
				b.ReportMetric((getProcessCPUTime()-start).Seconds()*1e6/float64(w.position), "cpu-us/tx")
				readStart := time.Now()
				w.readPastVersions(index, pastReadCount)
				b.ReportMetric(time.Since(readStart).Seconds()*1e6/pastReadCount, "us/past-read")
			})
		}
	}
}
