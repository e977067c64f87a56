package disk

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// Each script runs a node as "script node --config FILE" with little disk
// space. Afterwards its store is in the data directory, and its exit code in the
// file exit_code beside it.
const (
	fileSizeLimitScript = `#!/bin/sh
cd "$(dirname "$3")" || exit
(ulimit -f 400 && exec "$CORDON" "$@")
echo $? > exit_code
`
	smallFileSystemScript = `#!/bin/sh
cd "$(dirname "$3")" && mv data disk && mkdir data || exit
unshare -Urm sh -c '
  mount -t tmpfs -o size=$(($(du -sk --apparent-size disk | cut -f1) + 400))k tmpfs data && cp -a disk/. data || exit
  "$CORDON" "$@"
  code=$?
  rm -r disk && cp -a data disk && exit $code' sh "$@"
code=$?
rmdir data && mv disk data && echo $code > exit_code
`
)

// TestFullDiskStopsNodeWithoutLoss fills the disks of a whole tier, so that no
// intact replica can hide a write that was acknowledged and then lost.
func TestFullDiskStopsNodeWithoutLoss(t *testing.T) {
	t.Parallel()
	for _, role := range []ledger.Role{ledger.RoleOrderer, ledger.RoleExecutor} {
		t.Run(role.String()+"_file_size_limit", func(t *testing.T) { runFullDiskTest(t, role, fileSizeLimitScript, "file too large") })
		t.Run(role.String()+"_small_file_system", func(t *testing.T) {
			skipWithoutTmpfs(t)
			runFullDiskTest(t, role, smallFileSystemScript, "no space left on device")
		})
	}
}

func skipWithoutTmpfs(t *testing.T) {
	if output, err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		require.SkipUnlessCI(t, "cannot mount a tmpfs in a user namespace: %v: %s", err, output)
	}
}

func writeScript(t *testing.T, scriptPath, script string) {
	// A concurrent fork that inherited the open file would make its execution fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err := os.WriteFile(scriptPath, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
}

func runFullDiskTest(t *testing.T, role ledger.Role, script, expectedCause string) {
	d := harness.Prepare(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}), harness.UseFrequentCheckpoints)
	targets := d.SelectNodes(func(node local.Node) bool { return node.ID.Role() == role })
	scriptPath := filepath.Join(d.Directory, "limit_disk.sh")
	writeScript(t, scriptPath, script)
	d.StartOptions.Environment = []string{"CORDON=" + d.StartOptions.Executable}
	for _, target := range targets {
		d.StartOptions.NodeExecutables[target.Name] = scriptPath
	}
	d.StartNodes(d.Nodes...)
	load := d.StartLoad()
	load.WaitForReceipts()

	// Two stopped nodes halt the cluster, so the others' disks may never fill.
	for name, exitCode := range waitForExitCodes(t, targets, 2) {
		if log := d.ReadLog(d.FindNode(name)); exitCode != "1" || !strings.Contains(log, expectedCause) {
			t.Fatalf("%s exited with code %s, expected 1 and the cause %q; its log:\n%s", name, exitCode, expectedCause, log)
		}
	}
	d.KillNodes(d.Nodes...)
	waitForExitCodes(t, targets, len(targets))
	clear(d.StartOptions.NodeExecutables)
	d.StartNodes(d.Nodes...)
	load.WaitForReceipts()
	load.FinishAndCheck(targets...)
	for _, target := range targets {
		if log := d.ReadLog(target); strings.Contains(log, "corrupt") {
			t.Errorf("a full disk corrupted the store of %s:\n%s", target.Name, log)
		}
	}
}

// waitForExitCodes returns, by node name, at least minCount exit codes.
func waitForExitCodes(t *testing.T, nodes []local.Node, minCount int) map[string]string {
	t.Helper()
	exitCodes := map[string]string{}
	harness.WaitUntil(t, func() error {
		for _, node := range nodes {
			if content, _ := os.ReadFile(filepath.Join(node.Directory, "exit_code")); len(content) > 0 {
				exitCodes[node.Name] = strings.TrimSpace(string(content))
			}
		}
		if len(exitCodes) < minCount {
			return fmt.Errorf("the exit codes are %v, expected %d of them", exitCodes, minCount)
		}
		return nil
	})
	return exitCodes
}
