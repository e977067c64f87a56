package compatibility

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// retryWithReissuedProfile repeats a transaction from before the upgrade with a new key of the same client.
func (f fixture) retryWithReissuedProfile(t *testing.T) {
	// A development deployment does not record its clients, so this adds the record that "client issue" used to write.
	original := require.Value(config.LoadClientProfile(f.GetClientProfilePath("supplier", 0)))
	key := fmt.Sprintf("%x", require.Value(crypto.DerivePublicKey(original.SigningSeed)))
	companyDirectory := filepath.Join(f.Directory, "companies", "supplier")
	record := fmt.Appendf(nil, `{"format_version": 1, "key": %q, "name": "supplier/0"}`, key)
	require.NoError(t, os.MkdirAll(filepath.Join(companyDirectory, "clients"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(companyDirectory, "clients", key+".json"), record, 0o600))

	profilePath := filepath.Join(t.TempDir(), "reissued.json")
	harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", "supplier/0", "--output", profilePath)
	harness.RunCommand(t, "add", "supplier", "unreleased", "1", "--idempotency-key", "unreleased", "--profile", profilePath)
	harness.RunCommand(t, "outcome", "supplier", "unreleased", "--profile", profilePath)

	profilePath = filepath.Join(t.TempDir(), "scoped.json")
	harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", "supplier/0", "--scope", "supplier", "--output", profilePath)
	ctx, scoped := openClient(t, profilePath)
	_, err := scoped.GetOutcome(ctx, "supplier", "unreleased")
	if failure, _ := errors.AsType[*client.QueryError](err); failure == nil || failure.Reason != client.ReasonUnauthorized {
		t.Errorf("a profile without the dependencies got the error %v for an earlier key's outcome, expected unauthorized", err)
	}
}
