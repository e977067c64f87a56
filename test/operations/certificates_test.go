package operations

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

func TestOperationsRotateCertificates(t *testing.T) {
	c := startConsortium(t, twoCompanies)
	orderer := c.FindNode("maker-s0-orderer0")
	c.runAs("maker", "company update --certificate-lifetime 720h --output %s", c.getPath("brief"))
	require.NoError(t, os.CopyFS(c.getPath("copy"), os.DirFS(c.getPath("brief", orderer.Name))))
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("brief"))
	waitForReport(t, c.Deployment, "an expiring certificate at the maker only", func(report monitor.Report) bool {
		return hasProblem(report, monitor.KindExpiring, orderer.Name, "") && !hasProblem(report, monitor.KindExpiring, "supplier-s0-orderer0", "")
	})
	c.load.WaitForReceipts()

	c.updateNodes("maker")
	waitForReport(t, c.Deployment, "no problem", func(report monitor.Report) bool { return len(report.Problems) == 0 })
	expectFailure(t, "already at revision 2", "node", "apply", "--config", orderer.GetConfigPath(), c.getPath("copy"))
	expectFailure(t, "but this node is supplier-s0-orderer0", "node", "apply", "--config", c.FindNode("supplier-s0-orderer0").GetConfigPath(), c.getPath("copy"))
	c.finishAndCheck()
}

func TestOperationsRepeatedApplyResumesWaiting(t *testing.T) {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoCompanies)), t: t}
	c.expectOutput("applied", "put", "maker", "lot", "1", c.issueClient("maker", "orders"))
	orderer := c.FindNode("maker-s0-orderer0")
	peers := []local.Node{c.FindNode("maker-s0-orderer1"), c.FindNode("maker-s0-orderer2"), c.FindNode("maker-s0-orderer3")}
	updateDirectory := filepath.Join(c.writeUpdates("maker"), orderer.Name)
	socketPath := require.Value(config.LoadNodeConfig(orderer.GetConfigPath())).AdminSocket
	// apply does not wait for a stalled collection without blocks.
	harness.WaitUntil(t, func() error {
		status, err := host.FetchStatus(t.Context(), socketPath)
		if err != nil {
			return err
		}
		for _, collection := range status.Collections {
			if collection.Name == "maker" && collection.Height > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s has no block of collection maker", orderer.Name)
	})
	c.KillNodes(peers...)
	command := harness.StartCommand(t, nil, "node", "apply", "--config", orderer.GetConfigPath(), updateDirectory)
	harness.WaitUntil(t, func() error {
		if path := filepath.Join(updateDirectory, envelope.FileName); !durable.IsAbsent(path) {
			return fmt.Errorf("%s is not deleted", path)
		}
		return nil
	})
	command.SignalGroup(syscall.SIGKILL)
	if command.WaitForExit() == nil {
		t.Fatal("apply succeeded at an orderer without peers")
	}
	expectFailure(t, "update no other node", "node", "apply", "--config", orderer.GetConfigPath(), updateDirectory, "--timeout", "1s")
	expectFailure(t, "another node or revision", "node", "apply", "--config", peers[0].GetConfigPath(), updateDirectory)
	c.StartNodes(peers...)
	harness.RunCommand(t, "node", "apply", "--config", orderer.GetConfigPath(), updateDirectory)
}

func TestOperationsRepeatedApplyFinishesLoadedUpdate(t *testing.T) {
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoCompanies)), t: t}
	executor := c.FindNode("maker-s0-executor0")
	updateDirectory := filepath.Join(c.writeUpdates("maker"), executor.Name)
	// Without the socket, apply fails after it has replaced the configuration.
	require.NoError(t, os.Remove(executor.GetAdminSocketPath()))
	expectFailure(t, "repeat this command", "node", "apply", "--config", executor.GetConfigPath(), updateDirectory)
	c.KillNodes(executor)
	c.StartNodes(executor)
	harness.WaitUntil(t, func() error {
		_, err := host.FetchStatus(t.Context(), executor.GetAdminSocketPath())
		return err
	})
	harness.RunCommand(t, "node", "apply", "--config", executor.GetConfigPath(), updateDirectory)
	if entries := require.Value(os.ReadDir(updateDirectory)); len(entries) != 1 || entries[0].Name() != "state.json" {
		t.Errorf("apply left %v", entries)
	}
}

// With two shards, one cluster votes in the shared collection and the other follows it.
func TestOperationsUpdateDuringPartnerOutage(t *testing.T) {
	topology := twoCompanies
	topology.ShardCount = 2
	c := &consortium{Deployment: harness.Start(t, harness.NewWorkload(topology)), t: t}
	profile := c.issueClient("maker", "orders")
	c.expectOutput("applied", "put", "maker+supplier", "lot", "1", profile)
	c.KillNodes(c.ListCompanyNodes("supplier")...)
	c.updateNodes("maker")
	c.expectOutput("applied", "put", "maker", "lot", "2", profile)
	c.StartNodes(c.ListCompanyNodes("supplier")...)
	c.expectOutput("applied", "put", "maker+supplier", "lot", "3", profile)
}

func TestOperationsRecoverFromExpiredCertificates(t *testing.T) {
	c := startConsortium(t, twoCompanies)
	nodes := c.ListCompanyNodes("maker")
	c.KillNodes(nodes...)
	for _, node := range nodes {
		c.installExpiredCertificate(node)
	}
	expectFailure(t, "is valid only from", "node", "--config", nodes[0].GetConfigPath())
	c.updateNodes("maker")
	c.StartNodes(nodes...)
	c.load.WaitForReceipts()
	c.load.FinishAndCheck()
}

func (c *consortium) installExpiredCertificate(node local.Node) {
	content, err := os.ReadFile(filepath.Join(c.GetCompanyDirectory(node.Company), "company.json"))
	require.NoError(c.t, err)
	var state struct {
		Authority *wire.TlsIdentity `json:"tls_authority"`
	}
	require.NoError(c.t, json.Unmarshal(content, &state))
	authority, err := transport.ImportAuthority(state.Authority)
	require.NoError(c.t, err)
	nodeConfig, err := config.ReadNodeConfig(node.GetConfigPath())
	require.NoError(c.t, err)
	authority.Lifetime = time.Hour
	nodeConfig.Tls, err = authority.IssueNode(rand.Reader, node.ID, 0, time.Now().Add(-2*time.Hour))
	require.NoError(c.t, err)
	require.NoError(c.t, config.SaveNodeConfig(node.GetConfigPath(), nodeConfig))
}

func expectFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	command := harness.StartCommand(t, nil, arguments...)
	if err := command.WaitForExit(); err == nil || !strings.Contains(fmt.Sprint(err)+command.GetStandardError(), expected) {
		t.Fatalf("cordon %s: error %v and output %q, expected a failure with %q", strings.Join(arguments, " "), err, command.GetStandardError(), expected)
	}
}
