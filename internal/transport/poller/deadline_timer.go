//go:build linux && !portable_poller

package poller

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxLateness is how long after its deadline Wait usually returns on an idle machine.
const MaxLateness = 100 * time.Microsecond

// deadlineTimer is a timerfd. A runtime timer would be up to a millisecond late, and setting one wakes a second thread.
type deadlineTimer struct {
	descriptor int
	// deadline is zero unless the timer is armed, or has expired without an event so far.
	deadline time.Time
}

// armBy makes the timer expire at deadline or earlier. An earlier deadline stays armed: timers
// are mostly postponed, and one early return costs less than a system call for every change.
func (t *deadlineTimer) armBy(deadline time.Time) {
	if deadline.IsZero() || !t.deadline.IsZero() && !deadline.Before(t.deadline) {
		return
	}
	t.deadline = deadline
	armTimer(t.descriptor, deadline)
}

func armTimer(descriptor int, deadline time.Time) {
	// A zero value would disarm the timer. With a valid one, the call cannot fail.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(deadline), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// SleepUntil blocks the thread until deadline, whatever its timer slack is. The caller keeps its
// Go processor, so that no other goroutine can delay its return. deadline must therefore be near.
func (p *Poller) SleepUntil(deadline time.Time) {
	var expiryCount uint64
	for time.Now().Before(deadline) { // The loop repeats an interrupted read.
		armTimer(p.sleepDescriptor, deadline)
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(p.sleepDescriptor), uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	}
}

func (p *Poller) createTimers() (err error) {
	if p.sleepDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return err
	}
	if p.timer.descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return errors.Join(err, unix.Close(p.sleepDescriptor))
	}
	// The timer is edge-triggered, so an expiry needs no read.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.timer.descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, p.timer.descriptor, &event); err != nil {
		return errors.Join(err, p.closeTimers())
	}
	return nil
}

func (p *Poller) closeTimers() error {
	return errors.Join(unix.Close(p.sleepDescriptor), unix.Close(p.timer.descriptor))
}
