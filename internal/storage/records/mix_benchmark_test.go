package records

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// transactionMix does the storage work of an executor, in blocks of 250 transactions:
// 45% puts of 200 bytes to uniform keys, and 55% transfers between Zipf keys.
type transactionMix struct {
	store            *Store
	random           *rand.Rand
	zipf             *rand.Zipf
	data             []byte
	height, position uint64
	// The following belong to the current block.
	keyBuffer []byte
	readKeys  [NamespaceExpiring + 1][][]byte
	writes    []*wire.RecordWrite
}

const mixTransactionCount = 250

func newTransactionMix(b *testing.B) *transactionMix {
	m := &transactionMix{store: openDiskStore(b), random: rand.New(rand.NewPCG(1, 2)), data: make([]byte, 1<<20)}
	m.zipf = rand.NewZipf(m.random, 1.0001, 1, uint64(*benchmarkRecordCount-1))
	AppendExpiry(m.data[:0], 1<<31)
	require.NoError(b, m.store.InstallGenesisArtifact(buildBenchmarkArtifact(b, b.TempDir())))
	return m
}

// addKey writes the key that ends keyBuffer from keyStart on, and reads it first if isRead.
func (m *transactionMix) addKey(namespace Namespace, keyStart, dataBytes int, isRead bool) {
	key, count := m.keyBuffer[keyStart:], len(m.writes)
	if isRead {
		m.readKeys[namespace] = append(m.readKeys[namespace], key)
	}
	m.writes = slices.Grow(m.writes, 1)[:count+1]
	if m.writes[count] == nil {
		m.writes[count] = &wire.RecordWrite{}
	}
	write := m.writes[count]
	write.Namespace, write.Key, write.Position, write.Data = uint32(namespace), key, m.position, m.data[:dataBytes]
}

func (m *transactionMix) addTransaction() {
	m.position++
	outcomeBytes, keyStart := 39, len(m.keyBuffer)
	if m.random.IntN(100) < 45 {
		m.keyBuffer = appendBalanceKey(append(m.keyBuffer, 'd'), m.random.IntN(*benchmarkRecordCount))
		m.addKey(NamespaceUser, keyStart, 200, false)
	} else {
		for range 2 {
			m.keyBuffer = appendBalanceKey(m.keyBuffer, int(m.zipf.Uint64()))
			m.addKey(NamespaceUser, keyStart, 4, true)
			outcomeBytes, keyStart = outcomeBytes+6, len(m.keyBuffer)
		}
	}
	keyStart = len(m.keyBuffer)
	m.keyBuffer = binary.BigEndian.AppendUint32(m.keyBuffer, uint32(m.position/7000*0x9e3779b9))
	m.keyBuffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(m.keyBuffer, m.random.Uint64()), m.random.Uint64())
	m.addKey(NamespaceExpiring, keyStart, outcomeBytes, true)
}

func (m *transactionMix) runBlock(b *testing.B) {
	const replyBytes, blocksPerSync = 260, 25
	m.height++
	m.keyBuffer, m.writes = m.keyBuffer[:0], m.writes[:0]
	for range mixTransactionCount {
		m.addTransaction()
	}
	for namespace, keys := range m.readKeys {
		require.Value(m.store.PrefetchRecords(testCollection, Namespace(namespace), keys))
		require.Value(m.store.GetRecords(testCollection, Namespace(namespace), keys, kv.LatestVersion))
		m.readKeys[namespace] = keys[:0]
	}
	require.NoError(b, m.store.Update(testCollection, func(batch *Batch) {
		batch.PutWrites(m.height, m.writes)
		batch.PutBlock(m.height, wire.Encode(&wire.BlockRecord{Header: m.data[:400]}))
		batch.PutBundle(m.height, &wire.BlockRecord{BundleBody: m.data[:mixTransactionCount*replyBytes]})
		batch.PutProgress(m.data[:50])
	}))
	if finishMaintenance(b, m.store); m.height%blocksPerSync == 0 {
		require.NoError(b, errors.Join(m.store.Sync(testCollection), m.store.DropBundlesBefore(testCollection, m.height)))
	}
}

// BenchmarkTransactionMix reports the process's CPU time, merges included. Give -benchtime a count of blocks.
func BenchmarkTransactionMix(b *testing.B) {
	m := newTransactionMix(b)
	startTime, startBlocks := readResourceUsage()
	for b.Loop() {
		m.runBlock(b)
	}
	endTime, endBlocks := readResourceUsage()
	b.ReportMetric(float64((endTime-startTime).Microseconds())/float64(m.position), "cpu-us/tx")
	b.ReportMetric(float64(endBlocks-startBlocks)*512/float64(m.position), "written-B/tx")
}

// BenchmarkOpenCollection times the worst start, which rebuilds a nearly full memtable.
func BenchmarkOpenCollection(b *testing.B) {
	m := newTransactionMix(b)
	for m.store.maintenance.activeCharge.Load() < m.store.limits.MemtableBytes*99/100 {
		m.runBlock(b)
	}
	for b.Loop() {
		require.Value(NewStore(m.store.backend).getCollection(testCollection))
	}
	b.ReportMetric(float64(m.position), "transactions")
}

func readResourceUsage() (cpuTime time.Duration, writtenBlockCount int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock
}
