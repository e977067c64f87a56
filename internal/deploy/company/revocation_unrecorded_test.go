package company

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestKnownBugMistypedKeyOfUnrecordedClientIsAccepted(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	c.issueIdentity(d, "orders")
	key := require.Value(hex.DecodeString(require.Value(d.ListClients())[0].Key))
	key[0] ^= 1
	// A recovered directory has no records of earlier clients.
	require.NoError(t, os.RemoveAll(filepath.Join(d.path, clientsDirectoryName)))
	var violation error
	if _, err := d.RevokeClients(nil, []string{hex.EncodeToString(key)}, filepath.Join(t.TempDir(), "revocation.json")); err == nil {
		violation = errors.New("the revocation of a key with one wrong digit succeeded")
	}
	require.ExpectFailure(t, violation)
}
