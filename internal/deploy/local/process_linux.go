package local

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/node/host"
)

// sessionNice gives a node a third of the usual weight. See journal/one-machine.md.
const sessionNice = "5"

func newProcessAttributes(isAttached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if isAttached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

// configureThreadScheduling reduces the context switches of the processes that the
// calling thread starts, which inherit its attributes. See journal/one-machine.md.
// A refusal by the kernel only costs throughput, and is ignored.
func configureThreadScheduling(nodesPerCore int) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(host.MonitorTimerSlack), 0, 0, 0)
	if nodesPerCore == 0 {
		return
	}
	// Under SCHED_BATCH, the receiver of a message does not preempt its sender.
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

// lowerSessionPriority keeps hundreds of nodes from starving the machine's other programs, each
// of which otherwise has the weight of one node. The kernel lets an unprivileged user change one
// session per 100 ms; a refusal only costs latency, and is ignored.
func lowerSessionPriority(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(sessionNice), 0)
}

// isKnownToRun reports whether a thread of process has yet to exit. It is false for a zombie, and without a pidfd.
func isKnownToRun(process *os.Process) (isRunning bool) {
	_ = process.WithHandle(func(pidfd uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
		isRunning = readyCount == 0 || errors.Is(err, unix.EINTR)
	})
	return isRunning
}
