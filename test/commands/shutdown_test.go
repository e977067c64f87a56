package commands

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/test/harness"
)

var oneCluster = harness.Topology{Companies: []string{"maker"}, ShardCount: 1}

func requireNoProcess(t *testing.T, directory string) {
	t.Helper()
	if commandLines := harness.ListProcesses(t, directory); len(commandLines) > 0 {
		t.Fatalf("%d processes remain:\n%s", len(commandLines), strings.Join(commandLines, "\n"))
	}
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	directory := harness.ReserveMachine(t)
	requireCleanup := harness.StartCleanupCheck(t, directory)
	demo := harness.StartCommand(t, []string{"TMPDIR=" + directory}, "demo")
	if output := demo.WaitForSuccess(); !strings.Contains(output, "Every step was verified") {
		t.Errorf("the output lacks the last line:\n%s", output)
	}
	requireCleanup()
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	directory := harness.ReserveMachine(t)
	requireCleanup := harness.StartCleanupCheck(t, directory)
	demo := harness.StartCommand(t, []string{"TMPDIR=" + directory}, "demo")
	demo.WaitForFirstNode(directory)
	demo.SignalGroup(syscall.SIGINT)
	t.Logf("outcome of the demo: %v", demo.WaitForExit())
	requireCleanup()
}

func TestDevDownStopsPausedNodes(t *testing.T) {
	d := harness.Prepare(t, harness.NewWorkload(oneCluster))
	harness.RunCommand(t, "dev", "up", "--dir", d.Directory)
	if processCount := len(harness.ListProcesses(t, d.Directory+string(filepath.Separator))); processCount != len(d.Nodes) {
		t.Fatalf("%d processes run, expected %d", processCount, len(d.Nodes))
	}
	d.PauseNodes(d.Nodes[0], d.Nodes[len(d.Nodes)-1])
	harness.RunCommand(t, "dev", "down", "--dir", d.Directory)
	requireNoProcess(t, d.Directory)
	d.CheckLogs()
}

func TestInterruptedDevUpStopsEveryNode(t *testing.T) {
	d := harness.Prepare(t, harness.NewWorkload(oneCluster))
	up := harness.StartCommand(t, nil, "dev", "up", "--foreground", "--dir", d.Directory)
	up.WaitForOutput("nodes are ready")
	up.SignalGroup(syscall.SIGINT)
	up.WaitForSuccess()
	requireNoProcess(t, d.Directory)
	d.CheckLogs()
}
