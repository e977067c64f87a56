package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/netip"
	"testing"

	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// The two segments are subnets of the loopback range, which is all local on Linux.
func TestAcceptorChecksPlannedAddresses(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	const outer, inner, peer, stranger = "127.0.1.1", "127.0.2.1", "127.0.1.2", "127.0.1.3"
	config := consortium.BuildNodeConfig(t, maker.Orderer(0))
	config.Peers = []*wire.Endpoint{{Node: uint32(maker.Orderer(1)), Address: peer + ":7400"}}
	config.Wiring = &wire.MachineWiring{AllowedPeers: config.Peers, Interfaces: []*wire.PlannedInterface{
		{Address: outer, Subnet: "127.0.1.0/24"}, {Address: inner, Subnet: "127.0.2.0/24"},
	}}
	config.ListenAddresses = []string{findFreeAddress(t, outer), findFreeAddress(t, inner)}
	startConfiguredNode(t, config, consortium.GetDirectory(maker.Orderer(0)))
	orderer, client := consortium.BuildNodeConfig(t, maker.Orderer(1)).Tls, consortium.BuildClientProfile(t, maker.Company).Tls
	for _, test := range []struct {
		name, source  string
		listenerIndex int
		identity      *wire.TlsIdentity
		isAccepted    bool
	}{
		{"peer from its address", peer, 0, orderer, true},
		{"peer from another address", stranger, 0, orderer, false},
		{"peer on another segment", peer, 1, orderer, false},
		{"client on the outer segment", stranger, 0, client, true},
		{"client on the inner segment", stranger, 1, client, false},
	} {
		if err := greetFrom(t, test.source, config.ListenAddresses[test.listenerIndex], test.identity); (err == nil) != test.isAccepted {
			t.Errorf("%s: error = %v, expected acceptance = %t", test.name, err, test.isAccepted)
		}
	}
}

func findFreeAddress(t *testing.T, host string) string {
	listener, err := net.Listen("tcp", host+":0")
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	return listener.Addr().String()
}

// greetFrom returns nil if the acceptor answers the greeting.
func greetFrom(t *testing.T, source, address string, identity *wire.TlsIdentity) error {
	key, err := x509.ParsePKCS8PrivateKey(identity.PrivateKey)
	requireNoError(t, err)
	dialer := &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(source + ":0"))}
	conn, err := tls.DialWithDialer(dialer, "tcp", address, &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{identity.Certificate}, PrivateKey: key}},
		NextProtos:         []string{"cordon/5"},
		InsecureSkipVerify: true, //nolint:gosec // The acceptor is under test.
	})
	requireNoError(t, err)
	defer func() { _ = conn.Close() }()
	var greeting [17]byte
	if _, err = conn.Write(greeting[:]); err == nil {
		_, err = io.ReadFull(conn, greeting[:])
	}
	return err
}
