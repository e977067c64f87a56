package compatibility

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

// retryWithReissuedProfile repeats a transaction from before the upgrade with a new key of the same client.
func (f fixture) retryWithReissuedProfile(t *testing.T) {
	companyDirectory := filepath.Join(f.Directory, "companies", "supplier")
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

// reissueRevokedProfile replaces a profile of v0.1.0 with one that has the same key, as a directory would that has lost its records.
func (f fixture) reissueRevokedProfile(t *testing.T, profilePath string) {
	companyDirectory := f.GetCompanyDirectory("maker")
	require.NoError(t, os.RemoveAll(filepath.Join(companyDirectory, "clients")))
	harness.RunCommand(t, "client", "reissue", "--dir", companyDirectory, "--profile", profilePath, "--output", profilePath)
}

func TestProfilesOfFormat1AreRefusedUntilReissued(t *testing.T) {
	f := openFixture(t, "testdata/v0.1.0.zip")
	scopedPath, scoped := f.getPath("scoped.json"), require.Value(config.LoadClientProfile(f.getPath(revokedProfileName)))
	scoped.Credentials = []*wire.SignedCredential{{Credential: wire.Encode(&wire.Credential{Collection: 1})}}
	require.NoError(t, config.SaveClientProfile(scopedPath, scoped))
	paths := []string{f.GetClientProfilePath("maker", 0), f.getPath(revokedProfileName)}
	for _, path := range append(paths, scopedPath) {
		if _, err := client.Open(path); err == nil || !strings.Contains(err.Error(), "cordon client reissue") {
			t.Errorf("Open(%s) returned the error %v, expected one that names the command", path, err)
		}
	}
	require.Value(f.UpgradeFormat(t.Context()))
	f.reissueRevokedProfile(t, paths[1])
	for _, path := range paths {
		harness.OpenClient(t, path)
	}
	if output := harness.RunCommand(t, "client", "list", "--dir", f.GetCompanyDirectory("maker")); !strings.Contains(output, "maker:all") {
		t.Errorf("the reissued profile lacks the scope maker:all:\n%s", output)
	}
}
