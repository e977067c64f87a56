package keyringtest

import (
	"bytes"
	"crypto/ecdh"
	"encoding/base64"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"pinegate.example/cordon/internal/crypto/seal"
)

// secretPattern matches a JSON string that holds 32 bytes.
var secretPattern = regexp.MustCompile(`"([A-Za-z0-9+/]{43}=)"`)

// FindWholeKey returns the JSON files under directory that hold the private key of publicKey, or its collection secret.
func FindWholeKey(directory string, publicKey []byte) (paths []string, err error) {
	files, verdicts := os.DirFS(directory), map[string]bool{}
	err = fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".json" {
			return err
		}
		content, err := fs.ReadFile(files, path)
		for _, match := range secretPattern.FindAllSubmatch(content, -1) {
			encoded := string(match[1])
			if _, isKnown := verdicts[encoded]; !isKnown {
				candidate, _ := base64.StdEncoding.DecodeString(encoded) // The pattern admits only valid encodings.
				verdicts[encoded] = IsWholeKey(candidate, publicKey)
			}
			if verdicts[encoded] {
				paths = append(paths, filepath.Join(directory, path))
			}
		}
		return err
	})
	return paths, err
}

// IsWholeKey reports whether candidate is the private key of publicKey, or the collection secret that it derives from.
func IsWholeKey(candidate, publicKey []byte) bool {
	derived, derivedErr := seal.NewCollectionKey(candidate)
	direct, directErr := ecdh.X25519().NewPrivateKey(candidate)
	return derivedErr == nil && bytes.Equal(derived.GetPublicKey(), publicKey) ||
		directErr == nil && bytes.Equal(direct.PublicKey().Bytes(), publicKey)
}
