package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// The environment variables that make the test binary a node.
const (
	configVariable = "CORDON_TEST_NODE_CONFIG"
	faultVariable  = "CORDON_TEST_NODE_FAULT"
)

// A fault strikes a node whose store holds markerKey.
const (
	noFault                = ""
	corruptReadFault       = "corrupt-read"
	fullDiskFault          = "full-disk"
	corruptCompactionFault = "corrupt-compaction"
	failedSyncFault        = "failed-sync"
	// deletedBinaryFault is a corruptCompactionFault after the deletion of the node's binary.
	deletedBinaryFault = "deleted-binary"
	// mountPointFault is a corruptReadFault in a data directory that is treated as a mount point.
	mountPointFault = "mount-point"
	// unprivilegedFault is a corruptReadFault in a process that does not run as root.
	unprivilegedFault = "unprivileged"
	// failedProbeFault fails the syncs of the disk probe, with or without markerKey.
	failedProbeFault = "failed-probe"
	// risingErasure is no fault. Each status reports a higher erased position than the previous one.
	risingErasure = "rising-erasure"
	// shortBackupTimeout is no fault.
	shortBackupTimeout = "short-backup-timeout"
	// largeDatabase is no fault. The start verifies no block of the database.
	largeDatabase = "large-database"
	// immediateScrub is a largeDatabase whose scrub starts at once.
	immediateScrub = "immediate-scrub"
	// scrubOnFullDisk is an immediateScrub without room for a second copy of the store.
	scrubOnFullDisk = "scrub-on-full-disk"
)

var (
	maker          = transporttest.Maker
	requireNoError = transporttest.RequireNoError
	markerKey      = []byte("\xffmarker")
)

func TestMain(m *testing.M) {
	options := daemon.Options{ConfigPath: os.Getenv(configVariable)}
	if options.ConfigPath == "" {
		m.Run()
		return
	}
	if os.Getenv(faultVariable) == unprivilegedFault && os.Getuid() == 0 {
		if err := syscall.Setuid(unprivilegedUserID); err != nil {
			panic(err)
		}
	}
	switch os.Getenv(faultVariable) {
	case noFault:
	case failedProbeFault:
		daemon.FailDiskProbes(syscall.EIO)
	case risingErasure:
		options.NewMachine = newErasingMachine
	case shortBackupTimeout:
		daemon.ShortenBackupTimeout()
	case scrubOnFullDisk:
		daemon.AssumeFullDisk()
		fallthrough
	case immediateScrub:
		daemon.ScrubImmediately()
		fallthrough
	case largeDatabase:
		daemon.SkipBlocksAtStart()
	default:
		options.NewMachine = newFaultyMachine
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := daemon.Run(ctx, options)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func newFaultyMachine(env node.Env, nodeConfig *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
	if _, isMarked, _ := store.Get(markerKey, kv.LatestVersion); isMarked {
		switch os.Getenv(faultVariable) {
		case mountPointFault:
			daemon.AssumeMountPoints()
			fallthrough
		case corruptReadFault, unprivilegedFault:
			env.Fail(fmt.Errorf("read block: %w", kv.ErrCorrupt))
		case fullDiskFault:
			env.Fail(syscall.ENOSPC)
		case corruptCompactionFault:
			daemon.ReportFatalStorageError(nodeConfig, kv.ErrCorrupt)
		case deletedBinaryFault:
			if err := os.Remove(os.Args[0]); err != nil {
				return nil, err
			}
			daemon.ReportFatalStorageError(nodeConfig, kv.ErrCorrupt)
		case failedSyncFault:
			daemon.ReportFatalStorageError(nodeConfig, syscall.EIO)
		}
	}
	return daemon.NewMachine(env, nodeConfig, directory, store)
}

// testNode is the directory of one node.
type testNode struct {
	t         *testing.T
	directory string
}

func provisionNode(t *testing.T, id ledger.NodeID) testNode {
	return provisionNodeOf(t, transporttest.NewConsortium(t), id)
}

func provisionNodeOf(t *testing.T, consortium *transporttest.Consortium, id ledger.NodeID) testNode {
	n, nodeConfig := testNode{t, t.TempDir()}, consortium.BuildNodeConfig(t, id)
	nodeConfig.DataDirectory, nodeConfig.AdminSocket = "data", "admin.sock"
	requireNoError(t, config.SaveNodeConfig(n.getPath("config.json"), nodeConfig))
	return n
}

func (n testNode) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n testNode) writeMarker() {
	store, err := pebblekv.Open(n.getPath("data"), pebblekv.RecordOptions())
	requireNoError(n.t, err)
	var batch kv.Batch
	batch.Set(markerKey, 0, nil)
	requireNoError(n.t, errors.Join(store.Apply(&batch), store.Close()))
}

func (n testNode) buildCommand(fault string) *exec.Cmd {
	executable := os.Args[0]
	if fault == deletedBinaryFault {
		executable = n.getPath("cordon")
		requireNoError(n.t, exec.CommandContext(n.t.Context(), "cp", os.Args[0], executable).Run())
	}
	command := exec.CommandContext(n.t.Context(), executable) //nolint:gosec // The test binary itself.
	command.Env = append(os.Environ(), configVariable+"="+n.getPath("config.json"), faultVariable+"="+fault)
	return command
}

// startProcess waits until the node answers and holds its lock.
func (n testNode) startProcess(fault string) *exec.Cmd {
	command := n.buildCommand(fault)
	command.Stderr = n.t.Output()
	requireNoError(n.t, command.Start())
	transporttest.WaitUntil(n.t, "the node answers", func() bool {
		status, err := host.FetchStatus(n.t.Context(), n.getPath("admin.sock"))
		return err == nil && status.PID == command.Process.Pid
	})
	n.expectLockHolder(command.Process.Pid)
	return command
}

func (n testNode) stopProcess(command *exec.Cmd) {
	requireNoError(n.t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
	n.expectLockHolder(0)
}

func (n testNode) expectLockHolder(expected int) {
	if pid, err := daemon.FindLockHolder(n.getPath("data")); err != nil || pid != expected {
		n.t.Fatalf("lock holder is %d with error %v, expected %d", pid, err, expected)
	}
}

func (n testNode) expectFailure(fault, cause string) {
	if output, err := n.buildCommand(fault).CombinedOutput(); err == nil || !strings.Contains(string(output), cause) {
		n.t.Fatalf("node ended with %v and output %q, expected a failure that names %q", err, output, cause)
	}
}

func (n testNode) expectQuarantineCount(expected int) {
	if paths, _ := filepath.Glob(n.getPath("data.corrupt-*")); len(paths) != expected {
		n.t.Fatalf("quarantined stores are %v, expected %d", paths, expected)
	}
}

func TestEachRoleRunsOnceAndSurvivesAKill(t *testing.T) {
	for _, id := range []ledger.NodeID{maker.Orderer(0), maker.Filter(1, 0), maker.Executor(0)} {
		t.Run(id.Role().String(), func(t *testing.T) {
			n := provisionNode(t, id)
			command := n.startProcess(noFault)
			n.expectFailure(noFault, fmt.Sprintf("already running as process %d", command.Process.Pid))
			requireNoError(t, command.Process.Kill())
			_ = command.Wait()
			n.stopProcess(n.startProcess(noFault))
			n.expectQuarantineCount(0)
		})
	}
}

func TestCorruptStoreIsMovedAside(t *testing.T) {
	for _, fault := range []string{noFault, corruptReadFault, corruptCompactionFault, deletedBinaryFault} {
		t.Run(fault, func(t *testing.T) {
			if fault == deletedBinaryFault && runtime.GOOS != "linux" {
				t.Skip("only Linux can execute a deleted binary")
			}
			n := provisionNode(t, maker.Executor(0))
			n.writeMarker()
			if fault == noFault {
				manifests, _ := filepath.Glob(n.getPath("data/marker.manifest.*"))
				requireNoError(t, os.Remove(manifests[0]))
			}
			n.stopProcess(n.startProcess(fault))
			n.expectQuarantineCount(1)
		})
	}
}

func TestCorruptStoreCreatesNoFileInItsSuccessor(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	n.writeMarker()
	n.stopProcess(n.startProcess(corruptCompactionFault))
	n.expectQuarantineCount(1)
	if _, err := os.Stat(n.getPath("data/" + daemon.LateFileName)); err == nil {
		t.Error("the new data directory has a file of the corrupt store")
	}
}

func TestOtherStorageErrorsStopTheNodeAndKeepItsStore(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	n.writeMarker()
	n.expectFailure(fullDiskFault, syscall.ENOSPC.Error())
	n.expectFailure(failedSyncFault, syscall.EIO.Error())
	n.expectQuarantineCount(0)
}
