package isolation

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// nobodyID is the user and group of the unprivileged test when the tests run as root.
const nobodyID = 65534

func TestLoadPassesHistoryCheckUnderIsolation(t *testing.T) {
	r := startRehearsal(t)
	r.StartNodes(r.Nodes...)
	load := r.StartLoad()
	load.WaitForReceipts()
	for _, node := range []ledger.NodeID{maker.Orderer(0), maker.Filter(0, 0), maker.Filter(1, 0), maker.Executor(0)} {
		r.expectFindings(node, nil)
	}
	r.expectNoWarning(r.Nodes...)
	targets := []local.Node{r.GetNode(maker.Orderer(0)), r.GetNode(maker.Filter(0, 1)), r.GetNode(maker.Executor(1))}
	r.KillNodes(targets...)
	load.WaitForReceipts()
	r.StartNodes(targets...)

	// The supervisor's end is a power loss of all machines. The next start rebuilds them.
	require.NoError(t, namespaces.StopSupervisor(t.Context(), filepath.Join(r.Directory, "network", "supervisor.sock")))
	r.StartNodes(r.Nodes...)
	if commandLines := harness.ListProcesses(t, "--config "+filepath.Join(r.Directory, "network")); len(commandLines) != len(r.Nodes) {
		t.Errorf("%d nodes run isolated, expected %d", len(commandLines), len(r.Nodes))
	}
	load.WaitForReceipts()
	load.FinishAndCheck()
}

func TestCommandsWorkWithoutRootAndLeaveNothingBehind(t *testing.T) {
	directory, attributes := harness.ReserveMachine(t), &syscall.SysProcAttr{}
	for _, path := range []string{harness.BuildExecutable(t, harness.CordonPackage), harness.GetRepositoryPath(t, "workloads/smoke.json")} {
		content, err := os.ReadFile(path)
		copyPath := filepath.Join(directory, filepath.Base(path))
		// A concurrent fork must not inherit the open file, which could then not be executed.
		syscall.ForkLock.RLock()
		err = errors.Join(err, os.WriteFile(copyPath, content, 0o700), os.Chmod(copyPath, 0o755))
		syscall.ForkLock.RUnlock()
		require.NoError(t, err)
	}
	if os.Geteuid() == 0 {
		attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	runCommandLine := func(commandLine string) (string, error) {
		command := exec.Command(filepath.Join(directory, "cordon"), strings.Fields(commandLine)...)
		command.Dir, command.SysProcAttr = directory, attributes
		output, err := command.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("cordon %s: %w\n%s", commandLine, err, output)
		}
		return string(output), err
	}
	expectOutput := func(commandLine, expected string) {
		t.Helper()
		if output, err := runCommandLine(commandLine); err != nil || !strings.Contains(output, expected) {
			t.Fatalf("error %v and output %q, expected %q", err, output, expected)
		}
	}
	hostInterfaces := describeInterfaces(t)
	expectOutput("bench prepare --workload smoke.json --dir .cordon", "Prepared 66 nodes")
	t.Cleanup(func() { _, _ = runCommandLine("dev down") })
	output, err := runCommandLine("dev up --isolate")
	if strings.Contains(output, namespaces.ErrUnavailable.Error()) {
		require.SkipUnlessCI(t, "%v", output)
	}
	require.NoError(t, err)
	if actual := describeInterfaces(t); actual != hostInterfaces {
		t.Errorf("the host has the interfaces %s, expected %s", actual, hostInterfaces)
	}
	expectOutput("dev stop --kill supplier-s1-executor0", "Nodes stopped: 1")
	expectOutput("dev start supplier-s1-executor0", "")
	expectOutput("dev status", "66 of 66 nodes are ready")
	expectOutput("dev exec supplier-s1-executor0 -- ./cordon net verify --config .cordon/network/supplier-s1-executor0.json", "ok    link-layer")
	expectOutput("bench run --workload smoke.json --dir .cordon --history history.jsonl --rate-scale 0.1 --duration-scale 0.2", "")
	expectOutput("bench check --workload smoke.json --history history.jsonl", "Passed")
	expectOutput("dev down", "Nodes stopped: 66")
	if commandLines := harness.ListProcesses(t, directory); len(commandLines) > 0 {
		t.Errorf("processes remain: %q", commandLines)
	}
	if _, err := os.Stat(filepath.Join(directory, ".cordon", "network")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the network directory remains, with error %v", err)
	}
}

func TestIsolationRefusesRunningNodes(t *testing.T) {
	r := startRehearsal(t)
	require.NoError(t, r.StopIsolation())
	r.startAlone(maker.Filter(0, 0))
	if err := r.StartIsolation(t.Context(), r.StartOptions); !strings.Contains(fmt.Sprint(err), "running without isolation") || r.IsIsolated() {
		t.Fatalf("StartIsolation returned %v, and IsIsolated is %t", err, r.IsIsolated())
	}
}

func describeInterfaces(t *testing.T) string {
	interfaces, interfacesErr := net.Interfaces()
	addresses, addressesErr := net.InterfaceAddrs()
	require.NoError(t, errors.Join(interfacesErr, addressesErr))
	return fmt.Sprint(interfaces, addresses)
}
