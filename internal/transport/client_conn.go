package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	maxClientQueueBytes = 64 << 20
	// tlsRecordBytes is the most that one read of a TLS connection returns.
	tlsRecordBytes = 16 << 10
)

// ErrQueueFull is returned by ClientConn.Send when the orderer reads too slowly.
// The message was not queued, and the connection remains usable.
var ErrQueueFull = errors.New("send queue is full")

// ClientConn is a client's connection to one orderer of its company.
type ClientConn struct {
	session *session
	// records lies between session and its TCP connection.
	records recordJoiner
	// isMonitored is true while monitorStalls runs.
	isMonitored   atomic.Bool
	transferredAt atomic.Pointer[time.Time]

	mutex sync.Mutex
	// changed signals that a write is due, or a change of failure, to the writer goroutine.
	changed sync.Cond
	queued  []byte
	failure error
	// queued is written at writeAt, which writeTimer awaits.
	lastWriteAt, writeAt time.Time
	writeTimer           *time.Timer

	// These belong to the goroutine that calls Receive.
	splitter   frameSplitter
	readBuffer []byte
	inbox      [][]byte
	readErr    error

	// checkedChangeCount is the changeCount of clientGenerations when authenticator last accepted the certificate.
	checkedChangeCount atomic.Uint64
	authenticator      *authenticator
}

// DialOrderer connects to one of profile's orderers. ctx bounds only the dial.
func DialOrderer(ctx context.Context, profile *wire.ClientProfile, directory *ledger.Directory, orderer ledger.NodeID) (*ClientConn, error) {
	var s *session
	authenticator, err := newAuthenticator(directory, ledger.NewClientID(ledger.CompanyID(profile.GetCompany()), 0), profile.GetTls())
	if err == nil {
		authenticator.partners = clientGenerations
		s, err = dialOrdererSession(ctx, profile, authenticator, orderer)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", directory.FormatNodeName(orderer), err)
	}
	c := &ClientConn{session: s, splitter: frameSplitter{maxBytes: ledger.MaxMessageBytes}, readBuffer: make([]byte, tlsRecordBytes)}
	c.changed.L, c.authenticator = &c.mutex, authenticator
	c.records.TCPConn, s.socket.Conn = s.socket.Conn.(*net.TCPConn), &c.records
	go c.writeFrames()
	return c, nil
}

func dialOrdererSession(ctx context.Context, profile *wire.ClientProfile, authenticator *authenticator, orderer ledger.NodeID) (*session, error) {
	index := slices.IndexFunc(profile.GetOrderers(), func(endpoint *wire.Endpoint) bool { return ledger.NodeID(endpoint.GetNode()) == orderer })
	if index < 0 || !authenticator.directory.IsPathAllowed(authenticator.self, orderer) {
		return nil, errors.New("the client profile does not list it as an orderer of its company")
	}
	return authenticator.dialSession(ctx, orderer, nil, profile.Orderers[index].Address, greeting{})
}

// GetWireVersion returns the version that the connection has negotiated.
func (c *ClientConn) GetWireVersion() wire.ProtocolVersion { return c.session.getWireVersion() }

// GetRevision returns that of the orderer's last update, which its certificate names, and when that update was written.
func (c *ClientConn) GetRevision() (revision uint64, issuedAt time.Time) {
	certificate := c.session.getCertificate()
	revision, _ = findCertificateRevision(certificate)
	return revision, certificate.NotBefore.Add(certificateBackdating)
}

// Send encodes and queues message without blocking. Messages that are queued
// during one write share the next. After an error, message was not sent. Send is
// safe for concurrent use.
func (c *ClientConn) Send(message *wire.Message) error { return c.SendPaced(message, 0) }

// SendPaced is Send for a message that may wait until writeInterval has passed since
// the start of the previous write. It leaves earlier if another message does.
func (c *ClientConn) SendPaced(message *wire.Message, writeInterval time.Duration) error {
	if c.isRetired() {
		return c.recordFailure(errCertificateReplaced)
	}
	size, err := computeFrameSize(message, MaxClientMessageBytes)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return c.failure
	}
	if len(c.queued)+size > maxClientQueueBytes {
		return ErrQueueFull
	}
	queued := slices.Grow(c.queued, size)[:len(c.queued)+size]
	if err := fillFrame(queued[len(c.queued):], message); err != nil {
		return err
	}
	if writeAt := c.lastWriteAt.Add(writeInterval); len(c.queued) == 0 || writeAt.Before(c.writeAt) {
		c.scheduleWrite(writeAt)
	}
	c.queued = queued
	return nil
}

func (c *ClientConn) scheduleWrite(writeAt time.Time) {
	c.writeAt = writeAt
	switch delay := time.Until(writeAt); {
	case delay <= 0:
		c.changed.Signal()
	case c.writeTimer == nil:
		c.writeTimer = time.AfterFunc(delay, c.wakeWriter)
	default:
		c.writeTimer.Reset(delay)
	}
}

func (c *ClientConn) wakeWriter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changed.Signal()
}

func (c *ClientConn) writeFrames() {
	var frames []byte
	for {
		c.mutex.Lock()
		for (len(c.queued) == 0 || time.Until(c.writeAt) > 0) && c.failure == nil {
			c.changed.Wait()
		}
		frames, c.queued = c.queued, frames[:0]
		c.lastWriteAt = time.Now()
		failure := c.failure
		c.mutex.Unlock()
		if failure != nil {
			return
		}
		if !c.isMonitored.Swap(true) {
			go c.monitorStalls()
		}
		if err := c.records.writeJoined(c.session.tls, frames); err != nil {
			_ = c.recordFailure(err)
		}
		if cap(frames) > writeChunkBytes {
			frames = nil
		}
	}
}

// Receive blocks until the next message, which the caller may retain. An error
// is final. Call it from one goroutine at a time.
func (c *ClientConn) Receive() (*wire.Message, error) {
	for {
		if message, err := c.readMessage(); !isTransferNotice(message) {
			return message, err
		}
		c.transferredAt.Store(new(time.Now()))
	}
}

func (c *ClientConn) readMessage() (*wire.Message, error) {
	for len(c.inbox) == 0 {
		if c.readErr != nil {
			return nil, c.recordFailure(c.readErr)
		}
		count, readErr := c.session.tls.Read(c.readBuffer)
		if c.inbox, c.readErr = c.splitter.appendMessages(c.inbox, c.readBuffer[:count]); c.readErr == nil {
			c.readErr = readErr
		}
		if c.splitter.isInLargeFrame() {
			c.transferredAt.Store(new(time.Now()))
		}
	}
	message, err := decodeMessage(ledger.RoleOrderer, ledger.RoleClient, c.inbox[0])
	c.inbox[0], c.inbox = nil, c.inbox[1:]
	if c.isRetired() {
		err = errCertificateReplaced
	}
	if err != nil {
		c.inbox, c.readErr = nil, err
		return nil, c.recordFailure(err)
	}
	return message, nil
}

// Close discards the queued messages and makes Send and Receive return
// net.ErrClosed. It is safe for concurrent and repeated use.
func (c *ClientConn) Close() error {
	_ = c.recordFailure(net.ErrClosed)
	return nil
}

// recordFailure closes the connection, and returns the first cause that was recorded.
func (c *ClientConn) recordFailure(cause error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil {
		c.failure = cause
		c.changed.Signal()
		_ = c.session.socket.Close()
	}
	return c.failure
}
