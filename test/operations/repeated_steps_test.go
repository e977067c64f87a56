package operations

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope/envelopetest"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

func startIdleConsortium(t *testing.T) *consortium {
	return &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoCompanies)), t: t}
}

// reshareExecutor runs steps 1 and 2 of an executor's replacement, and returns the path of the transcript.
func (c *consortium) reshareExecutor(replaced local.Node, survivors []local.Node) string {
	c.KillNodes(replaced)
	c.runAs("maker", "company replace-executor --reuse-addresses %s --output %s", replaced.GetConfigPath(), c.getPath("replacement"))
	require.NoError(c.t, os.Rename(c.getPath("replacement", replaced.Name, "config.json"), replaced.GetConfigPath()))
	transcriptPath := c.getPath("replacement", "reshare.json")
	for _, node := range []local.Node{survivors[0], replaced, survivors[1], survivors[0], replaced, survivors[1]} {
		harness.RunCommand(c.t, "node", "reshare", "--config", node.GetConfigPath(), transcriptPath)
	}
	return transcriptPath
}

func TestOperationsRestoreBothSurvivorsDuringReplacement(t *testing.T) {
	c := startIdleConsortium(t)
	replaced, survivors := c.FindNode("maker-s0-executor1"), []local.Node{c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor2")}
	profile := c.issueClient("maker", "writer")
	c.expectOutput("applied", "put", "maker", "lot", "first", profile)
	c.updateNodes("maker")
	backups := [][]byte{require.Value(os.ReadFile(survivors[0].GetConfigPath())), require.Value(os.ReadFile(survivors[1].GetConfigPath()))}
	c.runAs("maker", "company finish-reshare --transcript %s --output %s", c.reshareExecutor(replaced, survivors), c.getPath("reshare"))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("reshare"))
	harness.EraseDisk(t, replaced.GetDataDirectory())
	c.StartNodes(replaced)
	for index, survivor := range survivors {
		c.expectOutput("applied", "put", "maker", "lot", survivor.Name, profile)
		c.KillNodes(survivor)
		require.NoError(t, os.WriteFile(survivor.GetConfigPath(), backups[index], 0o600))
		c.StartNodes(survivor)
	}
	// The backups have only shares of the retired key.
	expectFailure(t, "no_reply", "put", "maker", "lot", "unsigned", profile, "--timeout=2s")
	c.updateNodes("maker")
	c.KillNodes(replaced)
	c.expectOutput("unsigned", "get", "maker", "lot", profile)
	c.expectOutput("applied", "put", "maker", "lot", "last", profile)
}

func TestOperationsReplaceExecutorAfterLostUpdates(t *testing.T) {
	c := startIdleConsortium(t)
	replaced, survivors := c.FindNode("maker-s0-executor1"), []local.Node{c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor2")}
	profile := c.issueClient("maker", "writer")
	c.expectOutput("applied", "put", "maker", "lot", "first", profile)
	transcriptPath := c.reshareExecutor(replaced, survivors)

	// The repetition cannot tell whether the earlier command was killed before its reload.
	socketPath := require.Value(config.LoadNodeConfig(survivors[1].GetConfigPath())).AdminSocket
	loadedAt := require.Value(host.FetchStatus(t.Context(), socketPath)).LoadedAt
	harness.RunCommand(t, "node", "reshare", "--config", survivors[1].GetConfigPath(), transcriptPath)
	if require.Value(host.FetchStatus(t.Context(), socketPath)).LoadedAt.Equal(loadedAt) {
		t.Error("the repeated reshare did not reload the survivor")
	}

	c.runAs("maker", "company finish-reshare --transcript %s --output %s", transcriptPath, c.getPath("lost"))
	expectFailure(t, "repeat finish-reshare", "company", "update", "--dir", c.GetCompanyDirectory("maker"), "--output", c.getPath("early"))
	c.runAs("maker", "company finish-reshare --transcript %s --output %s", transcriptPath, c.getPath("repeated"))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("repeated"))
	if output := harness.RunCommand(t, "company", "status", "--dir", c.GetCompanyDirectory("maker")); !strings.Contains(output, "1. start the new executor") {
		t.Errorf("the company's status is %q, expected the start of the new executor", output)
	}
	output := c.writeUpdates("maker")
	for _, survivor := range survivors {
		harness.RunCommand(t, "node", "apply", "--config", survivor.GetConfigPath(), filepath.Join(output, survivor.Name))
		c.expectOutput("applied", "put", "maker", "lot", survivor.Name, profile)
	}
}

// repeatInterruptedApply returns the output of the second "node apply" of an update that editConfig has changed.
func repeatInterruptedApply(t *testing.T, nodeName string, editConfig func(*consortium, *wire.NodeConfig)) string {
	c := startIdleConsortium(t)
	node := c.FindNode(nodeName)
	updateDirectory := filepath.Join(c.writeUpdates("maker"), node.Name)
	content := envelopetest.ReadContent(t, updateDirectory, node.GetConfigPath())
	editConfig(c, content.Update.Config)
	updateDirectory += "-edited"
	envelopetest.SaveUnencrypted(t, updateDirectory, content, c.GetCompanyDirectory("maker"))
	arguments := []string{"node", "apply", "--config", node.GetConfigPath(), updateDirectory}

	// An unreadable lock file interrupts the command after it has rewritten the configuration.
	lockPath := daemon.GetLockPath(node.GetDataDirectory())
	require.NoError(t, errors.Join(os.Rename(lockPath, lockPath+".held"), os.Symlink(lockPath, lockPath)))
	expectFailure(t, "repeat this command", arguments...)
	require.NoError(t, os.Rename(lockPath+".held", lockPath))
	return harness.RunCommand(t, arguments...)
}

func TestOperationsRepeatedApplyRequestsRestart(t *testing.T) {
	output := repeatInterruptedApply(t, "maker-s0-executor0", func(_ *consortium, nodeConfig *wire.NodeConfig) {
		nodeConfig.Wiring, nodeConfig.ListenAddresses = &wire.MachineWiring{}, []string{"127.0.0.1:0"}
	})
	if !strings.Contains(output, "restart the node") {
		t.Errorf("the output is %q, expected a request for a restart", output)
	}
}

// The update of the upgrade from v0.1.0, which "dev up" applies too, retires these certificates.
func TestOperationsRepeatedApplyDoesNotAwaitRetiredFilters(t *testing.T) {
	output := repeatInterruptedApply(t, "maker-s0-orderer0", func(c *consortium, nodeConfig *wire.NodeConfig) {
		companyID := ledger.NodeID(nodeConfig.Node).Cluster().Company
		companies := nodeConfig.Directory.Companies
		company := companies[slices.IndexFunc(companies, func(company *wire.Company) bool { return ledger.CompanyID(company.Id) == companyID })]
		for _, node := range c.SelectNodes(func(node local.Node) bool {
			return node.ID.Cluster().Company == companyID && node.ID.Role() != ledger.RoleOrderer
		}) {
			company.CertificateGenerations = append(company.CertificateGenerations, &wire.CertificateGeneration{Node: uint32(node.ID), Generation: 1})
		}
	})
	if !strings.Contains(output, "update the remaining nodes now") {
		t.Errorf("the output is %q, expected a request to update the remaining nodes", output)
	}
}
