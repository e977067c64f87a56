package host

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MonitorTimerSlack is the timer slack with which a node's process starts. A launcher that sets it saves one exec.
	MonitorTimerSlack = time.Millisecond
	// defaultTimerSlack is the kernel's default.
	defaultTimerSlack = 50 * time.Microsecond
)

// SlowMonitorThread makes the Go runtime's monitor thread poll once per millisecond. After each blocking system
// call, it would otherwise poll every 20 microseconds. See journal/block-cost.md.
//
// Only inheritance can set that thread's timer slack, so the function may replace the process with a new image
// of itself. Call it from an init function, which runs on the main thread. A refusal by the kernel only costs CPU time.
func SlowMonitorThread() {
	if getTimerSlack() < MonitorTimerSlack {
		setTimerSlack(MonitorTimerSlack)
		if executable, err := os.Executable(); err == nil && getTimerSlack() == MonitorTimerSlack {
			_ = unix.Exec(executable, os.Args, os.Environ())
		}
	}
}

// restoreTimerSlack gives the calling thread the default slack. The scheduler
// sleeps before it moves a new job to an idle thread, so threads that run jobs need that.
func restoreTimerSlack() { setTimerSlack(defaultTimerSlack) }

func getTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}

func setTimerSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
