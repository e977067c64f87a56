package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const pairName = "maker+supplier"

// counterLoad increments a counter in maker's private and shared collections, with whichever client is current.
type counterLoad struct {
	current atomic.Pointer[client.Client]
	// roundCount is the number of increments that each counter has.
	roundCount atomic.Int64
	isStopping atomic.Bool
	result     chan error
}

func startCounterLoad(t *testing.T, first *client.Client) *counterLoad {
	l := &counterLoad{result: make(chan error, 1)}
	l.current.Store(first)
	go func() {
		var err error
		for err == nil && !l.isStopping.Load() {
			for _, collection := range []string{"maker", pairName} {
				ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
				receipt, submitErr := l.current.Load().Submit(ctx, client.Transaction{Collection: collection, Operations: []client.Operation{client.Add("counter", 1)}})
				if cancel(); submitErr == nil && string(receipt.Values[0].Data) != strconv.FormatInt(l.roundCount.Load()+1, 10) {
					submitErr = fmt.Errorf("the counter is %s after %d increments", receipt.Values[0].Data, l.roundCount.Load()+1)
				}
				err = errors.Join(err, submitErr)
			}
			l.roundCount.Add(1)
		}
		l.result <- err
	}()
	return l
}

// waitForRounds returns once a whole round has started and ended, or the load has failed.
func (l *counterLoad) waitForRounds(t *testing.T) {
	expected := l.roundCount.Load() + 2
	harness.WaitUntil(t, func() error {
		if l.roundCount.Load() < expected && len(l.result) == 0 {
			return errors.New("the load makes no progress")
		}
		return nil
	})
}

// confirmStates waits until no node of company has a pending change, and gives its directory their states.
func (c *consortium) confirmStates(company string) {
	c.t.Helper()
	states := require.Value(os.MkdirTemp(c.getPath(), "states"))
	for _, node := range c.ListCompanyNodes(company) {
		harness.WaitUntil(c.t, func() error {
			for name, status := range c.GetCollectionStatuses(node) {
				if status.PendingChangeCount > 0 {
					return fmt.Errorf("%s has %d pending changes in %s", node.Name, status.PendingChangeCount, name)
				}
			}
			return nil
		})
		c.runCommand("node state --config %s --output %s.json", node.GetConfigPath(), filepath.Join(states, node.Name))
	}
	c.runAs(company, "company confirm %s", states)
}

func (c *consortium) expectDirectoryFailure(expected, company, format string, arguments ...any) {
	c.t.Helper()
	expectFailure(c.t, expected, append(strings.Fields(fmt.Sprintf(format, arguments...)), "--dir", c.GetCompanyDirectory(company))...)
}

// rotateAuthority starts a rotation of company's keys, and returns the command with which a partner accepts them.
func (c *consortium) rotateAuthority(company, flags string) (acceptCommand string) {
	c.t.Helper()
	output := c.runAs(company, "company rotate-authority --secret-key %s --exchange %s %s", c.getPath("pinned.key"), c.getPath("exchange"), flags)
	return fmt.Sprintf("company add-peer --manifest %s --fingerprint %s", c.getPath("exchange", company+".manifest.json"), strings.Fields(output)[0])
}

func (c *consortium) reissueClient(name string) *client.Client {
	c.runAs("maker", "client reissue --profile %[1]s --output %[1]s", c.getPath(name+".json"))
	return harness.OpenClient(c.t, c.getPath(name+".json"))
}

func TestAuthorityKeyRotation(t *testing.T) {
	topology := harness.Topology{Companies: []string{"maker", "rival", "supplier"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "supplier"}}}
	c := &consortium{t: t, Deployment: harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) { spec.FilterFaults = 0 })}
	exchange, executors := c.getPath("exchange"), []local.Node{c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor1"), c.FindNode("maker-s0-executor2")}
	profile := c.issueClientWith("app", "--role clerk")

	// The first key signs a release key and a change, and its copy is stolen after the nodes have pinned the recovery key.
	c.runAs("maker", "company finish-reshare --transcript %s --output %s", c.reshareExecutor(executors[1], []local.Node{executors[0], executors[2]}), c.getPath("reshare"))
	c.runCommand("dev apply --dir %s %s", c.Directory, c.getPath("reshare"))
	harness.EraseDisk(t, executors[1].GetDataDirectory())
	c.StartNodes(executors[1])
	c.runAs("maker", "collection rotate-keys --collection maker --exchange %s", exchange)
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("pinned.key"), c.getPath("pinned.pub"))
	c.runAs("maker", "company protect --secret-key %s", c.getPath("pinned.key"))
	c.expectDirectoryFailure("no confirmed state shows the pinned", "maker", "company rotate-authority --secret-key %s --exchange %s", c.getPath("pinned.key"), exchange)
	c.updateNodes("maker")
	c.expectOutput("applied", "put", "maker", "lot", "first", profile, "--receipt", c.getPath("receipt.json"))
	restoreBackup := c.backUpDirectory("maker")
	require.NoError(t, os.CopyFS(c.GetCompanyDirectory("thief"), os.DirFS(c.GetCompanyDirectory("maker"))))
	c.runAs("thief", "client issue --name intruder --output %s", c.getPath("intruder.json"))
	for _, node := range []local.Node{executors[0], c.FindNode("maker-s0-orderer3"), c.FindNode("maker-s0-orderer2")} {
		c.runCommand("node apply --config %s %s", node.GetConfigPath(), filepath.Join(c.writeUpdates("thief"), node.Name))
	}
	load := startCounterLoad(t, harness.OpenClient(t, c.getPath("app.json")))

	accept := c.rotateAuthority("maker", "--discard-updates")
	c.updateNodes("maker")
	c.expectDirectoryFailure(`"maker+supplier"`, "maker", "company retire-authority")
	expectFailure(t, "not signed with the company's current authority key", "node", "apply", "--config", executors[0].GetConfigPath(), filepath.Join(c.writeUpdates("thief"), executors[0].Name))
	c.expectDirectoryFailure("pass --replace-keys", "supplier", "%s", accept)
	c.runAs("supplier", "%s --replace-keys", accept)
	c.updateNodes("supplier")
	c.confirmStates("maker")
	c.expectDirectoryFailure("no record of its key", "maker", "client reissue --profile %s --output %s", c.getPath("intruder.json"), c.getPath("new.json"))
	load.waitForRounds(t)
	load.current.Store(c.reissueClient("app"))
	load.waitForRounds(t)
	c.runAs("maker", "company retire-authority")
	c.updateNodes("maker")
	if output := c.runAs("maker", "company status"); !strings.Contains(output, `run "cordon company update"`) {
		t.Errorf("the status is %q, expected the last update of the rotation", output)
	}
	c.updateNodes("maker")
	c.runAs("supplier", "company update --exchange %s --output %s", exchange, c.getPath("retirement"))
	c.runCommand("dev apply --dir %s %s", c.Directory, c.getPath("retirement"))
	c.confirmStates("maker")
	load.waitForRounds(t)
	load.isStopping.Store(true)
	require.NoError(t, <-load.result)
	if output := c.runAs("maker", "company status"); !strings.Contains(output, "No step is open") {
		t.Errorf("the status is %q, expected no open step", output)
	}

	// The second profile has a valid certificate, so only the executors can refuse its credentials.
	expectFailure(t, "certificate", "get", pairName, "counter", "--profile", c.getPath("intruder.json"), "--timeout=2s")
	forged, intruder := require.Value(config.LoadClientProfile(c.getPath("app.json"))), require.Value(config.LoadClientProfile(c.getPath("intruder.json")))
	forged.SigningSeed, forged.Credentials = intruder.SigningSeed, intruder.Credentials
	require.NoError(t, config.SaveClientProfile(c.getPath("forged.json"), forged))
	for _, collection := range []string{"maker", pairName} {
		expectFailure(t, "unauthorized", "put", collection, "counter", "0", "--profile", c.getPath("forged.json"))
	}
	c.runAs("thief", "company manifest --exchange %s", c.getPath("forged-exchange"))
	c.expectDirectoryFailure("another fingerprint", "supplier", "company update --exchange %s --output %s", c.getPath("forged-exchange"), c.getPath("refused"))
	c.runCommand("receipt verify %s --keys %s", c.getPath("receipt.json"), c.writeFile("keys.json", c.runCommand("receipt keys %s", profile)))

	// A collection that starts now never trusts the first key.
	c.runAs("rival", "%s --replace-keys", accept)
	spec := "companies: [maker, rival, supplier]\nfilter_faults: 0\ncollections: [{members: [maker, supplier]}, {members: [maker, rival]}]\n"
	c.agreeOnCollections(c.writeFile("next.yaml", spec), "maker", "rival")
	c.updateNodes("maker", "rival")
	c.expectOutput("maker+rival:", "put", "maker+rival", "order", "seven", profile)

	// These nodes take the blocks of both keys again, and the executors must compute the same states as the partner's.
	expected := `"value":"` + strconv.FormatInt(load.roundCount.Load(), 10) + `"`
	c.eraseAndRestart(c.FindNode("maker-s0-orderer0"), c.FindNode("supplier-s0-executor0"))
	makerNodes := c.ListCompanyNodes("maker")
	c.KillNodes(makerNodes...)
	for _, node := range makerNodes {
		if node.ID.Role() != ledger.RoleFilter {
			c.runCommand("node replay --config %s", node.GetConfigPath())
		}
	}
	c.StartNodes(makerNodes...)
	c.expectOutput(expected, "get", "maker", "counter", profile)
	for _, audited := range [][]string{{"maker", "--company=maker"}, {pairName, "--company=maker"}, {pairName, "--company=supplier"}} {
		if result := c.auditLog(audited[0], audited[1]); result.Position < uint64(load.roundCount.Load()) || len(result.Findings) > 0 {
			t.Errorf("the audit of %v has the result %+v", audited, result)
		}
	}
	c.restoreInPlace("restore")
	c.expectOutput(expected, "get", pairName, "counter", profile)

	// The backup predates the rotation, so the company needs another one.
	restoreBackup()
	c.recoverDirectory("maker")
	c.confirmStates("maker")
	c.expectDirectoryFailure("predates the company's current authority key", "maker", "company update --output %s", c.getPath("refused"))
	accept = c.rotateAuthority("maker", "")
	c.runAs("supplier", "%s --replace-keys", accept)
	c.runAs("rival", "%s --replace-keys", accept)
	c.updateNodes("maker", "supplier", "rival")
	c.confirmStates("maker")
	applyTransaction(t, c.reissueClient("app"), pairName, "", client.Put("lot", nil))
	c.WaitForConvergence()
	c.CheckLogs()
}

// The maker and the supplier rotate at once. The rival accepts neither key and is removed, and a company with a replaced key is added.
func TestAuthorityKeyRotationWithChangeOfMembers(t *testing.T) {
	topology := harness.Topology{Companies: []string{"maker", "supplier", "rival", "hospital"}, ShardCount: 1}
	c := &consortium{t: t, Deployment: harness.Start(t, harness.NewWorkload(topology), func(spec *provision.Spec) {
		spec.ExecutorFaults, spec.FilterFaults = 0, 0
		spec.Collections = append(spec.Collections, provision.Collection{Name: "all", Members: topology.Companies[:3]})
	})}
	rotating, founders, selection := []string{"maker", "supplier", "hospital"}, topology.Companies[:2], "--collection all --exchange "+c.getPath("exchange")
	earlierProfile := c.issueClient("maker", "earlier")
	c.expectOutput("applied", "put", "all", "lot", "first", earlierProfile)
	c.issueClient("maker", "leaver")
	c.runAs("maker", "client revoke --name leaver --output %s", c.getPath("earlier-revocation.json"))
	c.runCommand("backup create-key --secret-key %s --public-key %s", c.getPath("pinned.key"), c.getPath("pinned.pub"))
	for _, company := range rotating {
		c.runAs(company, "company protect --secret-key %s", c.getPath("pinned.key"))
		c.updateNodes(company)
		accept := c.rotateAuthority(company, "")
		for _, partner := range rotating {
			if partner != company {
				c.runAs(partner, "%s --replace-keys", accept)
			}
		}
	}
	c.updateNodes(rotating...)
	laterProfile := c.issueClient("maker", "later")
	expectFailure(t, "unauthorized", "put", "all", "lot", "early", laterProfile)
	c.expectOutput("applied", "put", "all", "lot", "second", earlierProfile)

	c.runAs("maker", "collection change-members --remove rival %s", selection)
	c.runAs("supplier", "collection change-members --remove rival --from maker %s", selection)
	c.updateNodes(founders...)
	c.confirmStates("maker")
	c.expectOutput("applied", "put", "all", "lot", "third", laterProfile)
	for _, profile := range []string{earlierProfile, laterProfile} {
		expectFailure(t, `run "cordon client revoke" again`, "client", "submit-revocation", c.getPath("earlier-revocation.json"), profile)
	}
	c.runAs("maker", "client revoke --name leaver --output %s", c.getPath("revocation.json"))
	c.runCommand("client submit-revocation %s %s", c.getPath("revocation.json"), laterProfile)
	c.runAs("maker", "company retire-authority")

	c.runAs("hospital", "company manifest --exchange %s", c.getPath("exchange"))
	c.runAs("maker", "collection change-members --add hospital %s", selection)
	c.runAs("supplier", "collection change-members --add hospital --from maker %s", selection)
	c.runAs("hospital", "collection join --from maker %s", selection)
	c.updateNodes(founders...)
	c.waitForMembership(func(status monitor.Collection) bool { return len(status.AddedMembers) == 1 }, founders...)
	var exports []string
	for _, company := range founders {
		exports = c.exportState(company, "hospital")
		c.runAs(company, "collection invite %s --exports %s", selection, exports[0])
	}
	c.runAs("hospital", "collection join --from maker,supplier %s --exports %s", selection, exports[0])
	c.updateNodes("hospital")
	c.confirmStates("hospital")
	c.confirmStates("maker")
	c.expectOutput("third", "get", "all", "lot", c.issueClient("hospital", "later"))
	c.expectOutput("applied", "put", "all", "lot", "fourth", c.issueClient("supplier", "later"))
	for _, company := range rotating {
		if result := c.auditLog("all", "--company="+company); len(result.Findings) > 0 {
			t.Errorf("the audit of %s has the result %+v", company, result)
		}
	}
	c.CheckLogs()
}
