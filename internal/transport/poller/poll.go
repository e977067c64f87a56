//go:build !linux || portable_poller

package poller

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MaxLateness is how long after its deadline Wait usually returns on an idle machine.
const MaxLateness = 1100 * time.Microsecond

// Poller waits for sockets, a deadline and Wake.
type Poller struct {
	// watched starts with the reading end of the pipe that Wake writes to.
	watched                []unix.PollFd
	wakeReader, wakeWriter *os.File
	isWoken                atomic.Bool
	events                 []Event
}

// New returns a poller without sockets.
func New() (*Poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create wake-up pipe: %w", err)
	}
	p := &Poller{wakeReader: reader, wakeWriter: writer}
	return p, p.Add(int(reader.Fd()))
}

// Add watches a socket for input.
func (p *Poller) Add(descriptor int) error {
	p.watched = append(p.watched, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

// WatchWritable sets whether the socket is also watched for output space.
func (p *Poller) WatchWritable(descriptor int, isWatched bool) error {
	index := slices.IndexFunc(p.watched, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
	if index < 0 {
		return unix.ENOENT
	}
	p.watched[index].Events = unix.POLLIN
	if isWatched {
		p.watched[index].Events |= unix.POLLOUT
	}
	return nil
}

// Remove stops watching a socket. Call it before closing the socket.
func (p *Poller) Remove(descriptor int) error {
	p.watched = slices.DeleteFunc(p.watched, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
	return nil
}

// Poll returns the ready sockets without blocking. The next call reuses the slice.
func (p *Poller) Poll() []Event { return p.collectEvents(0) }

// Wait is like Poll, but blocks until a socket is ready, Wake is called or
// deadline passes. A zero deadline means none. It may return early.
func (p *Poller) Wait(deadline time.Time) []Event {
	timeoutMillis := -1
	if !deadline.IsZero() {
		timeoutMillis = int((min(max(time.Until(deadline), 0), time.Hour) + time.Millisecond - 1).Milliseconds())
	}
	events := p.collectEvents(timeoutMillis)
	if p.watched[0].Revents != 0 {
		_, _ = p.wakeReader.Read(make([]byte, 1)) // Fails only after Close.
		p.isWoken.Store(false)
	}
	return events
}

// Wake makes the current or the next Wait return.
func (p *Poller) Wake() {
	if !p.isWoken.Swap(true) {
		_, _ = p.wakeWriter.Write([]byte{0}) // Fails only after Close.
	}
}

// Close releases the poller, but not its sockets.
func (p *Poller) Close() error { return errors.Join(p.wakeWriter.Close(), p.wakeReader.Close()) }

func (p *Poller) collectEvents(timeoutMillis int) []Event {
	p.events = p.events[:0]
	if _, err := unix.Poll(p.watched, timeoutMillis); err != nil {
		p.watched[0].Revents = 0
		return nil // Interrupted by a signal.
	}
	for _, entry := range p.watched[1:] {
		if entry.Revents != 0 {
			p.events = append(p.events, Event{
				Descriptor: int(entry.Fd),
				IsReadable: entry.Revents&^unix.POLLOUT != 0,
				IsWritable: entry.Revents&unix.POLLOUT != 0,
			})
		}
	}
	return p.events
}

// Read reads from a non-blocking socket. It returns syscall.EAGAIN if no input is ready.
func Read(descriptor int, buffer []byte) (int, error) {
	count, err := unix.Read(descriptor, buffer)
	return max(count, 0), err
}

// Write writes a prefix of data to a non-blocking socket. It returns syscall.EAGAIN if the socket is full.
func Write(descriptor int, data []byte) (int, error) {
	count, err := unix.Write(descriptor, data)
	return max(count, 0), err
}

// SleepUntil blocks the thread until deadline. It is accurate to about 0.1 ms, unlike time.Sleep.
func (*Poller) SleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		timeout := unix.NsecToTimeval(int64(remaining))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // The loop repeats an interrupted call.
	}
}
