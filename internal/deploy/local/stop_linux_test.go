package local

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/require"
)

// The process stands for a node that has released its lock, and needs longer than reapTimeout to close its sockets.
func TestStopWaitsForExitAfterLockIsReleased(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "1")
	require.NoError(t, command.Start())
	defer func() { require.NoError(t, command.Wait()) }()
	if err := command.Process.WithHandle(func(uintptr) {}); err != nil {
		require.SkipUnlessCI(t, "the kernel has no pidfd: %v", err)
	}
	require.NoError(t, stopProcesses([]runningProcess{{process: command.Process, hasExited: func() bool { return true }}}, 0))
	var info unix.Siginfo
	require.NoError(t, unix.Waitid(unix.P_PID, command.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil))
	if info.Signo == 0 {
		t.Error("stopProcesses returned before the process had exited")
	}
}
