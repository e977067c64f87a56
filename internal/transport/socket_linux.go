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
		limitUnsentBytes(descriptor, maxUnsentBytes),
	)
}

func limitUnsentBytes(descriptor, byteCount int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// countUnsentBytes returns the written bytes that the kernel has not sent once or, with needsAck, that are unacknowledged.
func countUnsentBytes(descriptor int, needsAck bool) uint64 {
	request := uint(unix.SIOCOUTQNSD)
	if needsAck {
		request = unix.SIOCOUTQ
	}
	byteCount, err := unix.IoctlGetUint32(descriptor, request)
	if err != nil {
		return 0
	}
	return uint64(byteCount)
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
