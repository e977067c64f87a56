package company

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const issuedKeysExtension = ".bin"

// getIssuedKeysPath returns the directory with the keys that updates have given executor in one share generation. They
// are encrypted by encryptIssuedKeys. A resharing passes them on to the next generation.
func (d *Directory) getIssuedKeysPath(executor ledger.NodeID, generation uint32) string {
	return filepath.Join(d.path, fmt.Sprintf("keys-%d-%d-%d", executor.Cluster().Shard, generation, executor.Index()))
}

// saveIssuedKeys durably stores the keys in changes, if it has any. Without an update key it stores only those of
// format 1, which encrypt no further transaction: a copy of the directory from before the bundling has the release shares.
func (d *Directory) saveIssuedKeys(changes *wire.NodeConfig) error {
	executor := ledger.NodeID(changes.Node)
	hasUpdateKey := len(d.getExecutorKeys(executor).UpdateKey) > 0
	issued := &wire.IssuedKeys{Secrets: slices.DeleteFunc(slices.Clone(changes.CollectionSecrets), func(secret *wire.CollectionSecret) bool {
		return !keyring.HasKey(secret) || secret.Share != nil && !hasUpdateKey
	})}
	if issued.SizeVT() == 0 {
		return nil
	}
	ciphertext, err := d.encryptIssuedKeys(executor, wire.Encode(issued))
	if err != nil {
		return err
	}
	parent := d.getIssuedKeysPath(executor, d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	path := filepath.Join(parent, fmt.Sprint(changes.Revision, issuedKeysExtension))
	return errors.Join(durable.ReplaceFile(path, ciphertext, 0o600), durable.SyncTree(parent))
}

// encryptIssuedKeys uses the release share only if the state has no update key of executor.
func (d *Directory) encryptIssuedKeys(executor ledger.NodeID, plaintext []byte) ([]byte, error) {
	if updateKey := d.getExecutorKeys(executor).UpdateKey; len(updateKey) > 0 {
		return seal.EncryptMessage(d.env.Random, updateKey, []byte(keyring.IssuedKeysContext), plaintext)
	}
	shareKeys := d.company.Manifest.Clusters[executor.Cluster().Shard].ShareKeys
	return crypto.EncryptToShare(d.env.Random, shareKeys[executor.Index()], plaintext)
}

// loadIssuedKeys returns the value of NodeUpdate.IssuedKeys for executor.
func (d *Directory) loadIssuedKeys(executor ledger.NodeID) (ciphertexts [][]byte, _ error) {
	parent := d.getIssuedKeysPath(executor, d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration)
	entries, err := os.ReadDir(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// The names are decimal revisions, which ReadDir has sorted lexicographically.
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return len(a.Name()) - len(b.Name()) })
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != issuedKeysExtension {
			continue
		}
		ciphertext, err := os.ReadFile(filepath.Join(parent, entry.Name()))
		if err != nil {
			return nil, err
		}
		ciphertexts = append(ciphertexts, ciphertext)
	}
	return ciphertexts, nil
}

// removeResharedKeys deletes the issued keys of earlier share generations.
func (d *Directory) removeResharedKeys() (err error) {
	for shard, keys := range d.company.Manifest.Clusters {
		cluster := ledger.ClusterID{Company: d.company.GetID(), Shard: shard}
		for generation := range keys.ShareGeneration {
			for index := range keys.ShareKeys {
				err = errors.Join(err, os.RemoveAll(d.getIssuedKeysPath(cluster.Executor(index), generation)))
			}
		}
	}
	return err
}
