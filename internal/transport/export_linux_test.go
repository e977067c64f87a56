package transport

import (
	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/ledger"
)

var ErrStalled = errStalled

// dropInput makes the socket lose every inbound packet, and turns off the timeouts that would end it.
func dropInput(descriptor int) error {
	if err := unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
}

func (n *Network) DropInput(peer ledger.NodeID) error {
	return dropInput(n.links[peer].connection.socket.descriptor)
}

func (c *ClientConn) DropInput() error { return controlDescriptor(c.session.socket.Conn, dropInput) }
