package separation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// The layout of an ARP packet for IPv4 over Ethernet (RFC 826).
const (
	arpPacketBytes          = 28
	arpOperationOffset      = 6
	arpSenderHardwareOffset = 8
	arpSenderAddressOffset  = 14
	arpRequest, arpReply    = 1, 2
	// arpAttemptCount covers a lost probe.
	arpAttemptCount = 2
)

// arpAnswers has the hardware addresses that have answered for each address.
type arpAnswers map[netip.Addr]map[string]bool

// checkLinkLayer finds machines on the wrong switch. TCP cannot: neither side has
// a route to the other's subnet, until a faulty pair adds one.
func (m *machine) checkLinkLayer(ctx context.Context, result *Result, timeout time.Duration) error {
	// Linux answers on any interface for all of its addresses, so a neighbor's answer proves nothing.
	targets := slices.DeleteFunc(slices.Concat(m.nonAdjacent, m.otherForbidden), func(t target) bool { return t.isNeighbor || !t.address.Addr().Is4() })
	// A probe reaches the machine's own addresses only if its two switches are joined.
	for _, planned := range m.interfaces {
		if planned.address.Is4() {
			targets = append(targets, target{name: "this machine's " + planned.name, address: netip.AddrPortFrom(planned.address, 0)})
		}
	}
	if m.isVirtual || len(targets) == 0 {
		return nil
	}
	answers := make([]arpAnswers, len(m.interfaces))
	var group errgroup.Group
	for index, planned := range m.interfaces {
		group.Go(func() (err error) {
			answers[index], err = probeSegment(ctx, planned, targets, timeout)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, planned := range m.interfaces {
		for _, probed := range targets {
			if result.ItemCount++; m.hasAnswered(probed, answers[index][probed.address.Addr()]) {
				result.addFinding("%s is forbidden but answers on %s, which must reach only segment %s; %s", probed, planned.name, planned.segment, disconnectRemedy)
			}
		}
	}
	return nil
}

// hasAnswered accepts only this machine's own interfaces for its own address, which a partner's inner segment may have too.
func (m *machine) hasAnswered(probed target, senders map[string]bool) bool {
	if !slices.ContainsFunc(m.interfaces, func(planned plannedInterface) bool { return planned.address == probed.address.Addr() }) {
		return len(senders) > 0
	}
	return slices.ContainsFunc(m.interfaces, func(planned plannedInterface) bool {
		device, err := net.InterfaceByName(planned.name)
		return err == nil && senders[string(device.HardwareAddr)]
	})
}

// probeSegment broadcasts an ARP probe (RFC 5227) for each target, and returns the
// addresses that answered. A probe has no sender address, so it needs no route and changes no cache.
func probeSegment(ctx context.Context, planned plannedInterface, targets []target, timeout time.Duration) (arpAnswers, error) {
	socket, device, err := openARPSocket(planned.name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	answers := arpAnswers{}
	for range arpAttemptCount {
		if err := socket.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return nil, err
		}
		for _, probed := range targets {
			// A full queue drops the probe, as the network may.
			if err := sendProbe(socket, device, probed.address.Addr()); err != nil && !errors.Is(err, unix.ENOBUFS) {
				return nil, fmt.Errorf("send an ARP probe on %s: %w", device.Name, err)
			}
		}
		if err := receiveReplies(socket, timeout/arpAttemptCount, answers); err != nil {
			return nil, fmt.Errorf("receive ARP replies on %s: %w", device.Name, err)
		}
	}
	return answers, nil
}

func openARPSocket(interfaceName string) (*os.File, *net.Interface, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, nil, errNoRawSockets
	}
	if err != nil {
		return nil, nil, err
	}
	// Other machines' probes must not fill the receive buffer.
	onlyReplies := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: arpOperationOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: arpReply, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: arpPacketBytes},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	device, err := net.InterfaceByName(interfaceName)
	if err == nil {
		err = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(onlyReplies)), Filter: &onlyReplies[0]})
	}
	if err == nil {
		err = unix.Bind(descriptor, newBroadcastAddress(device))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open an ARP socket on %s: %w", interfaceName, errors.Join(err, unix.Close(descriptor)))
	}
	return os.NewFile(uintptr(descriptor), "arp"), device, nil
}

func newBroadcastAddress(device *net.Interface) *unix.SockaddrLinklayer {
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP))
	return &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: device.Index, Halen: 6, Addr: [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}}
}

func sendProbe(socket *os.File, device *net.Interface, address netip.Addr) error {
	header := []byte{0, unix.ARPHRD_ETHER, unix.ETH_P_IP >> 8, unix.ETH_P_IP & 0xff, 6, 4, 0, arpRequest}
	packet := slices.Concat(header, device.HardwareAddr, make([]byte, 4+6), address.AsSlice())
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var sendErr error
	err = rawConn.Write(func(descriptor uintptr) bool {
		sendErr = unix.Sendto(int(descriptor), packet, 0, newBroadcastAddress(device))
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	return errors.Join(err, sendErr)
}

func receiveReplies(socket *os.File, timeout time.Duration, answers arpAnswers) error {
	err := socket.SetReadDeadline(time.Now().Add(timeout))
	for packet := make([]byte, arpPacketBytes); err == nil; {
		var byteCount int
		if byteCount, err = socket.Read(packet); byteCount == arpPacketBytes {
			address := netip.AddrFrom4([4]byte(packet[arpSenderAddressOffset:]))
			if answers[address] == nil {
				answers[address] = map[string]bool{}
			}
			answers[address][string(packet[arpSenderHardwareOffset:arpSenderAddressOffset])] = true
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}
