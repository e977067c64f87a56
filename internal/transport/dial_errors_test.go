package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
)

func TestPeerThatRefusesConnectionsIsUnresponsive(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	orderer, stopped := startNode(t, consortium, maker.Orderer(0)), supplier.Orderer(0)
	orderer.sendMessages(stopped, buildAck(consortium.Shared, 1))
	orderer.expectEvent(linkDownEvent)
	expected := consortium.GetDirectory(orderer.id).FormatNodeName(stopped)
	if peers := orderer.getStatistics().UnresponsivePeers; !slices.Contains(peers, expected) {
		t.Errorf("the unresponsive peers are %q, expected %s among them", peers, expected)
	}
}

func TestOnlyResetBeforeCertificateMakesPeerUnresponsive(t *testing.T) {
	resetConnection := func(conn net.Conn) error { return errors.Join(conn.(*net.TCPConn).SetLinger(0), conn.Close()) }
	for name, test := range map[string]struct {
		serveConnection func(net.Conn, tls.Certificate)
		isUnresponsive  bool
	}{
		"immediate reset": {func(conn net.Conn, _ tls.Certificate) { _ = resetConnection(conn) }, true},
		"reset after the ClientHello": {func(conn net.Conn, _ tls.Certificate) {
			_, _ = conn.Read(make([]byte, 1))
			_ = resetConnection(conn)
		}, true},
		"end of stream": {func(conn net.Conn, _ tls.Certificate) {
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
		}, true},
		"reset after the certificates": {func(conn net.Conn, certificate tls.Certificate) {
			_ = tls.Server(conn, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				return &tls.Config{
					Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert,
					NextProtos: hello.SupportedProtos, MinVersion: tls.VersionTLS13,
				}, nil
			}}).Handshake()
			_ = resetConnection(conn)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			consortium, peer := transporttest.NewConsortium(t), supplier.Orderer(0)
			identity := consortium.BuildNodeConfig(t, peer).Tls
			key := require.Value(x509.ParsePKCS8PrivateKey(identity.PrivateKey))
			listener := require.Value(net.Listen("tcp", consortium.GetAddress(0, peer)))
			defer listener.Close()
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					test.serveConnection(conn, tls.Certificate{Certificate: [][]byte{identity.Certificate}, PrivateKey: key})
					_ = conn.Close()
				}
			}()
			orderer := startNode(t, consortium, maker.Orderer(0))
			orderer.sendMessages(peer, buildAck(consortium.Shared, 1))
			orderer.expectEvent(linkDownEvent)
			peers, peerName := orderer.getStatistics().UnresponsivePeers, consortium.GetDirectory(orderer.id).FormatNodeName(peer)
			if slices.Contains(peers, peerName) != test.isUnresponsive {
				t.Errorf("the unresponsive peers are %q; %s is expected among them: %t", peers, peerName, test.isUnresponsive)
			}
		})
	}
}

func TestClientNamesOrdererWithProtocolOfFormat1(t *testing.T) {
	consortium, orderer := transporttest.NewConsortium(t), maker.Orderer(0)
	identity := consortium.BuildNodeConfig(t, orderer).Tls
	key := require.Value(x509.ParsePKCS8PrivateKey(identity.PrivateKey))
	listener := require.Value(tls.Listen("tcp", consortium.GetAddress(0, orderer), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{identity.Certificate}, PrivateKey: key}},
		NextProtos:   []string{"cordon/3"}, MinVersion: tls.VersionTLS13,
	}))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(conn, conn) // The client's greeting is also a valid answer.
			_ = conn.Close()
		}
	}()
	conn, err := transport.DialOrderer(t.Context(), consortium.BuildClientProfile(t, maker.Company), consortium.GetDirectory(orderer), orderer)
	if err == nil {
		require.NoError(t, conn.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "a release before v0.4.0") {
		t.Errorf("the error is %v, expected one that names the orderer's version", err)
	}
}
