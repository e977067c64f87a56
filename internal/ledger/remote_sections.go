package ledger

import (
	"bytes"
	"fmt"
)

// RemoteDigests holds, by shard, the concatenated digests of the batches in a
// block's remote sections. It is empty if the block has no such batch.
type RemoteDigests [][]byte

// GetSection returns the digests of a section, which are empty unless it is remote.
func (r RemoteDigests) GetSection(section int) []byte {
	if section >= len(r) {
		return nil
	}
	return r[section]
}

// IsRemoteSection reports whether the bodies of a section stay in their shard's cluster, so that
// voters hold only their digests. votingShard is the shard of the company's voting cluster.
func (h *Header) IsRemoteSection(section, votingShard, shardCount int) bool {
	return h.GetRules().HasRemoteSections && len(h.collection.Committee) == 1 && section != votingShard && section < shardCount
}

// ParseRemoteDigests returns a copy of encoded, if that has exactly the digests of the block's remote sections.
func (h *Header) ParseRemoteDigests(votingShard int, encoded [][]byte) (RemoteDigests, error) {
	shardCount, byteCount := len(h.Sections)-1, 0
	for section := range shardCount {
		var expected []byte
		if h.IsRemoteSection(section, votingShard, shardCount) {
			expected = h.Sections[section].Digest
		}
		digests := RemoteDigests(encoded).GetSection(section)
		if len(digests)%len(Hash{}) != 0 || !bytes.Equal(computeSectionDigest(digests), expected) {
			return nil, fmt.Errorf("digests of remote section %d of block %d do not match its header", section, h.Height)
		}
		byteCount += len(digests)
	}
	if len(encoded) > shardCount || byteCount > MaxBatchesPerBlock*len(Hash{}) {
		return nil, fmt.Errorf("block %d has too many remote sections or digests", h.Height)
	}
	return copyBatches(encoded), nil
}
