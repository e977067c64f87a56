package local

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	// stopTimeout is how long a node may take to exit after SIGTERM, and killTimeout after SIGKILL.
	stopTimeout = 15 * time.Second
	killTimeout = time.Minute
	// reapTimeout covers the moment between a node's releasing its lock and its
	// exit. It passes in full only for a zombie, which counts as stopped.
	reapTimeout      = 200 * time.Millisecond
	exitPollInterval = 5 * time.Millisecond
)

// runningProcess is a node process that can be signalled and awaited.
type runningProcess struct {
	name      string
	process   *os.Process
	hasExited func() bool
}

// StopNodes sends SIGTERM to those of nodes that run, kills any that remain after
// 15 seconds, and returns when all have exited. It takes no context, because an
// interrupted stop would leave processes behind.
func StopNodes(nodes ...Node) error {
	processes, err := findProcesses(nodes)
	return errors.Join(err, stopProcesses(processes, stopTimeout))
}

// KillNodes sends SIGKILL to those of nodes that run, and returns when all have exited.
func KillNodes(nodes ...Node) error {
	processes, err := findProcesses(nodes)
	return errors.Join(err, stopProcesses(processes, 0))
}

// SignalNodes sends signal, such as SIGSTOP or SIGCONT, to those of nodes that run.
func SignalNodes(signal os.Signal, nodes ...Node) error {
	processes, err := findProcesses(nodes)
	return errors.Join(err, signalProcesses(processes, signal))
}

// findProcesses returns the running nodes' processes, also if some node cannot be inspected.
func findProcesses(nodes []Node) (processes []runningProcess, allErrors error) {
	for _, node := range nodes {
		pid, err := node.GetPID()
		var process *os.Process
		if pid != 0 {
			// On Linux the handle is a pidfd. Each signal follows a hasExited check, which
			// proves that the handle still refers to the lock's holder.
			process, err = os.FindProcess(pid)
		}
		if allErrors = errors.Join(allErrors, err); process != nil {
			processes = append(processes, runningProcess{name: node.Name, process: process, hasExited: func() bool {
				currentPID, err := node.GetPID()
				return err != nil || currentPID != pid
			}})
		}
	}
	return processes, allErrors
}

func stopProcesses(processes []runningProcess, gracePeriod time.Duration) error {
	hasExited := func(p runningProcess) bool { return p.hasExited() }
	var err error
	if gracePeriod > 0 {
		// SIGCONT lets a paused node handle the SIGTERM.
		err = errors.Join(signalProcesses(processes, syscall.SIGTERM), signalProcesses(processes, syscall.SIGCONT))
		waitForAll(processes, gracePeriod, hasExited)
	}
	err = errors.Join(err, signalProcesses(processes, syscall.SIGKILL))
	for _, p := range waitForAll(processes, killTimeout, hasExited) {
		err = errors.Join(err, fmt.Errorf("%s (pid %d) still runs %s after SIGKILL", p.name, p.process.Pid, killTimeout))
	}
	// The kernel releases the lock before the listening sockets, and on a busy machine much earlier.
	waitForAll(processes, stopTimeout, func(p runningProcess) bool { return !isKnownToRun(p.process) })
	waitForAll(processes, reapTimeout, func(p runningProcess) bool { return p.process.Signal(syscall.Signal(0)) != nil })
	return err
}

func signalProcesses(processes []runningProcess, signal os.Signal) (allErrors error) {
	for _, p := range processes {
		if p.hasExited() {
			continue
		}
		if err := p.process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			allErrors = errors.Join(allErrors, fmt.Errorf("signal %s (pid %d): %w", p.name, p.process.Pid, err))
		}
	}
	return allErrors
}

// waitForAll returns the processes for which isDone is still false after timeout.
func waitForAll(processes []runningProcess, timeout time.Duration, isDone func(runningProcess) bool) []runningProcess {
	processes = slices.Clone(processes)
	for deadline := time.Now().Add(timeout); ; time.Sleep(exitPollInterval) {
		processes = slices.DeleteFunc(processes, isDone)
		if len(processes) == 0 || time.Now().After(deadline) {
			return processes
		}
	}
}
