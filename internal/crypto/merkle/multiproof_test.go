package merkle

import (
	"bytes"
	"slices"
	"testing"
)

// The test covers every subset of the leaves of every tree up to maxLeafCount.
func TestMultiproofYieldsPathsAndDetectsChanges(t *testing.T) {
	const maxLeafCount = 11
	var allLeaves [][]byte
	for leafCount := 1; leafCount <= maxLeafCount; leafCount++ {
		allLeaves = append(allLeaves, []byte{byte(leafCount)})
		tree := NewTree(allLeaves)
		for subset := 1; subset < 1<<leafCount; subset++ {
			var indexes []int
			var leaves [][]byte
			for index, leaf := range allLeaves {
				if subset&(1<<index) != 0 {
					indexes, leaves = append(indexes, index), append(leaves, leaf)
				}
			}
			proof := tree.BuildMultiproof(indexes)
			partial, err := EvaluateMultiproof(leaves, indexes, leafCount, proof)
			if err != nil || partial.GetRoot() != tree.GetRoot() {
				t.Fatalf("indexes %v of %d leaves do not lead to the root: %v", indexes, leafCount, err)
			}
			requireInvalid := func(change string, leaves [][]byte, indexes []int, proof []byte) {
				if partial, err := EvaluateMultiproof(leaves, indexes, leafCount, proof); err == nil && partial.GetRoot() == tree.GetRoot() {
					t.Fatalf("indexes %v of %d leaves lead to the root with %s", indexes, leafCount, change)
				}
			}
			for offset, index := range indexes {
				if !bytes.Equal(partial.AppendPath(nil, offset), tree.BuildPath(index)) {
					t.Fatalf("indexes %v of %d leaves yield a wrong path for %d", indexes, leafCount, index)
				}
				forgedLeaf := []byte("forged")
				requireInvalid("a changed leaf", slices.Replace(slices.Clone(leaves), offset, offset+1, forgedLeaf), indexes, proof)
				for _, shift := range []int{0, 1} {
					repeated := slices.Insert(slices.Clone(indexes), offset, index)
					requireInvalid("a repeated index", slices.Insert(slices.Clone(leaves), offset+shift, forgedLeaf), repeated, proof)
					requireInvalid("a changed index", leaves, slices.Replace(slices.Clone(indexes), offset, offset+1, index+2*shift-1), proof)
				}
			}
			requireInvalid("a further hash", leaves, indexes, slices.Concat(proof, make([]byte, HashSize)))
			requireInvalid("no leaves", nil, nil, proof)
			if len(proof) > 0 {
				requireInvalid("a truncated proof", leaves, indexes, proof[1:])
			}
		}
	}
}
