package records

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
)

var (
	benchmarkRecordCount = flag.Int("records", 2_000_000, "number of genesis records in benchmarks")
	benchmarkValueBytes  = flag.Int("value-bytes", 200, "value size of genesis records in benchmarks")
)

func appendBalanceKey(buffer []byte, index int) []byte {
	return append(strconv.AppendInt(append(buffer, "balance/{"...), int64(index), 10), '}')
}

// buildBenchmarkArtifact adds incompressible records in a scattered order.
func buildBenchmarkArtifact(b *testing.B, directory string) *GenesisArtifact {
	const primeStride = 2654435761
	builder, err := NewGenesisBuilder(directory, testCollection)
	require.NoError(b, err)
	randomBytes := make([]byte, 1<<20+*benchmarkValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	var key []byte
	for step := range *benchmarkRecordCount {
		key = appendBalanceKey(key[:0], step*primeStride%*benchmarkRecordCount)
		if err := builder.AddRecord(NamespaceUser, key, randomBytes[rand.IntN(1<<20):][:*benchmarkValueBytes]); err != nil {
			b.Fatal(err)
		}
	}
	artifact, err := builder.Finish()
	require.NoError(b, err)
	return artifact
}

func BenchmarkBuildGenesis(b *testing.B) {
	for b.Loop() {
		buildBenchmarkArtifact(b, b.TempDir())
	}
	b.ReportMetric(float64(b.N**benchmarkRecordCount)/b.Elapsed().Seconds(), "records/s")
}

// BenchmarkUncachedRead reads uniform keys whose pages the kernel has dropped, as with a state larger than memory.
func BenchmarkUncachedRead(b *testing.B) {
	const keyCount = 256
	store, keys := openDiskStore(b), make([][]byte, keyCount)
	require.NoError(b, store.InstallGenesisArtifact(buildBenchmarkArtifact(b, b.TempDir())))
	for b.Loop() {
		b.StopTimer()
		for _, t := range require.Value(store.getCollection(testCollection)).view.Load().genesis {
			files.EvictPages(t.GetFile(), 0)
		}
		for index := range keys {
			keys[index] = appendBalanceKey(keys[index][:0], rand.IntN(*benchmarkRecordCount))
		}
		b.StartTimer()
		require.Value(store.PrefetchRecords(testCollection, NamespaceUser, keys))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
}

func BenchmarkInstalledGenesis(b *testing.B) {
	artifact, store := buildBenchmarkArtifact(b, b.TempDir()), openDiskStore(b)
	require.NoError(b, store.InstallGenesisArtifact(artifact))
	b.Run("Install", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, openDiskStore(b).InstallGenesisArtifact(artifact))
		}
	})
	b.Run("Transfer", func(b *testing.B) {
		b.SetBytes(int64(artifact.manifest.ChunkList.GetChunkCount()) * targetChunkBytes)
		for b.Loop() {
			transferGenesis(b, store, openDiskStore(b))
		}
	})
	for _, suffix := range []string{"", "absent"} {
		for _, keyCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("Get/present=%v/keys=%d", suffix == "", keyCount), func(b *testing.B) {
				keys := make([][]byte, keyCount)
				for b.Loop() {
					for index := range keys {
						keys[index] = append(appendBalanceKey(keys[index][:0], rand.IntN(*benchmarkRecordCount)), suffix...)
					}
					if values, err := store.GetRecords(testCollection, NamespaceUser, keys, 1); err != nil || values[0].Exists != (suffix == "") {
						b.Fatalf("GetRecords returned a wrong result, error %v", err)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*keyCount), "ns/key")
			})
		}
	}
}
