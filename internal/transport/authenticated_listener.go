package transport

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

const operatorHandshakeTimeout = 10 * time.Second

// authenticatedListener returns a connection only after its TLS handshake has succeeded. Of the
// connections that it has not returned yet, it keeps the newest maxHandshakeCount.
type authenticatedListener struct {
	net.Listener
	config        *tls.Config
	ctx           context.Context
	cancel        context.CancelFunc
	authenticated chan net.Conn
}

func newAuthenticatedListener(inner net.Listener, config *tls.Config) net.Listener {
	l := &authenticatedListener{Listener: inner, config: config, authenticated: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.startHandshakes()
	return l
}

func (l *authenticatedListener) startHandshakes() {
	var handshakes handshakeQueue
	for l.ctx.Err() == nil {
		conn, err := l.Listener.Accept()
		if err != nil {
			select {
			case <-l.ctx.Done():
			case <-time.After(acceptRetryDelay):
			}
			continue
		}
		ctx, cancel := handshakes.addHandshake(l.ctx)
		go func() {
			defer cancel()
			l.authenticateConnection(ctx, tls.Server(conn, l.config))
		}()
	}
}

func (l *authenticatedListener) authenticateConnection(ctx context.Context, conn *tls.Conn) {
	ctx, cancel := context.WithTimeout(ctx, operatorHandshakeTimeout)
	defer cancel()
	if conn.HandshakeContext(ctx) == nil {
		select {
		case l.authenticated <- conn:
			return
		case <-ctx.Done():
		}
	}
	_ = conn.Close()
}

// Accept implements net.Listener.
func (l *authenticatedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.authenticated:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *authenticatedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
