//go:build linux && !portable_poller

package poller

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount bounds one poll. The kernel rotates through the ready sockets.
	maxEventCount = 128
	// maxBusyDuration bounds how long the caller keeps its processor without parking.
	maxBusyDuration = 2 * time.Millisecond
)

// Poller waits for sockets, a deadline and Wake.
type Poller struct {
	descriptor int
	timer      deadlineTimer
	// sleepDescriptor is the blocking timerfd of SleepUntil.
	sleepDescriptor int
	// file registers the epoll instance with the runtime. Moving its read deadline into the past implements Wake.
	file      *os.File
	rawFile   syscall.RawConn
	isWaiting atomic.Bool
	isWoken   atomic.Bool

	// pollOnce is collectEvents as a value, which RawConn.Read would otherwise allocate.
	pollOnce  func(uintptr) bool
	pollCount int
	busySince time.Time
	rawEvents [maxEventCount]unix.EpollEvent
	events    []Event
}

// New returns a poller without sockets.
func New() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(fmt.Errorf("configure epoll instance: %w", err), unix.Close(descriptor))
	}
	p := &Poller{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "epoll")}
	p.pollOnce = p.collectEvents
	if p.rawFile, err = p.file.SyscallConn(); err == nil {
		err = p.file.SetReadDeadline(time.Time{})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("register epoll instance: %w", err), p.file.Close())
	}
	if err := p.createTimers(); err != nil {
		return nil, errors.Join(fmt.Errorf("create timerfd: %w", err), p.file.Close())
	}
	return p, nil
}

// Add watches a socket for input.
func (p *Poller) Add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

// WatchWritable sets whether the socket is also watched for output space.
func (p *Poller) WatchWritable(descriptor int, isWatched bool) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if isWatched {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event)
}

// Remove stops watching a socket. Call it before closing the socket.
func (p *Poller) Remove(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// Poll returns the ready sockets without blocking. The next call reuses the slice.
func (p *Poller) Poll() []Event {
	p.yieldIfBusy()
	p.collectEvents(0)
	return p.events
}

// Wait is like Poll, but blocks until a socket is ready, Wake is called or
// deadline passes. A zero deadline means none. It may return early.
func (p *Poller) Wait(deadline time.Time) []Event {
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return p.Poll()
	}
	p.yieldIfBusy()
	p.timer.armBy(deadline)
	p.pollCount = 0
	p.isWaiting.Store(true)
	// Read polls, and parks the goroutine between polls until one finds events.
	isInterrupted := !p.isWoken.Load() && p.rawFile.Read(p.pollOnce) != nil
	p.isWaiting.Store(false)
	p.isWoken.Store(false)
	if isInterrupted {
		_ = p.file.SetReadDeadline(time.Time{}) // Fails only after Close.
	}
	if p.pollCount == 0 {
		p.collectEvents(0)
	} else if hasParked := p.pollCount > 1 || isInterrupted; hasParked {
		p.busySince = time.Now()
	}
	return p.events
}

// Wake makes the current or the next Wait return.
func (p *Poller) Wake() {
	if !p.isWoken.Swap(true) && p.isWaiting.Load() {
		_ = p.file.SetReadDeadline(time.Unix(1, 0)) // Fails only after Close.
	}
}

// Close releases the poller, but not its sockets.
func (p *Poller) Close() error { return errors.Join(p.file.Close(), p.closeTimers()) }

// yieldIfBusy lets other goroutines run. Raw system calls leave the runtime's
// monitor thread asleep, so nothing would preempt a caller that never parks.
func (p *Poller) yieldIfBusy() {
	if time.Since(p.busySince) > maxBusyDuration {
		// An ordinary system call wakes the monitor, which polls the runtime's sockets.
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		runtime.Gosched()
		p.busySince = time.Now()
	}
}

func (p *Poller) collectEvents(uintptr) (hasEvents bool) {
	p.pollCount++
	p.events = p.events[:0]
	// With a zero timeout, a valid instance cannot fail.
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.rawEvents[0])), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return true
	}
	for _, event := range p.rawEvents[:count] {
		if int(event.Fd) == p.timer.descriptor {
			p.timer.deadline = time.Time{}
			continue
		}
		p.events = append(p.events, Event{
			Descriptor: int(event.Fd),
			IsReadable: event.Events&^unix.EPOLLOUT != 0,
			IsWritable: event.Events&unix.EPOLLOUT != 0,
		})
	}
	return count > 0
}

// Read reads from a non-blocking socket. It returns syscall.EAGAIN if no input is ready.
func Read(descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// Write writes a prefix of data to a non-blocking socket. It returns syscall.EAGAIN if the socket is full.
func Write(descriptor int, data []byte) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
