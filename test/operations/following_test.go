package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

// smallClusterSpec starts the consortium file of startSmallClusters.
const smallClusterSpec = "companies: [maker, rival, supplier]\nexecutor_faults: 0\nfilter_faults: 0\ncollections:\n"

// startSmallClusters starts three idle companies, each with four orderers, a filter and an executor.
func startSmallClusters(t *testing.T, sharedCollections ...[]string) *consortium {
	topology := harness.Topology{Companies: []string{"maker", "rival", "supplier"}, ShardCount: 1, SharedCollections: sharedCollections}
	return &consortium{t: t, Deployment: harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) { spec.ExecutorFaults, spec.FilterFaults = 0, 0 })}
}

// backUpDirectory returns a function that replaces the directory of company with a copy of its present content.
func (c *consortium) backUpDirectory(company string) (restoreBackup func()) {
	path, backupPath := c.GetCompanyDirectory(company), require.Value(os.MkdirTemp(c.getPath(), "backup"))
	require.NoError(c.t, os.CopyFS(backupPath, os.DirFS(path)))
	return func() { require.NoError(c.t, errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(backupPath)))) }
}

// recoverDirectory recovers the directory of company from two of its orderers.
func (c *consortium) recoverDirectory(company string) {
	c.t.Helper()
	c.runAs(company, "company recover --from %s --from %s", c.FindNode(company+"-s0-orderer0").GetConfigPath(), c.FindNode(company+"-s0-orderer1").GetConfigPath())
}

// restoreInPlace stops the nodes of maker, and restarts them from their own stores with "cordon company restore".
func (c *consortium) restoreInPlace(name string) {
	c.t.Helper()
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("recovery.key"), c.getPath("recovery.pub"))
	d := c.newDisaster(name, func(node local.Node) bool { return node.Name == "maker-s0-row0-filter0" })
	c.runAs("maker", "%s", d.destroyMachines())
	d.installUpdates()
	c.StartNodes(c.ListCompanyNodes("maker")...)
}

// startGateway returns a function that sends the gateway a request of the user with tokenPath, and returns the response.
func (c *consortium) startGateway(tokenPath string, arguments ...string) func(method, path string) string {
	gateway := harness.StartCommand(c.t, nil, append([]string{"gateway", "--listen", "127.0.0.1:0"}, arguments...)...)
	gateway.WaitForStandardError("the bearer token is in")
	address, token := regexp.MustCompile(`http://\S+`).FindString(gateway.GetStandardError()), require.Value(os.ReadFile(tokenPath))
	return func(method, path string) string {
		request := require.Value(http.NewRequestWithContext(c.t.Context(), method, address+path, strings.NewReader("seven")))
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		request.Header.Set("Idempotency-Key", client.NewIdempotencyKey())
		response, err := http.DefaultClient.Do(request)
		require.NoError(c.t, err)
		defer response.Body.Close()
		return fmt.Sprint(response.StatusCode, " ", string(require.Value(io.ReadAll(response.Body))))
	}
}

func (c *consortium) revokeClient(name string) (submitArguments []string) {
	path := c.getPath(name + ".revocation")
	c.runAs("maker", "client revoke --name %s --output %s", name, path)
	return []string{"client", "submit-revocation", path, "--timeout", harness.Timeout.String()}
}

func TestProfileLearnsNewCollection(t *testing.T) {
	c := startSmallClusters(t)
	if output := c.runAs("maker", "client issue --name sdk --output %s", c.getPath("sdk.json")); !strings.Contains(output, "every later collection") {
		t.Errorf("the command printed %q, expected what the profile follows", output)
	}
	profiles := map[string]string{}
	for name, flags := range map[string]string{
		"command": "--role clerk", "revoker": "--read-only", "portal": "--serve-users --role clerk", "before": "", "during": "", "after": "", "forgotten": "",
		"fixed": "--current-collections", "scoped": "--scope maker", "prefixed": "--write maker:", "expired": "--lifetime 1s", "renewed": "", "moved": "--scope maker",
	} {
		profiles[name] = c.issueClientWith(name, flags)
	}
	// Not even root can store a supplement for these.
	for _, name := range []string{"command", "revoker"} {
		require.NoError(t, os.Mkdir(c.getPath(name+".json"+supplement.FileSuffix), 0o500))
	}
	issued := require.Value(os.ReadFile(c.getPath("sdk.json")))
	running := harness.OpenClient(t, c.getPath("sdk.json"))
	applyTransaction(t, running, "maker", "", client.Put("note", nil))
	requestGateway := c.startGateway(c.getPath("ana.token"), profiles["portal"], "--users",
		c.writeFile("users.yaml", "roles:\n  clerk: {write: [\"*:order\"]}\nusers:\n  ana: {roles: [clerk]}\n"))
	if response := requestGateway(http.MethodPut, "/v1/collections/maker+supplier/record?key=order"); !strings.HasPrefix(response, "404") {
		t.Fatalf("the gateway answered %s before the collection existed", response)
	}
	restoreBackup := c.backUpDirectory("maker")

	harness.RunCommand(t, append(c.revokeClient("before"), profiles["revoker"])...)
	spec := smallClusterSpec + "- members: [maker, supplier]\n"
	c.agreeOnCollections(c.writeFile("first.yaml", spec), "maker", "supplier")
	updates := c.writeUpdates("maker")
	submitDuring := append(c.revokeClient("during"), profiles["revoker"])
	expectFailure(t, "collections may still accept", submitDuring...)
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, updates)
	c.updateNodes("supplier")

	applyTransaction(t, running, "maker+supplier", "", client.Put("price", []byte("seven")))
	c.expectOutput("seven", "get", "maker+supplier", "price", profiles["command"])
	if response := requestGateway(http.MethodPut, "/v1/collections/maker+supplier/record?key=order"); !strings.Contains(response, "applied") {
		t.Errorf("the gateway answered %s, expected a receipt", response)
	}
	expectFailure(t, "unauthorized", "put", "maker+supplier", "price", "x", profiles["revoker"])
	for _, name := range []string{"before", "during", "fixed", "scoped", "prefixed", "expired"} {
		expectFailure(t, "unknown collection", "get", "maker+supplier", "price", profiles[name])
	}
	c.expectOutput("seven", "get", "maker+supplier", "price", profiles["renewed"])
	require.NoError(t, os.Remove(c.getPath("renewed.json")))
	expectFailure(t, "no credential", "get", "maker+supplier", "price", c.issueClientWith("renewed", "--scope maker"))
	harness.RunCommand(t, submitDuring...)

	// The executors must refuse this client, also if no orderer does.
	c.expectOutput("seven", "get", "maker+supplier", "price", profiles["after"])
	submitAfter := append(c.revokeClient("after"), profiles["revoker"])
	harness.RemoveCertificateRevocations(t, submitAfter[2])
	if output := harness.RunCommand(t, submitAfter...); strings.Count(output, "revoked after position") != 2 {
		t.Errorf("the command printed %q, expected two confirmed collections", output)
	}
	expectFailure(t, "unauthorized", "get", "maker+supplier", "price", profiles["after"])

	// The backup lacks all revocations, and the collection.
	harness.RunCommand(t, append(c.revokeClient("forgotten"), profiles["revoker"])...)
	restoreBackup()
	c.recoverDirectory("maker")
	c.runAs("maker", "company manifest --exchange %s", c.getPath("exchange"))
	c.agreeOnCollections(c.writeFile("second.yaml", spec+"- {name: all, members: [maker, rival, supplier]}\n"), "maker", "rival", "supplier")
	c.updateNodes("maker", "rival", "supplier")
	c.expectOutput("seven", "get", "maker+supplier", "price", profiles["command"])
	expectFailure(t, "unknown collection", "get", "all", "recall", profiles["command"])
	c.runAs("maker", "company resume-clients")
	c.recordMoves("moved.json")
	c.updateNodes("maker")
	expectFailure(t, "unknown collection", "get", "all", "recall", profiles["forgotten"])
	c.expectOutput("applied", "put", "maker", "note", "x", profiles["moved"])
	// The running client learns this one unasked, and then reads it from the collections that it already had.
	harness.WaitUntil(t, func() error {
		if collections := running.ListCollections(); !slices.Contains(collections, "all") {
			return fmt.Errorf("the client has %v", collections)
		}
		return nil
	})
	applyTransaction(t, running, "all", "", client.Put("recall", []byte("lot 7")))
	if receipt := applyTransaction(t, running, "maker+supplier", "", client.GetFrom("all", "recall")); string(receipt.Values[0].Data) != "lot 7" {
		t.Errorf("the read of the new dependency returned %v", receipt.Values)
	}
	c.expectOutput("lot 7", "get", "maker", "recall", "--from", "all", profiles["command"])

	c.restoreInPlace("restore")
	c.expectOutput("lot 7", "get", "all", "recall", profiles["command"])
	applyTransaction(t, running, "all", "", client.Put("recall", nil))
	if !slices.Equal(issued, require.Value(os.ReadFile(c.getPath("sdk.json")))) || !slices.Contains(harness.OpenClient(t, c.getPath("sdk.json")).ListCollections(), "all") {
		t.Error("the client has changed its profile, or has not stored its supplement")
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	if _, err := running.Submit(ctx, client.Transaction{Collection: "rival", Operations: []client.Operation{client.Get("k")}}); !errors.Is(err, client.ErrUnknownCollection) {
		t.Errorf("another company's collection yields the error %v, expected %v", err, client.ErrUnknownCollection)
	}
}

// recordMoves makes three orderers of maker count as moved from the addresses in a profile, which then reaches too few
// to send anything. A development deployment has no inventory with which they could really move.
func (c *consortium) recordMoves(profileName string) {
	profile := require.Value(config.LoadClientProfile(c.getPath(profileName)))
	var moves []*wire.OrdererMove
	for _, endpoint := range profile.Orderers[1:] {
		moves = append(moves, &wire.OrdererMove{Endpoint: &wire.Endpoint{Node: endpoint.Node, Address: endpoint.Address}, MovedAt: time.Now().Unix()})
		endpoint.Address = require.Value(config.ReadNodeConfig(c.GetNode(ledger.NodeID(endpoint.Node).Cluster().Executor(0)).GetConfigPath())).ListenAddresses[0]
	}
	require.NoError(c.t, config.SaveClientProfile(c.getPath(profileName), profile))
	var state map[string]json.RawMessage
	path := c.GetCompanyDirectory("maker") + "/company.json"
	require.NoError(c.t, json.Unmarshal(require.Value(os.ReadFile(path)), &state))
	state["orderer_moves"] = require.Value(json.Marshal(moves))
	require.NoError(c.t, os.WriteFile(path, require.Value(json.Marshal(state)), 0o600))
}
