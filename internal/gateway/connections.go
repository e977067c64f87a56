package gateway

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// minIdleTime keeps a full gateway from closing a connection whose caller is about to send its next request.
const minIdleTime = time.Second

// connectionLimiter accepts at most a fixed number of connections. At that limit, a new one replaces the one that has been idle longest.
// The server must pass it each change of a connection's state.
type connectionLimiter struct {
	*net.TCPListener
	// slots has one element for each open connection.
	slots     chan struct{}
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	// idle holds an idleConnection for each entry of elementByConnection, oldest first.
	idle                list.List
	elementByConnection map[net.Conn]*list.Element
}

type idleConnection struct {
	net.Conn
	since time.Time
}

func newConnectionLimiter(listener *net.TCPListener, limit int) *connectionLimiter {
	return &connectionLimiter{TCPListener: listener, slots: make(chan struct{}, limit), closed: make(chan struct{}), elementByConnection: map[net.Conn]*list.Element{}}
}

func (l *connectionLimiter) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(connection)
	select {
	case l.slots <- struct{}{}:
		return connection, nil
	default:
	}
	for {
		select {
		case <-time.After(l.closeLongestIdle()):
		case l.slots <- struct{}{}:
			return connection, nil
		case <-l.closed:
			_ = connection.Close() // Nothing was written.
			return nil, net.ErrClosed
		}
	}
}

func (l *connectionLimiter) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.TCPListener.Close()
}

// closeLongestIdle closes a connection if one has been idle for minIdleTime, and returns when to call it again.
func (l *connectionLimiter) closeLongestIdle() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.idle.Len() == 0 {
		return minIdleTime
	}
	oldest := l.idle.Front().Value.(idleConnection)
	if remaining := minIdleTime - time.Since(oldest.since); remaining > 0 {
		return remaining
	}
	l.idle.Remove(l.elementByConnection[oldest.Conn])
	delete(l.elementByConnection, oldest.Conn)
	if encrypted, isTLS := oldest.Conn.(*tls.Conn); isTLS {
		oldest.Conn = encrypted.NetConn() // The alert of a TLS closure could wait for the caller.
	}
	// The server then reports http.StateClosed, unless a request has just begun.
	_ = oldest.Close()
	return headerTimeout
}

// handleState is the http.Server's ConnState.
func (l *connectionLimiter) handleState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.elementByConnection[connection]; element != nil {
		l.idle.Remove(element)
		delete(l.elementByConnection, connection)
	}
	switch state {
	case http.StateIdle:
		l.elementByConnection[connection] = l.idle.PushBack(idleConnection{connection, time.Now()})
	case http.StateClosed, http.StateHijacked:
		<-l.slots
	}
}

// limitUnsentBytes lets a blocked write continue once the caller has read about one chunk. By default, the kernel waits
// until a third of a send buffer of megabytes is free, so a caller that reads at the required rate would miss writeTimeout.
func limitUnsentBytes(connection *net.TCPConn) {
	// Each call fails only on a closed connection, which the server's first read reports.
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes)
		})
	}
}
