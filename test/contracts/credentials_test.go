package contracts

import (
	"errors"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/test/harness"
)

// issueProfile returns the path of a new profile of company b.
func (c consortium) issueProfile(t *testing.T, name string, flags ...string) string {
	path := filepath.Join(t.TempDir(), "profile.json")
	command := []string{"client", "issue", "--dir", c.GetCompanyDirectory("b"), "--name", name, "--output", path}
	harness.RunCommand(t, append(command, flags...)...)
	return path
}

func requireUnauthorized(t *testing.T, submitter *client.Client, idempotencyKey string, call client.Operation) {
	t.Helper()
	_, err := submitter.Submit(newContext(t), client.Transaction{
		Collection: "b", IdempotencyKey: idempotencyKey, Operations: []client.Operation{call},
	})
	if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnauthorized {
		t.Fatalf("got the error %v, expected an unknown outcome with the reason unauthorized", err)
	}
}

func (c consortium) testRepeatOfRevokedClient(t *testing.T) {
	path, run := c.issueProfile(t, "revoked"), client.Call("revoked", "run", nil)
	approveContract(t, c.openClient(t, "b", 0), "b", "revoked", buildKeyDeclaration(formatShardWrite(0)))
	applied := submitOperations(t, harness.OpenClient(t, path), "b", "payment", run)
	revocationPath := filepath.Join(t.TempDir(), "revocation.json")
	harness.RunCommand(t, "client", "revoke", "--dir", c.GetCompanyDirectory("b"), "--name", "revoked", "--output", revocationPath)
	harness.RemoveCertificateRevocations(t, revocationPath)
	harness.RunCommand(t, "client", "submit-revocation", revocationPath,
		"--profile", c.GetClientProfilePath("b", 0), "--timeout", harness.Timeout.String())
	requireUnauthorized(t, harness.OpenClient(t, path), "payment", run)
	requireSameReceipt(t, submitOperations(t, harness.OpenClient(t, c.issueProfile(t, "revoked")), "b", "payment", run), applied)
}

// testUpgradeChangesRequiredScope alternates between versions that the profile may not call, and may.
func (c consortium) testUpgradeChangesRequiredScope(t *testing.T) {
	admin, path, run := c.openClient(t, "b", 0), c.issueProfile(t, "scoped", "--scope", "b"), client.Call("scoped", "run", nil)
	const dependencyRead = `, read("price", "a+b")`
	approveContract(t, admin, "b", "scoped", buildKeyDeclaration(formatShardWrite(0)+dependencyRead))
	cached := harness.OpenClient(t, path)
	requireUnauthorized(t, cached, "", run)
	requireEqual(t, submitOperations(t, harness.OpenClient(t, c.issueProfile(t, "scoped")), "b", "unscoped", run).Status, client.StatusApplied)

	approveContract(t, admin, "b", "scoped", buildKeyDeclaration(formatShardWrite(1)))
	requireEqual(t, submitOperations(t, cached, "b", "", run).Status, client.StatusApplied)
	applied := submitOperations(t, harness.OpenClient(t, path), "b", "scoped", run)
	requireEqual(t, applied.Status, client.StatusApplied)
	// Another profile of the name has applied this one, with a result that is outside the scope.
	requireUnauthorized(t, cached, "unscoped", run)

	approveContract(t, admin, "b", "scoped", buildKeyDeclaration(formatShardWrite(1)+dependencyRead))
	requireSameReceipt(t, submitOperations(t, harness.OpenClient(t, path), "b", "scoped", run), applied)
}
