package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

const (
	connectTimeout = 3 * time.Second
	// handshakeTimeout is long because the peer's event loop answers the greeting.
	handshakeTimeout = 10 * time.Second
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}

// verdict is an acceptor's decision about a connection.
type verdict uint8

const (
	verdictAccepted verdict = iota
	// verdictSuperseded means that a connection in the other direction takes precedence.
	verdictSuperseded
	verdictTooManyClients
	verdictCertificateReplaced
)

var (
	errSuperseded          = errors.New("peer prefers its own connection")
	errCertificateReplaced = errors.New("the node's certificate has been replaced by a newer one")
)

// greeting is the first thing that each side sends. It orders the connections of
// one process, so that one whose handshake was slow cannot replace a later one.
type greeting struct {
	// Verdict is meaningful only from the acceptor.
	Verdict verdict
	// Incarnation is random, and differs between runs of a node.
	Incarnation uint64
	// Sequence counts the incarnation's dials and acceptances.
	Sequence uint64
}

func (g greeting) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(g.Verdict)}, g.Incarnation), g.Sequence)
}

func (g greeting) isOlderThan(other greeting) bool {
	return g.Incarnation == other.Incarnation && g.Sequence < other.Sequence
}

// session is an authenticated connection and the greeting received on it.
type session struct {
	socket   *socket
	tls      *tls.Conn
	peer     ledger.NodeID
	greeting greeting
}

func (s *session) getCertificate() *x509.Certificate {
	return s.tls.ConnectionState().PeerCertificates[0]
}

// dialSession connects to peer and returns once peer has accepted the connection. source may be nil.
func (a *authenticator) dialSession(ctx context.Context, peer ledger.NodeID, source net.Addr, address string, own greeting) (*session, error) {
	conn, err := connectTCP(ctx, source, address)
	if err != nil {
		return nil, err
	}
	s := &session{socket: &socket{Conn: conn}, peer: peer}
	hasCertificate := false
	s.tls = tls.Client(s.socket, a.buildTLSConfig(func(reached ledger.NodeID) error {
		hasCertificate = true
		if reached != peer {
			return fmt.Errorf("%s is the address of %s", address, a.directory.FormatNodeName(reached))
		}
		return nil
	}))
	return s, s.runHandshake(ctx, func() error {
		if _, err := s.tls.Write(own.encode()); err != nil {
			if !hasCertificate && isClosedByDialer(err) {
				return fmt.Errorf("%w: %w", errClosedBeforeCertificate, err)
			}
			return explainVersionError(err)
		}
		if err := binary.Read(s.tls, binary.BigEndian, &s.greeting); err != nil {
			return err
		}
		switch s.greeting.Verdict {
		case verdictAccepted:
			return nil
		case verdictSuperseded:
			return errSuperseded
		case verdictTooManyClients:
			return errors.New("orderer has reached its limit of client connections")
		case verdictCertificateReplaced:
			return errors.New("peer has seen a newer certificate of this node; apply a new update")
		default:
			return fmt.Errorf("peer refused the connection with verdict %d", s.greeting.Verdict)
		}
	})
}

// acceptSession authenticates an inbound connection and reads its greeting. The caller answers it.
func (a *authenticator) acceptSession(ctx context.Context, conn net.Conn, checkPeer func(ledger.NodeID) error) (*session, error) {
	s := &session{socket: &socket{Conn: conn}}
	s.tls = tls.Server(s.socket, a.buildTLSConfig(func(peer ledger.NodeID) error {
		s.peer = peer
		return checkPeer(peer)
	}))
	return s, s.runHandshake(ctx, func() error { return binary.Read(s.tls, binary.BigEndian, &s.greeting) })
}

// errClosedBeforeCertificate is the result of dialing a proxy whose peer has stopped. A later reset can
// instead be the peer's refusal of the dialer's certificate, which is sent after the peer's.
var errClosedBeforeCertificate = errors.New("connection closed before the peer's certificate")

// errHandshakeTimeout is distinct from the timeout of a TCP connection request.
var errHandshakeTimeout = fmt.Errorf("%w", context.DeadlineExceeded)

// runHandshake runs exchange under ctx and handshakeTimeout, and closes the connection on failure.
func (s *session) runHandshake(ctx context.Context, exchange func() error) error {
	conn := s.socket.Conn
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	err := controlDescriptor(conn, configureDescriptor)
	if err == nil {
		err = exchange()
	}
	if !stop() {
		if err = ctx.Err(); errors.Is(context.Cause(ctx), errHandshakeTimeout) {
			err = errHandshakeTimeout
		}
	}
	if err != nil {
		_ = conn.Close()
		return fmt.Errorf("handshake with %s: %w", conn.RemoteAddr(), err)
	}
	return nil
}
