package table

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

type bufferOutput struct{ content []byte }

func (o *bufferOutput) Append(data []byte) error {
	o.content = append(o.content, data...)
	return nil
}

func encodeTable(t testing.TB, entries []kv.Entry, hasFilters bool) []byte {
	var output bufferOutput
	writer := NewWriter(&output, hasFilters)
	for index := range entries {
		require.NoError(t, writer.AddEntry(&entries[index]))
	}
	require.NoError(t, writer.Finish())
	return output.content
}

func openContent(content []byte, cache *Cache) (*Table, error) {
	file := require.Value(files.NewMemoryDirectory().Create("table"))
	if err := file.Append(content); err != nil {
		return nil, err
	}
	return Open(file, cache)
}

// drawEntry draws keys that are prefixes of each other, around the lengths of the filtered prefixes too.
func drawEntry(random *rand.Rand) kv.Entry {
	key := bytes.Repeat([]byte{'k'}, []int{0, 0, longPrefixBytes - 3, 200}[random.IntN(4)])
	for range random.IntN(9) {
		key = append(key, "\x00a\xff"[random.IntN(3)])
	}
	value := bytes.Repeat([]byte{byte(random.Int())}, []int{0, 4, 4, 4, 130, 3000}[random.IntN(6)])
	return kv.Entry{Key: key, Version: random.Uint64N(300), Value: value}
}

func sortEntries(entries []kv.Entry) []kv.Entry {
	slices.SortStableFunc(entries, kv.CompareEntries)
	return slices.CompactFunc(entries, func(a, b kv.Entry) bool { return kv.CompareEntries(a, b) == 0 })
}

func drawEntries(random *rand.Rand, count int) (entries []kv.Entry) {
	for range count {
		entries = append(entries, drawEntry(random))
	}
	return sortEntries(entries)
}

// checkMoves seeks target, and then calls Next up to stepCount times.
func checkMoves(t *testing.T, iterator Iterator, entries []kv.Entry, target kv.Entry, stepCount int) {
	t.Helper()
	index, _ := slices.BinarySearchFunc(entries, target, kv.CompareEntries)
	actual := iterator.Seek(target.Key, target.Version)
	for ; index < len(entries) && stepCount > 0; index, stepCount, actual = index+1, stepCount-1, iterator.Next() {
		if actual == nil || kv.CompareEntries(*actual, entries[index]) != 0 || !bytes.Equal(actual.Value, entries[index].Value) {
			t.Fatalf("after a seek of %q@%d, entry %d is wrong; error %v", target.Key, target.Version, index, iterator.GetError())
		}
	}
	if require.NoError(t, iterator.GetError()); index == len(entries) && actual != nil {
		t.Fatalf("entry %q@%d follows the last one", actual.Key, actual.Version)
	}
}

// checkNextKey passes every key of entries, in both directions.
func checkNextKey(t *testing.T, iterator Iterator, entries []kv.Entry) {
	t.Helper()
	actual := iterator.Seek(nil, kv.LatestVersion)
	for _, expected := range slices.CompactFunc(slices.Clone(entries), func(a, b kv.Entry) bool { return bytes.Equal(a.Key, b.Key) }) {
		if actual == nil || kv.CompareEntries(*actual, expected) != 0 {
			t.Fatalf("NextKey did not reach %q@%d; error %v", expected.Key, expected.Version, iterator.GetError())
		}
		actual = iterator.NextKey()
	}
	if actual != nil {
		t.Fatalf("key %q follows the last one", actual.Key)
	}
	key := bytes.Repeat([]byte{0xff}, 16)
	for _, expected := range slices.Backward(entries) {
		if !bytes.Equal(key, expected.Key) {
			key = iterator.FindPreviousKey(key)
		}
		if !bytes.Equal(key, expected.Key) {
			t.Fatalf("FindPreviousKey returned %q, expected %q; error %v", key, expected.Key, iterator.GetError())
		}
	}
	if key = iterator.FindPreviousKey(key); len(key) > 0 {
		t.Fatalf("key %q precedes the first one", key)
	}
}

// checkLookups looks up one batch of random keys.
func checkLookups(t *testing.T, finder *Finder, run Run, entries []kv.Entry, random *rand.Rand) {
	t.Helper()
	lookups, maxVersion := make([]*Lookup, 1+random.IntN(40)), random.Uint64N(400)
	for index := range lookups {
		lookups[index] = &Lookup{Probe: NewProbe(drawEntry(random).Key)}
	}
	require.NoError(t, finder.FindEntries(run, lookups, maxVersion))
	for _, l := range lookups {
		index, _ := slices.BinarySearchFunc(entries, kv.Entry{Key: l.Key, Version: maxVersion}, kv.CompareEntries)
		isStored := index < len(entries) && bytes.Equal(entries[index].Key, l.Key)
		if l.IsFound != isStored || isStored && (l.Version != entries[index].Version || !bytes.Equal(l.Value, entries[index].Value)) {
			t.Fatalf("%q@%d: found %t with version %d, expected found %t", l.Key, maxVersion, l.IsFound, l.Version, isStored)
		}
	}
}

func TestRunsAndTheirUnionMatchSortedEntries(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(1, 1)), NewCache(20<<10)
	var union []kv.Entry
	var sources []Iterator
	var finder Finder
	for runIndex, count := range []int{1, 40, 0, 20_000, 5000, 5000} {
		entries := drawEntries(random, count)
		var run Run
		for part := range slices.Chunk(entries, 1+count/3) {
			run = append(run, require.Value(openContent(encodeTable(t, part, runIndex != 4), cache)))
		}
		iterator := run.NewIterator()
		checkMoves(t, iterator, entries, kv.Entry{Version: kv.LatestVersion}, count)
		for range 2000 {
			checkMoves(t, iterator, entries, drawEntry(random), 3)
		}
		for range 200 {
			checkLookups(t, &finder, run, entries, random)
		}
		checkNextKey(t, iterator, entries)
		for _, entry := range entries {
			if probe := NewProbe(entry.Key); !require.Value(run.MayContain(&probe, entry.Version+random.Uint64N(2))) {
				t.Fatalf("the filters rule out the stored entry %q@%d", entry.Key, entry.Version)
			}
		}
		union, sources = append(union, entries...), append(sources, iterator)
	}
	union = sortEntries(union)
	merged := NewMergingIterator(sources)
	checkMoves(t, merged, union, kv.Entry{Version: kv.LatestVersion}, len(union))
	checkNextKey(t, merged, union)
	for range 2000 {
		checkMoves(t, merged, union, drawEntry(random), 20)
	}
	if cache.usedBytes > cache.maxBytes {
		t.Errorf("the cache holds %d bytes, expected at most %d", cache.usedBytes, cache.maxBytes)
	}
}

func TestFiltersRuleOutAbsentKeys(t *testing.T) {
	checkFalsePositives(t, shortPrefixBytes)
	checkFalsePositives(t, longPrefixBytes)
}

func checkFalsePositives(t *testing.T, prefixBytes int) {
	t.Helper()
	const keyCount = 100_000
	formatKey := func(time, index int) []byte {
		return fmt.Appendf(nil, "%0*d%d%06d", prefixBytes-1, index%1000, time, index)
	}
	var entries []kv.Entry
	for index := range keyCount {
		entries = append(entries, kv.Entry{Key: formatKey(1, index)})
	}
	run := Run{require.Value(openContent(encodeTable(t, sortEntries(entries), true), NewCache(1<<20)))}
	// At another time, a key must pass both filters.
	for time, maxCount := range map[int]int{1: keyCount / 100, 2: keyCount / 2000} {
		falsePositiveCount := 0
		for index := range keyCount {
			if probe := NewProbe(formatKey(time, keyCount+index)); require.Value(run.MayContain(&probe, 0)) {
				falsePositiveCount++
			}
		}
		if falsePositiveCount > maxCount {
			t.Errorf("time %d: %d false positives, expected at most %d", time, falsePositiveCount, maxCount)
		}
	}
}

func TestWriterRefusesUnsortedEntries(t *testing.T) {
	for _, second := range []kv.Entry{{Key: []byte("a")}, {Key: []byte("b"), Version: 1}, {Key: []byte("b"), Version: 2}} {
		writer := NewWriter(&bufferOutput{}, true)
		require.ErrorIs(t, errors.Join(writer.AddEntry(&kv.Entry{Key: []byte("b"), Version: 1}), writer.AddEntry(&second)), kv.ErrUnsorted)
	}
}

// Each byte is changed twice: as by a disk, and as by a party that also corrects the checksum.
func TestChangedByteFailsVerificationOrChangesEntries(t *testing.T) {
	var entries []kv.Entry
	for index := range 100 {
		entries = append(entries, kv.Entry{Key: fmt.Appendf(nil, "key%03d", index), Value: []byte("value")})
	}
	original := encodeTable(t, entries, false)
	verifyContent := func(content []byte) (visited string, err error) {
		table, err := openContent(content, NewCache(1<<20))
		if err != nil {
			return "", err
		}
		Run{table}.NewIterator().Seek(entries[70].Key, 0)
		_ = new(Finder).FindEntries(Run{table}, []*Lookup{{Probe: NewProbe(entries[70].Key)}}, 0) // It must not panic.
		err = table.Verify(func(entry *kv.Entry) error {
			visited += fmt.Sprintf("%q@%d=%q", entry.Key, entry.Version, entry.Value)
			return nil
		})
		return visited, err
	}
	expected := require.Value(verifyContent(original))
	file := require.Value(openContent(original, nil)).file
	require.Value(files.ScanFrames(file, 0, func(start int64, payload []byte) bool {
		frameBytes := files.FrameHeaderBytes + len(payload)
		for offset := range frameBytes {
			content := bytes.Clone(original)
			frame := content[start:][:frameBytes]
			frame[offset] ^= 1 << (offset % 8)
			_, err := verifyContent(content)
			require.ErrorIs(t, err, kv.ErrCorrupt)
			files.SealFrame(frame)
			if actual, err := verifyContent(content); err == nil && actual == expected && offset >= files.FrameHeaderBytes {
				t.Errorf("a change to byte %d of the frame at %d is not detected", offset, start)
			}
		}
		return true
	}))
}
