package local_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// waitingForVariable makes a stub node report what it waits for, instead of being ready.
const waitingForVariable = "CORDON_TEST_WAITING_FOR"

type stubMachine struct{}

func (stubMachine) Start()                                     {}
func (stubMachine) HandleMessage(ledger.NodeID, *wire.Message) {}
func (stubMachine) HandleLinkUp(ledger.NodeID)                 {}
func (stubMachine) HandleLinkDown(ledger.NodeID)               {}

func (stubMachine) GetStatus() node.Status {
	waitingFor := os.Getenv(waitingForVariable)
	return node.Status{Ready: waitingFor == "", Collections: []node.CollectionStatus{{Name: "all", WaitingFor: waitingFor}}}
}

// TestMain lets the test binary serve as the node executable.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	newMachine := func(node.Env, *wire.NodeConfig, *ledger.Directory, kv.Store) (node.Machine, error) {
		return stubMachine{}, nil
	}
	err := daemon.Run(ctx, daemon.Options{ConfigPath: os.Args[3], NewMachine: newMachine})
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func prepareSmallDeployment(t *testing.T) *local.Deployment {
	t.Helper()
	deployment, err := local.Prepare(t.Context(), t.TempDir(), newSmallSpec(1), local.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.KillNodes(deployment.Nodes...)) })
	return deployment
}

func requireRunningCount(t *testing.T, deployment *local.Deployment, expectedCount int) []local.Status {
	t.Helper()
	statuses, err := local.GetStatuses(t.Context(), deployment.Nodes...)
	require.NoError(t, err)
	runningCount := 0
	for _, status := range statuses {
		// A running node is ready only with its neighbors.
		if status.Ready && status.PID == 0 || !status.Ready && expectedCount == len(statuses) {
			t.Errorf("%s has pid %d and ready = %t", status.Name, status.PID, status.Ready)
		}
		if status.PID != 0 {
			runningCount++
		}
	}
	if runningCount != expectedCount {
		t.Fatalf("%d nodes run, expected %d", runningCount, expectedCount)
	}
	return statuses
}

func TestStartRestartsOnlyStoppedNodes(t *testing.T) {
	deployment, neighbor := prepareSmallDeployment(t), prepareSmallDeployment(t)
	options := local.StartOptions{Attached: true}
	require.NoError(t, local.StartNodes(t.Context(), options, deployment.Nodes...))
	require.NoError(t, local.StartNodes(t.Context(), options, neighbor.Nodes...))
	before := requireRunningCount(t, deployment, 6)

	require.NoError(t, local.KillNodes(deployment.Nodes[0]))
	require.NoError(t, os.RemoveAll(deployment.Nodes[0].GetDataDirectory()))
	requireRunningCount(t, deployment, 5)
	require.NoError(t, local.StartNodes(t.Context(), options, deployment.Nodes...))
	for index, status := range requireRunningCount(t, deployment, 6) {
		if (status.PID != before[index].PID) != (index == 0) {
			t.Errorf("%s has pid %d, and had %d", status.Name, status.PID, before[index].PID)
		}
	}

	require.NoError(t, local.SignalNodes(syscall.SIGSTOP, deployment.Nodes[1]))
	require.NoError(t, local.StopNodes(deployment.Nodes...))
	requireRunningCount(t, deployment, 0)
	requireRunningCount(t, neighbor, 6)
}

func TestExitDuringStartupNamesNodeAndCause(t *testing.T) {
	deployment := prepareSmallDeployment(t)
	require.NoError(t, os.WriteFile(deployment.Nodes[2].GetConfigPath(), []byte("{"), 0o600))
	err := local.StartNodes(t.Context(), local.StartOptions{Attached: true}, deployment.Nodes...)
	if message := fmt.Sprint(err); !strings.HasPrefix(message, "a-s0-executor0 exited") || !strings.Contains(message, "invalid JSON") {
		t.Errorf("StartNodes returned %v", err)
	}
	requireRunningCount(t, deployment, 0)
}

func TestTimeoutNamesNodeAndCause(t *testing.T) {
	deployment := prepareSmallDeployment(t)
	// The node already runs, so that the timeout does not depend on how fast it starts.
	options := local.StartOptions{Attached: true, SkipWait: true, Environment: []string{waitingForVariable + "=a quorum"}}
	require.NoError(t, local.StartNodes(t.Context(), options, deployment.Nodes[0]))
	var err error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		err = local.StartNodes(t.Context(), local.StartOptions{Timeout: time.Nanosecond}, deployment.Nodes[0])
		if strings.Contains(fmt.Sprint(err), "a-s0-orderer0 is waiting for a quorum in collection all") {
			return
		}
	}
	t.Errorf("StartNodes returned %v", err)
}

func TestInterruptStopsOnlyNewProcesses(t *testing.T) {
	deployment := prepareSmallDeployment(t)
	require.NoError(t, local.StartNodes(t.Context(), local.StartOptions{Attached: true, SkipWait: true}, deployment.Nodes[0]))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := local.StartOptions{Attached: true, Environment: []string{waitingForVariable + "=a quorum"}, OnProgress: func(local.Progress) { cancel() }}
	if err := local.StartNodes(ctx, options, deployment.Nodes...); !errors.Is(err, context.Canceled) {
		t.Errorf("StartNodes returned %v, expected a cancellation", err)
	}
	requireRunningCount(t, deployment, 1)
}

func TestZombieCountsAsStopped(t *testing.T) {
	deployment := prepareSmallDeployment(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "node", "--config", deployment.Nodes[0].GetConfigPath())
	require.NoError(t, command.Start())
	defer func() { _ = command.Process.Kill(); _ = command.Wait() }()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if pid, _ := deployment.Nodes[0].GetPID(); pid == command.Process.Pid {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the node did not take its lock")
		}
	}
	require.NoError(t, local.KillNodes(deployment.Nodes[0]))
	requireRunningCount(t, deployment, 0)
}
