package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

func startIdleConsortium(t *testing.T) *consortium {
	return &consortium{Deployment: harness.Start(t, harness.NewWorkload(twoCompanies)), t: t}
}

func TestOperationsReplaceExecutorAfterLostUpdates(t *testing.T) {
	c := startIdleConsortium(t)
	replaced, survivors := c.FindNode("maker-s0-executor1"), []local.Node{c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor2")}
	profile := c.issueClient("maker", "writer")
	c.expectOutput("applied", "put", "maker", "lot", "first", profile)
	c.KillNodes(replaced)
	c.runAs("maker", "company replace-executor --reuse-addresses %s --output %s", replaced.GetConfigPath(), c.getPath("replacement"))
	require.NoError(t, os.Rename(c.getPath("replacement", replaced.Name, "config.json"), replaced.GetConfigPath()))
	transcriptPath := c.getPath("replacement", "reshare.json")
	for _, node := range []local.Node{survivors[0], replaced, survivors[1], survivors[0], replaced, survivors[1]} {
		harness.RunCommand(t, "node", "reshare", "--config", node.GetConfigPath(), transcriptPath)
	}

	// The repetition cannot tell whether the earlier command was killed before its reload.
	socketPath := require.Value(config.LoadNodeConfig(survivors[1].GetConfigPath())).AdminSocket
	loadedAt := require.Value(host.FetchStatus(t.Context(), socketPath)).LoadedAt
	harness.RunCommand(t, "node", "reshare", "--config", survivors[1].GetConfigPath(), transcriptPath)
	if require.Value(host.FetchStatus(t.Context(), socketPath)).LoadedAt.Equal(loadedAt) {
		t.Error("the repeated reshare did not reload the survivor")
	}

	c.runAs("maker", "company finish-reshare --transcript %s --output %s", transcriptPath, c.getPath("lost"))
	output := c.writeUpdates("maker")
	buildArguments := func(node local.Node, flags ...string) []string {
		return append([]string{"node", "apply", "--config", node.GetConfigPath(), filepath.Join(output, node.Name)}, flags...)
	}
	expectFailure(t, "update the last row", buildArguments(survivors[0])...)
	c.expectOutput("applied", "put", "maker", "lot", "refused", profile)
	for _, filter := range c.SelectNodes(func(node local.Node) bool { return strings.HasPrefix(node.Name, "maker-s0-row1-") }) {
		harness.RunCommand(t, buildArguments(filter)...)
		c.expectOutput("applied", "put", "maker", "lot", filter.Name, profile)
	}
	for _, survivor := range survivors {
		harness.RunCommand(t, buildArguments(survivor, "--after-loss")...)
		c.expectOutput("applied", "put", "maker", "lot", survivor.Name, profile)
	}
}

func TestOperationsRepeatedApplyRequestsRestart(t *testing.T) {
	c := startIdleConsortium(t)
	node := c.FindNode("maker-s0-executor0")
	updateDirectory := filepath.Join(c.writeUpdates("maker"), node.Name)
	update := require.Value(config.LoadNodeUpdate(updateDirectory))
	update.Config.Wiring, update.Config.ListenAddresses = &wire.MachineWiring{}, []string{"127.0.0.1:0"}
	updateDirectory += "-moved"
	require.NoError(t, config.SaveNodeUpdate(updateDirectory, update))
	arguments := []string{"node", "apply", "--config", node.GetConfigPath(), updateDirectory}

	// An unreadable lock file interrupts the command after it has rewritten the configuration.
	lockPath := daemon.GetLockPath(node.GetDataDirectory())
	require.NoError(t, errors.Join(os.Rename(lockPath, lockPath+".held"), os.Symlink(lockPath, lockPath)))
	expectFailure(t, "repeat this command", arguments...)
	require.NoError(t, os.Rename(lockPath+".held", lockPath))
	if output := harness.RunCommand(t, arguments...); !strings.Contains(output, "restart the node") {
		t.Errorf("the output is %q, expected a request for a restart", output)
	}
}
