package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// unacknowledgedTimeout ends a connection whose peer's kernel is silent. An
	// overloaded peer's kernel still answers, so that peer is disconnected only
	// if it reads nothing from a full socket for this long.
	unacknowledgedTimeout = 5 * time.Second
	// maxUnsentBytes keeps a backlog out of the kernel, which would not serve collections in turn.
	maxUnsentBytes = 512 << 10
)

func configureDescriptor(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds())),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
	)
}

func bindToDevice(descriptor int, device string) error { return unix.BindToDevice(descriptor, device) }

func getSendState(descriptor int) sendState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil || info.Unacked == 0:
		return sendAcknowledged
	case info.Retransmits < 2:
		return sendInFlight
	default:
		return sendStalled
	}
}
