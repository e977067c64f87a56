// Package envelopetest lets tests read updates, and sign edited ones.
package envelopetest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/require"
)

// ReadContent decrypts the update in updateDirectory as the node at configPath does.
func ReadContent(t testing.TB, updateDirectory, configPath string) *envelope.Content {
	t.Helper()
	sealed, err := envelope.Load(updateDirectory)
	require.NoError(t, err)
	content, err := sealed.Open(require.Value(config.ReadNodeConfig(configPath)))
	require.NoError(t, err)
	return content
}

// SaveUnencrypted writes content to updateDirectory, with the signature of the company in companyDirectory.
func SaveUnencrypted(t testing.TB, updateDirectory string, content *envelope.Content, companyDirectory string) {
	t.Helper()
	var state struct {
		AuthoritySeed []byte `json:"authority_seed"`
	}
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(filepath.Join(companyDirectory, "company.json"))), &state))
	require.NoError(t, envelope.Save(updateDirectory, content, require.Value(crypto.NewSuite().NewSigner(state.AuthoritySeed)), nil))
}
