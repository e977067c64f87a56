package merkle

import (
	"errors"
	"fmt"
	"slices"
)

// A multiproof proves several leaves at once. It holds the siblings that cannot be computed from those leaves,
// level by level from the leaves up, and from left to right within a level.

// BuildMultiproof returns the multiproof of the leaves at indexes, or nil unless those are ascending and in range.
func (t *Tree) BuildMultiproof(indexes []int) (proof []byte) {
	if checkIndexes(indexes, t.leafCount) != nil {
		return nil
	}
	nodes, known := t.nodes, slices.Clone(indexes)
	for levelSize := t.leafCount; levelSize > 1; levelSize = (levelSize + 1) / 2 {
		parents := known[:0]
		for ; len(known) > 0; known = known[1:] {
			if siblingIndex := known[0] ^ 1; len(known) > 1 && known[1] == siblingIndex {
				known = known[1:]
			} else if siblingIndex < levelSize {
				proof = append(proof, nodes[siblingIndex][:]...)
			}
			parents = append(parents, known[0]/2)
		}
		nodes, known = nodes[levelSize:], parents
	}
	return proof
}

func checkIndexes(indexes []int, leafCount int) error {
	previous := -1
	for _, index := range indexes {
		if index <= previous || index >= leafCount {
			return fmt.Errorf("invalid multiproof: index %d is outside %d..%d", index, previous+1, leafCount-1)
		}
		previous = index
	}
	return nil
}

// PartialTree holds the nodes that a multiproof and its leaves determine.
type PartialTree struct {
	// nodes begins with the leaves, and ends with the root.
	nodes []partialNode
}

type partialNode struct {
	hash [HashSize]byte
	// sibling and parent index PartialTree.nodes. The root has neither.
	sibling, parent int32
}

// levelEntry is a known node of one level, with its index in that level and in PartialTree.nodes.
type levelEntry struct {
	index int
	node  int32
}

// EvaluateMultiproof returns the part of a tree of leafCount leaves in which proof leads from leaves, at the
// ascending indexes, to the root. The caller compares that root with an authenticated one.
func EvaluateMultiproof(leaves [][]byte, indexes []int, leafCount int, proof []byte) (*PartialTree, error) {
	if len(leaves) == 0 || len(leaves) != len(indexes) {
		return nil, fmt.Errorf("invalid multiproof: %d leaves at %d indexes", len(leaves), len(indexes))
	}
	if err := checkIndexes(indexes, leafCount); err != nil {
		return nil, err
	}
	t, known := &PartialTree{nodes: make([]partialNode, 0, 2*len(leaves)+64)}, make([]levelEntry, len(leaves))
	for offset, leaf := range leaves {
		known[offset] = levelEntry{indexes[offset], t.addNode(hashLeaf(leaf))}
	}
	for levelSize := leafCount; levelSize > 1; levelSize -= levelSize / 2 {
		parents := known[:0]
		for ; len(known) > 0; known = known[1:] {
			current := known[0]
			switch siblingIndex := current.index ^ 1; {
			case siblingIndex >= levelSize:
			case len(known) > 1 && known[1].index == siblingIndex:
				current.node, known = t.addParent(current.node, known[1].node), known[1:]
			case len(proof) < HashSize:
				return nil, errors.New("invalid multiproof: too few hashes")
			case siblingIndex < current.index:
				current.node, proof = t.addParent(t.addNode([HashSize]byte(proof)), current.node), proof[HashSize:]
			default:
				current.node, proof = t.addParent(current.node, t.addNode([HashSize]byte(proof))), proof[HashSize:]
			}
			parents = append(parents, levelEntry{current.index / 2, current.node})
		}
		known = parents
	}
	if len(proof) > 0 {
		return nil, fmt.Errorf("invalid multiproof: %d unused bytes", len(proof))
	}
	return t, nil
}

func (t *PartialTree) addNode(hash [HashSize]byte) int32 {
	t.nodes = append(t.nodes, partialNode{hash: hash})
	return int32(len(t.nodes) - 1)
}

func (t *PartialTree) addParent(left, right int32) int32 {
	parent := t.addNode(hashChildren(t.nodes[left].hash[:], t.nodes[right].hash[:]))
	t.nodes[left].sibling, t.nodes[left].parent = right, parent
	t.nodes[right].sibling, t.nodes[right].parent = left, parent
	return parent
}

// GetRoot returns the root hash.
func (t *PartialTree) GetRoot() [HashSize]byte { return t.nodes[len(t.nodes)-1].hash }

// AppendPath appends what Tree.BuildPath returns for the leaf at offset in the argument of EvaluateMultiproof.
func (t *PartialTree) AppendPath(path []byte, offset int) []byte {
	for current := offset; current < len(t.nodes)-1; current = int(t.nodes[current].parent) {
		path = append(path, t.nodes[t.nodes[current].sibling].hash[:]...)
	}
	return path
}
