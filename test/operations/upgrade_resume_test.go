package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// A "dev up" that is killed between a node's stop and its start leaves that node stopped.
// The nodes of v0.3.0 cannot connect to current ones, so they stop together.
func TestDevUpUpgradesDeploymentWithStoppedNode(t *testing.T) {
	for _, release := range []harness.Release{harness.Version030, harness.Version040} {
		t.Run(release.Version, func(t *testing.T) { upgradeDeploymentWithStoppedNode(t, release) })
	}
}

func upgradeDeploymentWithStoppedNode(t *testing.T, release harness.Release) {
	oldProgram, parentDirectory := harness.BuildRelease(t, release), harness.ReserveMachine(t)
	directory, configPath := filepath.Join(parentDirectory, "d"), filepath.Join(parentDirectory, "consortium.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte("companies: [maker]\nfilter_faults: 0\n"), 0o600))
	runOldProgram := func(arguments ...string) {
		harness.StartProgram(t, oldProgram, nil, append(arguments, "--dir", directory)...).WaitForSuccess()
	}
	runOldProgram("dev", "up", "--config", configPath)
	defer harness.RunCommand(t, "dev", "down", "--dir", directory)
	runOldProgram("put", "maker", "lot", "released", "--as", "maker")
	runOldProgram("dev", "stop", "maker-s0-row0-filter0")

	if output := harness.RunCommand(t, "dev", "up", "--dir", directory, "--timeout", "50s"); !strings.Contains(output, "Upgraded the deployment") {
		t.Errorf("dev up printed %q, expected the notice of an upgrade", output)
	}
	harness.RunCommand(t, "tx", "maker", "require-equals", "lot", "released", "--as", "maker", "--dir", directory)
}
