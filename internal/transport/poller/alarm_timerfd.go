//go:build linux && !portable_poller

package poller

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm wakes one waiting goroutine at a deadline. Unlike a runtime timer, it wakes no thread when it is set or canceled.
type Alarm struct{ descriptor int }

// NewAlarm returns an alarm without a deadline.
func NewAlarm() (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &Alarm{descriptor}, nil
}

// SetDeadline replaces the deadline.
func (a *Alarm) SetDeadline(deadline time.Time) { armTimer(a.descriptor, deadline) }

// CancelDeadline removes the deadline.
func (a *Alarm) CancelDeadline() {
	var disarmed unix.ItimerSpec
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.descriptor), 0, uintptr(unsafe.Pointer(&disarmed)), 0, 0, 0)
}

// AwaitDeadline blocks until a deadline has passed. It may return early.
func (a *Alarm) AwaitDeadline() {
	var expiryCount [8]byte
	_, _ = unix.Read(a.descriptor, expiryCount[:]) // It fails only if a signal interrupts it.
}

// Close releases an alarm that no goroutine awaits.
func (a *Alarm) Close() error { return unix.Close(a.descriptor) }
