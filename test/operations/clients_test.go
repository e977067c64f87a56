package operations

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

const roleContract = `
def whoami_keys(args):
    return [read("nothing")]

def whoami(ctx, args):
    return ctx.role + "@" + ctx.client
`

// issueClientWith is issueClient with further flags.
func (c *consortium) issueClientWith(name, flags string) (profileFlag string) {
	c.t.Helper()
	c.runAs("maker", "client issue --name %s --output %s %s", name, c.getPath(name+".json"), flags)
	return "--profile=" + c.getPath(name+".json")
}

// revocationForms holds the file that "client revoke" writes, and one that only the executors enforce.
var revocationForms = []struct {
	name     string
	editFile func(t testing.TB, path string)
}{{"complete", func(testing.TB, string) {}}, {"executors", harness.RemoveCertificateRevocations}}

func TestOperationsIssueAndRevokeClients(t *testing.T) {
	for _, form := range revocationForms {
		t.Run(form.name, func(t *testing.T) { checkIssueAndRevokeClients(t, form.editFile) })
	}
}

func checkIssueAndRevokeClients(t *testing.T, editFile func(t testing.TB, path string)) {
	topology := twoCompanies
	topology.ShardCount = 2
	c := startConsortium(t, topology, harness.UseFrequentCheckpoints)
	administrator, reader := c.issueClientWith("administrator", "--administer-contracts"), c.issueClientWith("reader", "--read-only")
	scoped := c.issueClientWith("scoped", "--scope maker --role clerk --lifetime 720h")
	c.expectOutput("applied", "put", "maker+supplier", "price", "seven", administrator)
	c.expectOutput("seven", "get", "maker+supplier", "price", reader)
	expectFailure(t, "unauthorized", "put", "maker", "note", "x", reader)
	expectFailure(t, "no credential", "get", "maker+supplier", "price", scoped)
	expectFailure(t, "unauthorized", "get", "maker", "price", "--from", "maker+supplier", scoped)
	expectFailure(t, "warning: the profile's credential expires", "get", "maker+supplier", "price", scoped)
	harness.RunCommand(t, "contract", "approve", "maker", c.writeFile("roles.star", roleContract), administrator)
	c.expectOutput("clerk@scoped", "contract", "call", "maker", "roles", "whoami", "{}", scoped)

	stolen := c.issueClientWith("stolen", "")
	c.expectOutput("seven", "get", "maker", "price", "--from", "maker+supplier", stolen)
	payment := []string{"add", "maker", "balance", "1", "--idempotency-key", "payment", stolen}
	c.expectOutput("applied", payment...)
	stopFlood := startFlood(t, c.getPath("stolen.json"))
	expectFailure(t, "no client is named", "client", "revoke", "--dir", c.GetCompanyDirectory("maker"), "--name", "stolne", "--output", c.getPath("revocation.json"))
	c.runAs("maker", "client revoke --name stolen --output %s", c.getPath("revocation.json"))
	editFile(t, c.getPath("revocation.json"))
	submit := []string{"client", "submit-revocation", c.getPath("revocation.json")}
	expectFailure(t, "revokes this profile", append(submit, stolen)...)
	expectFailure(t, `not from "supplier"`, append(submit, c.issueClient("supplier", "partner"))...)
	submit = append(submit, "--timeout", harness.Timeout.String())
	expectFailure(t, "1 of 2 collections may still accept", append(submit, scoped)...)
	expectFailure(t, "unauthorized", "put", "maker", "note", "x", stolen)
	if output := harness.RunCommand(t, append(submit, reader)...); strings.Count(output, "revoked after position") != 2 {
		t.Errorf("the command printed %q, expected two confirmed collections", output)
	}
	stopFlood()

	// These executors must find the revocation in storage, and with one paused, answer too.
	restarted, erased := c.FindNode("maker-s0-executor0"), c.FindNode("maker-s1-executor0")
	c.WaitForCheckpoints(erased, 1)
	c.KillNodes(restarted, erased)
	harness.EraseDisk(t, erased.GetDataDirectory())
	c.StartNodes(restarted, erased)
	c.PauseNodes(c.FindNode("maker-s0-executor1"), c.FindNode("maker-s1-executor1"))
	for _, collection := range []string{"maker", "maker+supplier"} {
		for _, command := range [][]string{
			{"put", collection, "price", "x"}, {"get", collection, "price"}, {"get", collection, "price", "--at", "1"},
			{"scan", collection, ""}, {"history", collection, "price"}, {"watch", collection},
		} {
			expectFailure(t, "unauthorized", append(command, stolen)...)
		}
	}
	expectFailure(t, "unauthorized", "get", "maker", "price", "--from", "maker+supplier", stolen)
	expectFailure(t, "outcome unknown (unauthorized)", payment...)
	c.expectOutput("seven", "get", "maker+supplier", "price", reader)
	c.ResumeNodes(c.FindNode("maker-s0-executor1"), c.FindNode("maker-s1-executor1"))

	var listed []company.IssuedClient
	require.NoError(t, json.Unmarshal([]byte(c.runAs("maker", "client list --json")), &listed))
	if len(listed) != 4 || listed[2].Role != "clerk" || !listed[2].RevokedAt.IsZero() || listed[3].RevokedAt.IsZero() {
		t.Fatalf("the directory lists %+v", listed)
	}
	c.finishAndCheck(restarted, erased)

	// Without the partner the shared collection has no quorum, and a repetition completes the revocation.
	c.runAs("maker", "client revoke --key %s --output %s", listed[0].Key, c.getPath("second.json"))
	editFile(t, c.getPath("second.json"))
	submit = []string{"client", "submit-revocation", c.getPath("second.json"), reader, "--timeout"}
	c.PauseNodes(c.ListCompanyNodes("supplier")...)
	expectFailure(t, "collections may still accept", append(submit, "500ms")...)
	c.ResumeNodes(c.ListCompanyNodes("supplier")...)
	harness.RunCommand(t, append(submit, harness.Timeout.String())...)
	expectFailure(t, "unauthorized", "get", "maker+supplier", "price", administrator)
}

func countRevocationNotices(node local.Node) int {
	var stored wire.RevocationFile
	content, _ := os.ReadFile(node.GetDataDirectory() + ".revocations") // It is absent before the first notice.
	_ = stored.UnmarshalVT(content)
	return len(stored.CertificateRevocations)
}

func TestRevokedClientDoesNotGrowTheLogBeforeUpdate(t *testing.T) {
	const valueBytes = 60 << 10
	c := startConsortium(t, twoCompanies)
	revoked, timeout := c.issueClientWith("revoked", ""), "--timeout="+harness.Timeout.String()
	c.finishAndCheck()
	c.runAs("maker", "client revoke --name revoked --output %s", c.getPath("revocation.json"))
	operator, unrecorded := c.issueClient("maker", "operator"), c.issueClientWith("unrecorded", "")
	harness.RunCommand(t, "client", "submit-revocation", c.getPath("revocation.json"), operator, timeout)

	// A recovered directory has no record of its clients.
	directory := c.GetCompanyDirectory("maker")
	key := hex.EncodeToString(require.Value(crypto.DerivePublicKey(require.Value(config.LoadClientProfile(c.getPath("unrecorded.json"))).SigningSeed)))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "clients")))
	expectFailure(t, key, "client", "revoke", "--dir", directory, "--key", key, "--output", c.getPath("second.json"))
	harness.RunCommand(t, "client", "submit-revocation", c.getPath("second.json"), operator, timeout)
	orderers := slices.DeleteFunc(c.ListCompanyNodes("maker"), func(node local.Node) bool { return node.ID.Role() != ledger.RoleOrderer })
	earlierBytes := map[string]uint64{}
	for _, node := range orderers {
		harness.WaitUntil(t, func() error {
			traffic := require.Value(c.FetchStatus(node)).Network.Traffic
			if earlierBytes[node.Name] = traffic["batches"].ReceivedBytes; countRevocationNotices(node) < 2 {
				return fmt.Errorf("%s lacks a certificate revocation", node.Name)
			}
			return nil
		})
	}
	for _, profile := range []string{revoked, unrecorded} {
		expectFailure(t, "outcome unknown (unauthorized)", "put", "maker", "note", strings.Repeat("x", valueBytes), profile, timeout)
	}
	for _, node := range orderers {
		// The revocation's own small batches may arrive late.
		if byteCount := require.Value(c.FetchStatus(node)).Network.Traffic["batches"].ReceivedBytes - earlierBytes[node.Name]; byteCount >= valueBytes {
			t.Errorf("%s has received %d bytes of batches since the revocation", node.Name, byteCount)
		}
	}
}

func TestUpdatedOrderersOrderNothingOfRevokedClient(t *testing.T) {
	c := startConsortium(t, twoCompanies)
	current, legacy := c.issueClientWith("current", ""), c.issueClientWith("legacy", "")
	clientsPath := filepath.Join(c.GetCompanyDirectory("maker"), "clients")
	for _, path := range require.Value(filepath.Glob(filepath.Join(clientsPath, "*.json"))) {
		var record company.IssuedClient
		if require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(path)), &record)); record.Name == "legacy" {
			record.CertificateFingerprint = nil // v0.1.0 recorded none.
			require.NoError(t, os.WriteFile(path, require.Value(json.Marshal(record)), 0o600))
		}
	}
	c.finishAndCheck()
	payment := []string{"add", "maker", "balance", "1", "--idempotency-key", "payment", "--json", "--timeout", harness.Timeout.String()}
	getPosition := func(arguments ...string) uint64 {
		var outcome struct{ Position uint64 }
		require.NoError(t, json.Unmarshal([]byte(harness.RunCommand(t, arguments...)), &outcome))
		return outcome.Position
	}
	paymentPosition := getPosition(append(payment, current)...)
	c.runAs("maker", "client revoke --name current --name legacy --output %s", c.getPath("revocation.json"))
	harness.RemoveCertificateRevocations(t, c.getPath("revocation.json"))
	successor := c.issueClient("maker", "current")
	harness.RunCommand(t, "client", "submit-revocation", c.getPath("revocation.json"), successor, "--timeout", harness.Timeout.String())
	c.updateNodes("maker")
	// A recovered company directory has no list of clients.
	require.NoError(t, os.RemoveAll(clientsPath))
	c.updateNodes("maker")

	countBatchBytes := func() (byteCount uint64) {
		for _, node := range c.ListCompanyNodes("maker") {
			traffic := require.Value(c.FetchStatus(node)).Network.Traffic
			byteCount += traffic["batches"].ReceivedBytes + traffic["streamed_batch"].ReceivedBytes
		}
		return byteCount
	}
	earlierBytes := countBatchBytes()
	for _, revoked := range []string{current, legacy} {
		expectFailure(t, "outcome unknown (unauthorized)", append(payment, revoked)...)
		expectFailure(t, "unauthorized", "scan", "maker", "", revoked, "--timeout", harness.Timeout.String())
	}
	// After its key lease, a client first sends a probe, which is rejected too.
	prober := require.Value(client.Open(c.getPath("current.json"), client.WithKeyLease(0)))
	t.Cleanup(func() { _ = prober.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	_, err := prober.Submit(ctx, client.Transaction{Collection: "maker", Operations: []client.Operation{client.Add("balance", 1)}})
	if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnauthorized {
		t.Errorf("the submission after a probe ended with %v, expected an unknown outcome with unauthorized", err)
	}
	if byteCount := countBatchBytes() - earlierBytes; byteCount > 0 {
		t.Errorf("the revoked clients caused %d bytes of batches", byteCount)
	}
	if position := getPosition(append(payment, successor)...); position != paymentPosition {
		t.Errorf("the successor's retry has position %d, expected %d", position, paymentPosition)
	}
}

// startFlood keeps 200 cross-shard writes of a profile pending in the shared collection.
// stop requires that some applied, and that the client is now refused.
func startFlood(t *testing.T, profilePath string) (stop func()) {
	flooder := require.Value(client.Open(profilePath))
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(func() { cancel(); _ = flooder.Close() })
	write := func(index int) error {
		key := fmt.Sprint("flood", index)
		_, err := flooder.Submit(ctx, client.Transaction{Collection: "maker+supplier", Operations: []client.Operation{client.Add(key, 1), client.Add(key+"b", 1)}})
		return err
	}
	require.NoError(t, write(0))
	var group sync.WaitGroup
	failures := make([]error, 200)
	for index := range failures {
		group.Go(func() {
			for failures[index] == nil {
				failures[index] = write(index)
			}
		})
	}
	return func() {
		group.Wait()
		for _, err := range failures {
			if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnauthorized {
				t.Fatalf("the flood ended with %v, expected an unauthorized copy", err)
			}
		}
	}
}
