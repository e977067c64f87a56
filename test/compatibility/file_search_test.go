package compatibility

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// visitFiles reads every file in and beside the node's data directory, except the reserves, which are never written.
func (r *erasureRun) visitFiles(node local.Node, visit func(path string, content []byte)) {
	require.NoError(r.t, filepath.WalkDir(node.Directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() && filepath.Ext(path) != ".reserve" {
			content, err = os.ReadFile(path)
		}
		if visit(path, content); errors.Is(err, fs.ErrNotExist) {
			return nil // The node has deleted it.
		}
		return err
	}))
}

func containsAny(content []byte, patterns [][]byte) bool {
	return slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) })
}

// requireStored shows that the search can find patterns at the nodes of role.
func (r *erasureRun) requireStored(role ledger.Role, patterns ...[]byte) {
	isFound := false
	for _, node := range r.SelectNodes(func(node local.Node) bool { return node.Company == "maker" && node.ID.Role() == role }) {
		r.visitFiles(node, func(_ string, content []byte) { isFound = isFound || containsAny(content, patterns) })
	}
	if !isFound {
		r.t.Fatalf("no %s has one of %.40q before the purge", role, patterns)
	}
}

func (r *erasureRun) getCollectionID(name string) ledger.CollectionID {
	nodeConfig, _, err := config.ReadUnverifiedNodeConfig(r.Nodes[0].GetConfigPath())
	require.NoError(r.t, err)
	return require.Value(ledger.ParseParameters(nodeConfig.Directory.Parameters)).ComputeCollectionID(name)
}

// sampleCiphertext returns a part of the ciphertext of each submission to the named collection in the orderers' files, whatever their layout.
func (r *erasureRun) sampleCiphertext(collection string) (samples [][]byte) {
	const sampleBytes, envelopeField, ciphertextField = 32, 1, 4
	prefix := wire.Encode(&wire.Envelope{Collection: uint64(r.getCollectionID(collection))})
	for _, node := range r.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer }) {
		r.visitFiles(node, func(_ string, content []byte) {
			// An envelope starts after its tag and its length, which takes one byte.
			for offset := 2; offset < len(content); offset++ {
				if content[offset-2] != byte(protowire.EncodeTag(envelopeField, protowire.BytesType)) || !bytes.HasPrefix(content[offset:], prefix) {
					continue
				}
				for rest, previous := content[offset-2:], protowire.Number(0); ; {
					number, wireType, length := protowire.ConsumeField(rest)
					if length < 0 || number <= previous {
						break
					}
					if number == ciphertextField && wireType == protowire.BytesType && length > 2*sampleBytes {
						samples = append(samples, bytes.Clone(rest[length-sampleBytes:length]))
					}
					rest, previous = rest[length:], number
				}
			}
		})
	}
	// A key probe's ciphertext consists of zeros.
	samples = slices.DeleteFunc(samples, func(sample []byte) bool { return bytes.Count(sample, []byte{0}) > 4 })
	slices.SortFunc(samples, bytes.Compare)
	return slices.CompactFunc(samples, bytes.Equal)
}
