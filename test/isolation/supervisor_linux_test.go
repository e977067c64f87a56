package isolation

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// The kernel takes long enough to release this many sockets that a restart would overtake it.
const forwardCount = 400

func TestStoppedSupervisorHoldsNoPort(t *testing.T) {
	options := namespaces.SupervisorOptions{
		SocketPath: filepath.Join(t.TempDir(), "supervisor.sock"), Log: os.Stderr, IsAttached: true,
		Arguments: []string{harness.BuildExecutable(t, harness.CordonPackage), "dev", local.SupervisorCommand},
		Layout:    namespaces.Layout{Gateway: namespaces.Machine{Name: local.ClientsMachine}},
	}
	// No deployment uses 127.0.0.0/16, and the process ID separates concurrent runs of this test.
	host := netip.AddrFrom4([4]byte{127, 0, byte(os.Getpid() >> 8), byte(os.Getpid()) | 2})
	for index := range uint16(forwardCount) {
		address := netip.AddrPortFrom(host, 20000+index)
		options.Layout.Forwards = append(options.Layout.Forwards, namespaces.Forward{From: address, To: address})
	}
	for range 20 {
		err := namespaces.StartSupervisor(t.Context(), options)
		if errors.Is(err, namespaces.ErrUnavailable) {
			require.SkipUnlessCI(t, "%v", err)
		}
		require.NoError(t, err)
		require.NoError(t, namespaces.StopSupervisor(t.Context(), options.SocketPath))
		for _, forward := range options.Layout.Forwards {
			listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(forward.From))
			require.NoError(t, err)
			require.NoError(t, listener.Close())
		}
	}
}
