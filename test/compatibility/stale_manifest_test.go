package compatibility

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/require"
)

// The maker encrypts the new key of the collection all to the supplier, whose manifest it holds in a stale copy.
func TestFormatChangeUsesCurrentMessageKey(t *testing.T) {
	f := extractFixture(t, "testdata/v0.1.0.zip")
	f.replaceMessageKey(t, "supplier")
	for _, expected := range []bool{true, false} {
		if isUpgraded, err := f.UpgradeFormat(t.Context()); err != nil || isUpgraded != expected {
			t.Fatalf("UpgradeFormat = %t, %v; expected %t", isUpgraded, err, expected)
		}
	}
}

// replaceMessageKey changes the company's state as v0.1.0 did at the end of each agreement on a new collection.
func (f fixture) replaceMessageKey(t *testing.T, company string) {
	path := filepath.Join(f.GetCompanyDirectory(company), "company.json")
	content := require.Value(os.ReadFile(path))
	var state struct {
		MessageSecret []byte `json:"message_secret"`
	}
	require.NoError(t, json.Unmarshal(content, &state))
	encodeBytes := base64.StdEncoding.EncodeToString
	encodePublicKey := func(secret []byte) string {
		return encodeBytes(require.Value(seal.NewCollectionKey(secret)).GetPublicKey())
	}
	newSecret := require.Value(seal.GenerateCollectionSecret(rand.Reader))
	replacer := strings.NewReplacer(
		encodeBytes(state.MessageSecret), encodeBytes(newSecret),
		encodePublicKey(state.MessageSecret), encodePublicKey(newSecret))
	require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(string(content))), 0o600))
}
