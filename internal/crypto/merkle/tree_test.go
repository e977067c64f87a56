package merkle

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
)

func buildLeaves(count int) [][]byte {
	leaves := make([][]byte, count)
	for index := range leaves {
		leaves[index] = fmt.Appendf(nil, "%0200d", index)
	}
	return leaves
}

func TestTreeMatchesReference(t *testing.T) {
	for leafCount := range 70 {
		leaves := buildLeaves(leafCount)
		tree := NewTree(leaves)
		reference := testonly.New(rfc6962.DefaultHasher)
		reference.AppendData(leaves...)
		if tree.GetRoot() != [32]byte(reference.Hash()) {
			t.Fatalf("%d leaves: root is %x, expected %x", leafCount, tree.GetRoot(), reference.Hash())
		}
		for index, leaf := range leaves {
			path := tree.BuildPath(index)
			expected, err := reference.InclusionProof(uint64(index), uint64(leafCount))
			if err != nil || !bytes.Equal(path, slices.Concat(expected...)) {
				t.Fatalf("leaf %d of %d: path differs from the reference, error %v", index, leafCount, err)
			}
			if root, err := ComputeRoot(leaf, uint64(index), uint64(leafCount), path); err != nil || root != tree.GetRoot() {
				t.Fatalf("leaf %d of %d: path does not lead to the root, error %v", index, leafCount, err)
			}
		}
		if tree.BuildPath(-1) != nil || tree.BuildPath(leafCount) != nil {
			t.Fatalf("%d leaves: expected no path for an index out of range", leafCount)
		}
	}
}

func TestComputeRootRejectsMalformedPaths(t *testing.T) {
	for _, input := range []struct {
		index, leafCount uint64
		pathSize         int
	}{{0, 0, 0}, {2, 2, 32}, {0, 2, 0}, {0, 2, 31}, {0, 2, 64}, {0, math.MaxUint64, 65 * 32}} {
		if _, err := ComputeRoot(nil, input.index, input.leafCount, make([]byte, input.pathSize)); err == nil {
			t.Errorf("%+v: expected an error", input)
		}
	}
}

func FuzzComputeRoot(f *testing.F) {
	leaves := buildLeaves(11)
	tree := NewTree(leaves)
	f.Add(leaves[3], uint64(3), uint64(11), tree.BuildPath(3))
	f.Add(leaves[3], uint64(2), uint64(11), tree.BuildPath(3))
	f.Add(leaves[0], uint64(0), uint64(math.MaxUint64), make([]byte, maxPathSize))
	f.Fuzz(func(t *testing.T, leaf []byte, index, leafCount uint64, path []byte) {
		root, err := ComputeRoot(leaf, index, leafCount, path)
		if err != nil || root != tree.GetRoot() || leafCount != uint64(len(leaves)) {
			return
		}
		if !bytes.Equal(leaf, leaves[index]) || !bytes.Equal(path, tree.BuildPath(int(index))) {
			t.Errorf("accepted a wrong leaf or path for index %d", index)
		}
	})
}

func BenchmarkNewTree(b *testing.B) {
	leaves := buildLeaves(256)
	b.ReportAllocs()
	for b.Loop() {
		NewTree(leaves)
	}
}

func BenchmarkComputeRoot(b *testing.B) {
	leaves := buildLeaves(256)
	tree, paths := NewTree(leaves), make([][]byte, len(leaves))
	for index := range paths {
		paths[index] = tree.BuildPath(index)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(leaves) {
		_, _ = ComputeRoot(leaves[index], uint64(index), uint64(len(leaves)), paths[index])
	}
}

func TestRememberedHashesDoNotValidateAlteredInput(t *testing.T) {
	const leafCount = 13
	leaves := buildLeaves(leafCount)
	tree := NewTree(leaves)
	for index, leaf := range leaves {
		path := tree.BuildPath(index)
		leadsToRoot := func(leaf []byte) bool {
			root, err := ComputeRoot(leaf, uint64(index), leafCount, path)
			return err == nil && root == tree.GetRoot()
		}
		if !leadsToRoot(leaf) || leadsToRoot([]byte("another leaf")) {
			t.Errorf("path %d rejects its leaf, or accepts another after it", index)
		}
		for offset := 0; offset < len(path); offset += HashSize {
			wasValid := leadsToRoot(leaf)
			path[offset] ^= 1
			if !wasValid || leadsToRoot(leaf) {
				t.Errorf("path %d is rejected, or accepted with byte %d altered", index, offset)
			}
			path[offset] ^= 1
		}
	}
}
