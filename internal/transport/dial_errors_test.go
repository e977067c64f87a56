package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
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

func TestClientNamesOrdererWithProtocolOfFormat1(t *testing.T) {
	consortium, orderer := transporttest.NewConsortium(t), maker.Orderer(0)
	identity := consortium.BuildNodeConfig(t, orderer).Tls
	key := require.Value(x509.ParsePKCS8PrivateKey(identity.PrivateKey))
	listener := require.Value(tls.Listen("tcp", consortium.GetAddress(0, orderer), &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{identity.Certificate}, PrivateKey: key}},
		NextProtos:   []string{"cordon/1"}, MinVersion: tls.VersionTLS13,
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
	if err == nil || !strings.Contains(err.Error(), "still runs v0.1.0") {
		t.Errorf("the error is %v, expected one that names the orderer's version", err)
	}
}
