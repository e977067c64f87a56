package main

import (
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/test/harness"
)

func startDemo(t *testing.T, directory string) *harness.Command {
	return harness.StartProgram(t, harness.BuildExecutable(t, "pinegate.example/cordon/examples/vaccine"), []string{"TMPDIR=" + directory},
		"demo", "--cordon", harness.BuildExecutable(t, harness.CordonPackage))
}

func TestDemo(t *testing.T) {
	directory := harness.ReserveMachine(t)
	requireCleanup := harness.StartCleanupCheck(t, directory)
	demo := startDemo(t, directory)
	if output := demo.WaitForSuccess(); !strings.HasSuffix(output, "Every claim was checked.\n") {
		t.Errorf("the output lacks the last line:\n%s", output)
	}
	requireCleanup()
}

func TestInterruptedDemo(t *testing.T) {
	directory := harness.ReserveMachine(t)
	requireCleanup := harness.StartCleanupCheck(t, directory)
	demo := startDemo(t, directory)
	demo.WaitForFirstNode(directory)
	demo.SignalGroup(syscall.SIGINT)
	if err := demo.WaitForExit(); err == nil || !strings.HasSuffix(demo.GetStandardError(), "vaccine: interrupted\n") {
		t.Errorf("error %v, standard error:\n%s", err, demo.GetStandardError())
	}
	requireCleanup()
}
