package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// startUpgradedCompany starts one company of v0.4.0, restarts its nodes with the current program, and confirms their states.
func startUpgradedCompany(t *testing.T) *upgrade {
	parent := harness.ReserveMachine(t)
	directory, configPath := filepath.Join(parent, "d"), filepath.Join(parent, "consortium.yaml")
	u := &upgrade{t: t, oldProgram: harness.BuildRelease(t, harness.Version040), newProgram: harness.BuildExecutable(t, harness.CordonPackage)}
	require.NoError(t, os.WriteFile(configPath, []byte("companies: [maker]\nfilter_faults: 0\n"), 0o600))
	u.runProgram(u.oldProgram, "dev up --config %s --dir %s", configPath, directory)
	u.Deployment = harness.Open(t, nil, directory)
	u.restartAllNodes(u.newProgram)
	u.confirmStates("maker")
	return u
}

func (u *upgrade) restartAllNodes(program string) {
	require.NoError(u.t, local.StopNodes(u.Nodes...))
	u.StartOptions.Executable = program
	u.StartNodes(u.Nodes...)
}

func (u *upgrade) runAsMaker(program, command string) string {
	u.t.Helper()
	return u.runProgram(program, "%s --dir %s", command, u.GetCompanyDirectory("maker"))
}

func (u *upgrade) updateMaker(program, name string) {
	u.t.Helper()
	u.runAsMaker(program, "company update --output "+u.getPath(name))
	u.runProgram(program, "dev apply --dir %s %s", u.Directory, u.getPath(name))
}

func TestStatusNamesTheOpenUpdateInDirectoryOfV040(t *testing.T) {
	u := startUpgradedCompany(t)
	for _, command := range []string{"collection upgrade", "operator revoke"} {
		u.runAsMaker(u.newProgram, command)
		if status := u.runAsMaker(u.newProgram, "company status"); !strings.Contains(status, "company update") {
			t.Errorf("after %q, the status is %q, expected an update", command, status)
		}
	}
}

// The first rotation's update is written and never applied, so the second one drops its key.
func TestV040UpdatesNodesAfterRollbackFromRepeatedRotation(t *testing.T) {
	u := startUpgradedCompany(t)
	u.runAsMaker(u.newProgram, "collection rotate-keys --all")
	u.runAsMaker(u.newProgram, "company update --output "+u.getPath("lost"))
	u.runAsMaker(u.newProgram, "collection rotate-keys --all")
	for _, name := range []string{"shares", "approvals"} {
		u.updateMaker(u.newProgram, name)
		u.confirmStates("maker")
	}
	harness.WaitUntil(t, func() error {
		u.confirmStates("maker")
		if status := u.runAsMaker(u.newProgram, "company status"); !strings.Contains(status, "No step is open") {
			return errors.New(status)
		}
		return nil
	})
	u.restartAllNodes(u.oldProgram)
	u.runProgram(u.oldProgram, "put maker lot 1 %s", u.getClientFlags("maker"))
	u.updateMaker(u.oldProgram, "after-rollback")
	u.runProgram(u.oldProgram, "put maker lot 2 %s", u.getClientFlags("maker"))
}
