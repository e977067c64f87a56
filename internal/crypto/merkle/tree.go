package merkle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
)

// HashSize is the size of a root, and of each element of a path, in bytes.
const HashSize = sha256.Size

const maxPathSize = 64 * HashSize

// Tree is a Merkle tree over a fixed list of leaves.
type Tree struct {
	leafCount int
	// nodes holds every level, from the leaf hashes to the root. The last node of a level of odd length
	// is copied to the next level, which yields the shape that RFC 6962 defines recursively.
	nodes [][HashSize]byte
}

// NewTree hashes leaves into a tree.
func NewTree(leaves [][]byte) *Tree {
	nodes := make([][HashSize]byte, len(leaves), 2*len(leaves)+bits.Len(uint(len(leaves))))
	for index, leaf := range leaves {
		nodes[index] = hashLeaf(leaf)
	}
	for level := nodes; len(level) > 1; {
		levelStart := len(nodes)
		for ; len(level) > 1; level = level[2:] {
			nodes = append(nodes, hashChildren(level[0][:], level[1][:]))
		}
		nodes = append(nodes, level...)
		level = nodes[levelStart:]
	}
	return &Tree{leafCount: len(leaves), nodes: nodes}
}

// GetRoot returns the root hash. The root of an empty tree is the SHA-256 of the empty string.
func (t *Tree) GetRoot() [32]byte {
	if t.leafCount == 0 {
		return sha256.Sum256(nil)
	}
	return t.nodes[len(t.nodes)-1]
}

// BuildPath returns the concatenated sibling hashes from the leaf at index up to the root, or nil if
// index is out of range.
func (t *Tree) BuildPath(index int) []byte {
	if index < 0 || index >= t.leafCount {
		return nil
	}
	path := make([]byte, 0, HashSize*bits.Len(uint(t.leafCount-1)))
	nodes := t.nodes
	for levelSize := t.leafCount; levelSize > 1; levelSize = (levelSize + 1) / 2 {
		if siblingIndex := index ^ 1; siblingIndex < levelSize {
			path = append(path, nodes[siblingIndex][:]...)
		}
		nodes, index = nodes[levelSize:], index/2
	}
	return path
}

// ComputeRoot returns the root of the tree of leafCount leaves in which path leads from leaf at index.
// The caller compares it with an authenticated root.
func ComputeRoot(leaf []byte, index, leafCount uint64, path []byte) ([32]byte, error) {
	if len(path)%HashSize != 0 || len(path) > maxPathSize {
		return [32]byte{}, fmt.Errorf("invalid Merkle path: length is %d bytes, expected a multiple of %d up to %d",
			len(path), HashSize, maxPathSize)
	}
	siblings := slices.AppendSeq(make([][]byte, 0, maxPathSize/HashSize), slices.Chunk(path, HashSize))
	hasher := pathHashers.Get().(*pathHasher)
	defer pathHashers.Put(hasher)
	hasher.node, hasher.level = hashLeaf(leaf), 0
	root, err := proof.RootFromInclusionProof(hasher, index, leafCount, hasher.node[:], siblings)
	if err != nil {
		return [32]byte{}, fmt.Errorf("invalid Merkle path for index %d and leafCount %d: %w", index, leafCount, err)
	}
	return [32]byte(root), nil
}

// pathHasher is the library's hasher without its allocations per node. Each result overwrites the
// previous one, which suffices for an inclusion path.
//
// It remembers the last hash of each level. A client gets the paths of a bundle in the order of
// their leaves, and neighboring leaves have most of their ancestors in common.
type pathHasher struct {
	*rfc6962.Hasher
	node       [HashSize]byte
	level      int
	lastHashes [maxPathSize / HashSize]innerNode
}

type innerNode struct {
	isSet             bool
	left, right, hash [HashSize]byte
}

var pathHashers = sync.Pool{New: func() any { return &pathHasher{Hasher: rfc6962.DefaultHasher} }}

func (h *pathHasher) HashChildren(left, right []byte) []byte {
	last := &h.lastHashes[h.level]
	if !last.isSet || !bytes.Equal(last.left[:], left) || !bytes.Equal(last.right[:], right) {
		*last = innerNode{true, [HashSize]byte(left), [HashSize]byte(right), hashChildren(left, right)}
	}
	h.node = last.hash
	h.level++
	return h.node[:]
}

func hashLeaf(leaf []byte) (digest [HashSize]byte) {
	state := sha256.New()
	state.Write([]byte{rfc6962.RFC6962LeafHashPrefix})
	state.Write(leaf)
	state.Sum(digest[:0])
	return digest
}

func hashChildren(left, right []byte) [HashSize]byte {
	input := [1 + 2*HashSize]byte{rfc6962.RFC6962NodeHashPrefix}
	copy(input[1:], left)
	copy(input[1+HashSize:], right)
	return sha256.Sum256(input[:])
}
