package company

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/storage/durable"
)

// unlistedKeysName has the concatenated public keys of the profiles of a development deployment, which have no IssuedClient.
const unlistedKeysName = "unlisted-client-keys.bin"

// SaveUnlistedClientKeys records publicKeys in the company directory at path.
func SaveUnlistedClientKeys(path string, publicKeys [][]byte) error {
	return durable.ReplaceFile(filepath.Join(path, unlistedKeysName), slices.Concat(publicKeys...), 0o600)
}

// ListUnknownKeys returns the keys of those of clients that the directory has no record of issuing.
func (d *Directory) ListUnknownKeys(clients []IssuedClient) (keys []string, _ error) {
	content, err := os.ReadFile(filepath.Join(d.path, unlistedKeysName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isUnlisted := map[string]bool{}
	for key := range slices.Chunk(content, crypto.PublicKeySize) {
		isUnlisted[hex.EncodeToString(key)] = true
	}
	for _, client := range clients {
		if client.Name == "" && !isUnlisted[client.Key] {
			keys = append(keys, client.Key)
		}
	}
	return keys, nil
}
