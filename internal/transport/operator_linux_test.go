package transport_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

const outerAddress, innerAddress, filterAddress, operatorHost = "127.0.1.1", "127.0.2.1", "127.0.1.2", "127.0.2.2"

func startWiredExecutor(t *testing.T, consortium *transporttest.Consortium, wiring *wire.MachineWiring) *transport.Network {
	config := consortium.BuildNodeConfig(t, maker.Executor(0))
	config.Peers = []*wire.Endpoint{{Node: uint32(maker.Filter(1, 0)), Address: filterAddress + ":7400"}}
	config.Wiring, config.ListenAddresses, wiring.AllowedPeers = wiring, nil, config.Peers
	return startConfiguredNode(t, config, consortium.GetDirectory(maker.Executor(0))).network
}

func issueOperator(t *testing.T, consortium *transporttest.Consortium, company ledger.CompanyID) *wire.TlsIdentity {
	identity, err := consortium.GetMember(company).TLSAuthority.IssueOperator(rand.Reader, 0, time.Now())
	requireNoError(t, err)
	return identity
}

func TestOperatorListenerAdmitsOnlyOwnOperators(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	network := startWiredExecutor(t, consortium, &wire.MachineWiring{IsVirtualNetwork: true, Interfaces: []*wire.PlannedInterface{{Address: outerAddress}}})
	listener, err := network.ListenForOperators(outerAddress + ":0")
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte("status"))
			_ = conn.Close()
		}
	}()
	authority, err := x509.ParseCertificate(consortium.GetMember(maker.Company).TLSAuthority.Certificate)
	requireNoError(t, err)
	pool, operator := x509.NewCertPool(), issueOperator(t, consortium, maker.Company)
	pool.AddCert(authority)
	for _, test := range []struct {
		name, source string
		identity     *wire.TlsIdentity
		expectedNode ledger.NodeID
		isAnswered   bool
	}{
		{"operator", operatorHost, operator, maker.Executor(0), true},
		{"operator that expects another node", operatorHost, operator, maker.Executor(1), false},
		{"operator at an outer neighbor's address", filterAddress, operator, maker.Executor(0), false},
		{"partner's operator", operatorHost, issueOperator(t, consortium, transporttest.Supplier.Company), maker.Executor(0), false},
		{"client named operator", operatorHost, issueClientNamedOperator(t, consortium), maker.Executor(0), false},
		{"node", operatorHost, consortium.BuildNodeConfig(t, maker.Executor(1)).Tls, maker.Executor(0), false},
	} {
		key, err := x509.ParsePKCS8PrivateKey(test.identity.PrivateKey)
		requireNoError(t, err)
		dialer := tls.Dialer{
			NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(test.source)}},
			Config:    transport.NewOperatorConfig(tls.Certificate{Certificate: [][]byte{test.identity.Certificate}, PrivateKey: key}, pool, test.expectedNode),
		}
		var answer []byte
		conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
		if err == nil {
			answer, err = io.ReadAll(conn)
			_ = conn.Close()
		}
		if isAnswered := string(answer) == "status"; isAnswered != test.isAnswered {
			t.Errorf("%s: answer %q and error %v, expected an answer = %t", test.name, answer, err, test.isAnswered)
		}
	}
}

func TestOperatorListenerRefusesRevokedCertificate(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	member := consortium.GetMember(maker.Company)
	member.Directory.FindCompany(maker.Company).CertificateGenerations = []*wire.CertificateGeneration{
		{Node: uint32(ledger.OperatorCertificateID), Generation: 2},
	}
	network := startWiredExecutor(t, consortium, &wire.MachineWiring{IsVirtualNetwork: true, Interfaces: []*wire.PlannedInterface{{Address: outerAddress}}})
	listener := require.Value(network.ListenForOperators(outerAddress + ":0"))
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.NotFoundHandler()}
	defer func() { _ = server.Close() }()
	go func() { _ = server.Serve(listener) }()
	pool := x509.NewCertPool()
	pool.AddCert(require.Value(x509.ParseCertificate(member.TLSAuthority.Certificate)))
	for generation := range uint32(4) {
		identity := require.Value(member.TLSAuthority.IssueOperator(rand.Reader, generation, time.Now()))
		certificate := tls.Certificate{Certificate: [][]byte{identity.Certificate}, PrivateKey: require.Value(x509.ParsePKCS8PrivateKey(identity.PrivateKey))}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: transport.NewOperatorConfig(certificate, pool, maker.Executor(0))}}
		response, err := client.Do(require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+listener.Addr().String(), nil)))
		if err == nil {
			requireNoError(t, response.Body.Close())
		}
		if isValid := generation >= 2; (err == nil) != isValid {
			t.Errorf("generation %d: error %v, expected an answer = %t", generation, err, isValid)
		}
	}
}

func issueClientNamedOperator(t *testing.T, consortium *transporttest.Consortium) *wire.TlsIdentity {
	identity, err := consortium.GetMember(maker.Company).TLSAuthority.IssueClient(rand.Reader, maker.Company, "operator", nil, time.Now(), transport.ClientScope{})
	requireNoError(t, err)
	return identity
}

func TestOperatorListenerDoesNotFaceOutward(t *testing.T) {
	network := startWiredExecutor(t, transporttest.NewConsortium(t), &wire.MachineWiring{Interfaces: []*wire.PlannedInterface{
		{Name: "lo", Address: outerAddress, Subnet: "127.0.1.0/24"}, {Name: "lo", Address: innerAddress, Subnet: "127.0.2.0/24"},
	}})
	for host, isAllowed := range map[string]bool{innerAddress: true, outerAddress: false, "0.0.0.0": false} {
		listener, err := network.ListenForOperators(host + ":0")
		if (err == nil) != isAllowed {
			t.Errorf("listening on %s: error %v, expected success = %t", host, err, isAllowed)
		}
		if err == nil {
			requireNoError(t, listener.Close())
		}
	}
}

func TestOperatorCertificateOpensNoLink(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	orderer := startNode(t, consortium, maker.Orderer(0))
	if _, _, err := dialRaw(t, consortium.GetAddress(0, orderer.id), issueOperator(t, consortium, maker.Company), 1); err == nil {
		t.Error("an orderer greeted the holder of an operator certificate")
	}
}
