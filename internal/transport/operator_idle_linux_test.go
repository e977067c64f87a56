package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// The host limits the connections that Accept returns, so an idle one must not be among them.
func TestOperatorListenerAcceptsNoIdleConnection(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	wiring := &wire.MachineWiring{IsVirtualNetwork: true, Interfaces: []*wire.PlannedInterface{{Address: outerAddress}}}
	listener := require.Value(startWiredExecutor(t, consortium, wiring).ListenForOperators(outerAddress + ":0"))
	defer listener.Close()
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(operatorHost)}}
	openConnection := func() net.Conn {
		conn := require.Value(dialer.DialContext(t.Context(), "tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	for range 1100 {
		openConnection()
	}
	pool, operator := x509.NewCertPool(), issueOperator(t, consortium, maker.Company)
	pool.AddCert(require.Value(x509.ParseCertificate(consortium.GetMember(maker.Company).TLSAuthority.Certificate)))
	key := require.Value(x509.ParsePKCS8PrivateKey(operator.PrivateKey))
	identity := tls.Certificate{Certificate: [][]byte{operator.Certificate}, PrivateKey: key}
	dialed := tls.Client(openConnection(), transport.NewOperatorConfig(identity, pool, maker.Executor(0)))
	go func() {
		if dialed.Handshake() != nil {
			_ = listener.Close()
		}
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	if accepted.RemoteAddr().String() != dialed.LocalAddr().String() {
		t.Errorf("accepted the idle connection from %s, expected the operator's", accepted.RemoteAddr())
	}
}
