package compatibility

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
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
