package disk

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/test/harness"
)

const checkpointBytes = 128 << 10

// smallDisk is a tmpfs on a node's data directory, in namespaces that outlast the node's restarts.
type smallDisk struct {
	t    *testing.T
	node local.Node
	// path reaches the tmpfs from outside the namespaces.
	path      string
	holderPID int
}

// mountSmallDisk must precede the first start of node.
func mountSmallDisk(t *testing.T, d *harness.Deployment, node local.Node) smallDisk {
	require.NoError(t, os.MkdirAll(node.GetDataDirectory(), 0o700))
	// The working directory remains the one below the mount. cat holds the namespaces until its input ends.
	holder := exec.Command("unshare", "-Urm", "sh", "-c", `cd "$0" && mount -t tmpfs -o size=1g tmpfs "$0" && cp -a . "$0" && echo && exec cat`,
		node.GetDataDirectory())
	input, output := require.Value(holder.StdinPipe()), require.Value(holder.StdoutPipe())
	require.NoError(t, holder.Start())
	t.Cleanup(func() { _, _ = input.Close(), holder.Wait() })
	require.Value(output.Read(make([]byte, 1)))
	scriptPath := filepath.Join(node.Directory, "enter_disk.sh")
	writeScript(t, scriptPath, fmt.Sprintf("#!/bin/sh\nexec nsenter -t %d -U -m --preserve-credentials %q \"$@\"\n", holder.Process.Pid, d.StartOptions.Executable))
	d.StartOptions.NodeExecutables[node.Name] = scriptPath
	return smallDisk{t, node, fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, node.GetDataDirectory()), holder.Process.Pid}
}

// setFreeBytes resizes the file system. To the node, that is the same as another program's use of it.
func (s smallDisk) setFreeBytes(freeBytes uint64) {
	var status syscall.Statfs_t
	require.NoError(s.t, syscall.Statfs(s.path, &status))
	option := fmt.Sprint("remount,size=", (status.Blocks-status.Bfree)*uint64(status.Bsize)+freeBytes)
	command := exec.Command("nsenter", "-t", fmt.Sprint(s.holderPID), "-U", "-m", "--preserve-credentials",
		"mount", "--options-mode=ignore", "-o", option, s.node.GetDataDirectory())
	if output, err := command.CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v: %s", option, err, output)
	}
}

func (s smallDisk) measureFiles(patterns ...string) (byteCount uint64) {
	for _, pattern := range patterns {
		for _, path := range listNonemptyFiles(s.path, pattern) {
			if info, err := os.Stat(path); err == nil {
				byteCount += uint64(info.Size())
			}
		}
	}
	return byteCount
}

// waitForReserve waits until the repair reserve has followed the files of an idle node.
func (s smallDisk) waitForReserve() {
	harness.WaitUntil(s.t, func() error {
		reserveBytes := files.NewDiskDirectory(s.path).GetReserve("repair").MeasureBytes()
		if requiredBytes := daemon.MeasureRepairBytes(s.path, checkpointBytes); reserveBytes != requiredBytes {
			return fmt.Errorf("%s reserves %d bytes, expected %d", s.node.Name, reserveBytes, requiredBytes)
		}
		return nil
	})
}

// TestRepairFitsOnFullDisk damages the store of a node whose disk has no free byte.
func TestRepairFitsOnFullDisk(t *testing.T) {
	skipWithoutTmpfs(t)
	cluster := ledger.ClusterID{Company: 1}
	cases := []struct {
		id      ledger.NodeID
		pattern string
		damage  damagetest.Damage
	}{
		{cluster.Orderer(0), "marker.manifest.*", damagetest.Deletion},
		{cluster.Orderer(1), "batches-*", damagetest.Deletion},
		{cluster.Orderer(2), "batches-*", damagetest.NewTruncation(50)},
		{cluster.Executor(0), "marker.manifest.*", damagetest.Deletion},
		{cluster.Executor(1), "values-*", damagetest.NewTruncation(50)},
	}
	topology := harness.Topology{Companies: []string{"maker", "supplier"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "supplier"}}}
	workload := harness.NewWorkload(topology)
	for index := range workload.Phases[0].Mix {
		workload.Phases[0].Mix[index].ValueBytes *= 200
	}
	d := harness.Prepare(t, workload, func(spec *provision.Spec) { spec.CheckpointBytes = checkpointBytes })
	disks := map[ledger.NodeID]smallDisk{}
	for _, c := range cases {
		disks[c.id] = mountSmallDisk(t, d, d.GetNode(c.id))
	}
	d.StartNodes(d.Nodes...)
	load := d.StartLoad()
	for disks[cluster.Executor(0)].measureFiles("values-*") < 8<<20 {
		load.WaitForReceipts()
	}
	load.FinishAndCheck()

	var targets []local.Node
	for _, c := range cases {
		disk := disks[c.id]
		disk.waitForReserve()
		d.KillNodes(disk.node)
		disk.setFreeBytes(0)
		t.Logf("%s: %d of %d bytes are reserved", disk.node.Name, disk.measureFiles("*.reserve"), disk.measureFiles("*"))
		require.NoError(t, c.damage.Apply(require.Value(filepath.Glob(filepath.Join(disk.path, c.pattern)))[0]))
		d.StartNodes(disk.node)
		d.WaitForConvergence()
		if log := d.ReadLog(disk.node); !strings.Contains(log, "store is corrupt") || strings.Contains(log, "no space left") {
			t.Fatalf("%s did not repair %s within its disk; its log:\n%s", disk.node.Name, c.pattern, log)
		}
		disk.setFreeBytes(1 << 30)
		targets = append(targets, disk.node)
	}
	// These have a new store, which gets a new reserve.
	disks[cluster.Orderer(0)].waitForReserve()
	disks[cluster.Executor(0)].waitForReserve()
	d.CheckLogs(targets...)
}
