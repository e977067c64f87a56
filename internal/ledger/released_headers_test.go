package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// releasedChainDigests were printed by this test at 35dbc484 (v0.4.0). Never record them again.
var releasedChainDigests = map[ledger.Format]string{
	1: "2708d4007d1e48d55810c624a79a2989",
	2: "c29a1284b0129f5c5351fde3ab0a04af",
	3: "eeb09879b0258910e8932a6f21550f7c",
	4: "6ac6609147e46dc0e415a014212be76f",
}

// Voters of two releases must build the same headers, and accept the same ones.
func TestReleasedFormatsKeepTheirHeaderChains(t *testing.T) {
	for format, expected := range releasedChainDigests {
		digest := sha256.New()
		for _, dependencyCount := range []int{1, 700} {
			writeHeaderChain(t, digest, format, dependencyCount)
		}
		if actual := fmt.Sprintf("%x", digest.Sum(nil)[:16]); actual != expected {
			t.Errorf("the chains of format %d have the digest %s, expected %s", format, actual, expected)
		}
	}
}

// writeHeaderChain writes each of 3,000 proposals with its verdict. They include full blocks, blocks just past each limit, and clock errors.
func writeHeaderChain(t *testing.T, transcript io.Writer, format ledger.Format, dependencyCount int) {
	p, random := ledger.Parameters{ShardCount: 2, OrdererFaults: 1, CheckpointBytes: 16 << 20}, rand.New(rand.NewPCG(uint64(format), 1))
	collection := &ledger.Collection{ID: 1, Format: format, Committee: []ledger.ClusterID{{Company: 1}}}
	for index := range dependencyCount {
		collection.Dependencies = append(collection.Dependencies, ledger.CollectionID(2+index))
	}
	parent := ledger.NewGenesisHeader(collection)
	for range 3000 {
		fields := &wire.Header{
			Term: 1, TimestampNs: max(parent.TimestampNs, int64(1e6*time.Second)) + int64(drawTimestampStep(random)), Sections: drawSections(random, dependencyCount),
			DependencyHeights: slices.Clone(parent.DependencyHeights), DependencyPositions: parent.DependencyPositions,
		}
		fields.DependencyHeights[random.IntN(dependencyCount)]++
		encoded := p.NewCompactHeader(parent, fields).Encoded
		if random.IntN(8) == 0 {
			encoded = appendLaterField(random, slices.Clip(encoded))
		}
		header, err := p.ParseHeader(collection, encoded)
		if err == nil {
			err = p.CheckExtends(header, parent)
		}
		require.Value(fmt.Fprintf(transcript, "%x %t\n", encoded, err == nil))
		if err == nil {
			require.Value(fmt.Fprintln(transcript, p.IsCheckpoint(header), p.IsInWindow(header, header.LogBytes/8*7), header.HoldsVersions()))
			parent = header
		}
	}
	if parent.Height < 1500 {
		t.Errorf("format %d accepts only %d of 3,000 proposals", format, parent.Height)
	}
}

func drawTimestampStep(random *rand.Rand) time.Duration {
	if random.IntN(10) > 0 {
		return 1 + time.Duration(random.Int64N(int64(2*time.Second)))
	}
	steps := []time.Duration{-61*time.Second + 1, -61 * time.Second, -2 * time.Hour, 15 * time.Second, 10*time.Minute + 1, 3 * time.Hour}
	return steps[random.IntN(len(steps))]
}

func drawSections(random *rand.Rand, dependencyCount int) []*wire.SectionSummary {
	sections := []*wire.SectionSummary{{}, {}, {}}
	switch section := sections[random.IntN(len(sections))]; random.IntN(24) {
	case 0:
		section.TransactionCount, section.ByteCount = 100, 4<<20+random.Uint32N(2)
	case 1:
		section.TransactionCount, section.ByteCount = min(16384, 256*16384/uint32(dependencyCount+1))+random.Uint32N(2), 1<<20
	case 2:
		section.TransactionCount, section.ByteCount, section.ReservedBytes = 1, 500, min(random.Uint32N(20<<20), 16<<20)
	default:
		for _, section := range sections {
			section.TransactionCount = random.Uint32N(1 << random.IntN(9))
			section.ByteCount, section.ReservedBytes = 100*section.TransactionCount, 64*section.TransactionCount
		}
	}
	return sections
}

// appendLaterField appends any content under a number that format 2 lacks.
func appendLaterField(random *rand.Rand, encoded []byte) []byte {
	number := protowire.Number(28 + random.IntN(32))
	if random.IntN(2) == 0 {
		return protowire.AppendVarint(protowire.AppendTag(encoded, number, protowire.VarintType), random.Uint64N(3))
	}
	return protowire.AppendBytes(protowire.AppendTag(encoded, number, protowire.BytesType), []byte{0xff})
}
