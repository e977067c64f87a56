package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"
)

const (
	minRedialDelay        = 20 * time.Millisecond
	maxClusterRedialDelay = 500 * time.Millisecond
	maxRemoteRedialDelay  = 3 * time.Second
	// stableConnectionAge is the lifetime after which a connection resets the backoff.
	stableConnectionAge = time.Second
	// supersededRedialDelay is the time that the peer's own dial gets to arrive.
	supersededRedialDelay = 500 * time.Millisecond
)

// canDial reports whether this node may dial l: any peer but a client or one in an outer tier.
func (n *Network) canDial(l *link) bool {
	return n.directory.GetDepth(l.peer) >= n.directory.GetDepth(n.self)
}

func (n *Network) cancelDial(l *link) {
	if l.dial != nil {
		l.dial.cancel()
		l.dial = nil
	}
}

// scheduleRedial dials l after an exponential backoff with jitter, if this node may dial it.
func (n *Network) scheduleRedial(l *link) {
	if !n.canDial(l) {
		return
	}
	maxDelay := maxRemoteRedialDelay
	if l.peer.Cluster() == n.self.Cluster() {
		maxDelay = maxClusterRedialDelay
	}
	l.redialDelay = min(max(2*l.redialDelay, minRedialDelay), maxDelay)
	n.scheduleDial(l, l.redialDelay-rand.N(l.redialDelay/4)) //nolint:gosec // Jitter.
}

func (n *Network) scheduleDial(l *link, delay time.Duration) {
	attempt := &dialAttempt{}
	timer := time.AfterFunc(delay, func() {
		n.Post(func() {
			if l.dial == attempt && n.ctx.Err() == nil {
				n.startDial(l)
			}
		})
	})
	attempt.cancel = func() { timer.Stop() }
	l.dial = attempt
}

func (n *Network) startDial(l *link) {
	ctx, cancel := context.WithCancel(n.ctx)
	attempt := &dialAttempt{cancel: cancel, isRunning: true}
	l.dial = attempt
	own := n.getNextGreeting()
	n.goroutines.Go(func() {
		s, err := n.authenticator.dialSession(ctx, l.peer, n.routes.getSourceAddress(l.peer), n.addresses[l.peer], own)
		if err == nil {
			err = s.socket.detach()
		}
		n.Post(func() {
			if l.dial == attempt && n.ctx.Err() == nil {
				n.finishDial(l, s, err)
			} else if err == nil {
				s.socket.closeDescriptor()
			}
		})
	})
}

func (n *Network) finishDial(l *link, s *session, err error) {
	n.cancelDial(l)
	if err == nil && IsEarlierCertificate(s.getCertificate(), l.certificate) {
		s.socket.closeDescriptor()
		err = errCertificateReplaced
	}
	if err == nil {
		n.attachSession(l, s, nil)
		return
	}
	// An honest peer supersedes once, so a second time counts as a failure.
	if errors.Is(err, errSuperseded) && l.lastDialError != errSuperseded.Error() {
		l.lastDialError = errSuperseded.Error()
		n.scheduleDial(l, supersededRedialDelay)
		return
	}
	if text := describeDialError(err); text != l.lastDialError {
		l.lastDialError = text
		n.logger.Info("dial failed; retrying", "peer", n.directory.FormatNodeName(l.peer), "cause", err)
	}
	l.isUnresponsive = isUnresponsiveError(err)
	if isUnreachableError(err) {
		l.redialDelay = min(l.redialDelay, probeInterval/2) // A longer backoff would outlast the partition.
	}
	n.scheduleRedial(l)
	n.reportLinkDown(l)
}

// isUnresponsiveError reports whether a dial failed without an answer from the peer's process.
func isUnresponsiveError(err error) bool {
	operationError, ok := errors.AsType[*net.OpError](err)
	isResetDuringConnect := ok && operationError.Op == "dial" && errors.Is(err, syscall.ECONNRESET)
	return isResetDuringConnect || errors.Is(err, errClosedBeforeCertificate) || errors.Is(err, errHandshakeTimeout) ||
		errors.Is(err, syscall.ECONNREFUSED) || isUnreachableError(err)
}

// isUnreachableError reports whether a dial had no route, or got no answer to its connection or address resolution requests.
func isUnreachableError(err error) bool {
	operationError, ok := errors.AsType[*net.OpError](err)
	// A local route of the type prohibit gives EACCES, and one of the type blackhole EINVAL.
	return ok && operationError.Op == "dial" && (operationError.Timeout() || errors.Is(err, syscall.EHOSTUNREACH) ||
		errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EINVAL))
}

// describeDialError omits the local port, which differs between attempts.
func describeDialError(err error) string {
	if errors.Is(err, errSuperseded) {
		return errSuperseded.Error()
	}
	if operationError, ok := errors.AsType[*net.OpError](err); ok {
		return operationError.Err.Error()
	}
	return err.Error()
}
