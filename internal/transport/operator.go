package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ListenForOperators returns a TLS listener that accepts a connection only after a handshake with an operator
// certificate of this node's company. It refuses to face the next tier outward: in a physical
// network by its interface, and in a virtual one by the addresses of that tier's nodes.
func (n *Network) ListenForOperators(address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	var outerAddresses []netip.Addr
	for _, peer := range n.directory.ListOuterNeighbors(n.self) {
		if planned, isPlanned := n.routes.byPeer[peer]; isPlanned {
			outerAddresses = append(outerAddresses, planned.remote)
		}
	}
	isPhysical := len(n.routes.devices) > 0
	if isPhysical && (n.routes.devices[local.Addr()] == "" || len(outerAddresses) > 0 && local.Addr() == n.routes.clientAddress) {
		return nil, errors.New("the address is not on the planned interface that faces away from the outer tier")
	}
	listener, err := (&net.ListenConfig{Control: n.routes.bindListener}).Listen(n.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newAuthenticatedListener(&guardedListener{listener, outerAddresses}, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{n.authenticator.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection:       func(state tls.ConnectionState) error { return n.authenticator.checkOperator(state.PeerCertificates[0]) },
	}), nil
}

func (a *authenticator) checkOperator(certificate *x509.Certificate) error {
	if getCertificateIdentity(certificate) != operatorIdentity {
		return errors.New("certificate is not that of an operator")
	}
	company := a.directory.FindCompany(a.self.Cluster().Company)
	if getCertificateGeneration(certificate) < ledger.FindCertificateGeneration(company.CertificateGenerations, ledger.OperatorCertificateID) {
		return errors.New("certificate of an operator is revoked")
	}
	_, err := a.checkIssuer(certificate, company, "an operator")
	return err
}

// guardedListener closes the connections from some addresses before it reads or writes.
type guardedListener struct {
	net.Listener
	refusedAddresses []netip.Addr
}

// Accept implements net.Listener.
func (l *guardedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !slices.Contains(l.refusedAddresses, getIP(conn.RemoteAddr())) {
			return conn, err
		}
		_ = conn.Close()
	}
}

// NewOperatorConfig returns the TLS configuration with which an operator connects to node.
// It refuses a certificate that generations retire.
func NewOperatorConfig(identity tls.Certificate, authority *x509.CertPool, node ledger.NodeID, generations ...*wire.CertificateGeneration) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{identity},
		RootCAs:      authority,
		ServerName:   SharedServerName,
		VerifyConnection: func(state tls.ConnectionState) error {
			if id, err := parseCertificateID(state.PeerCertificates[0]); err != nil || id != node {
				return fmt.Errorf("the server's certificate is not that of %s", node)
			}
			if getCertificateGeneration(state.PeerCertificates[0]) < ledger.FindCertificateGeneration(generations, node) {
				return fmt.Errorf("certificate of %s is retired, because the node was replaced", node)
			}
			return nil
		},
	}
}

// GetCertificateExpiry returns the end of the validity of this node's certificate.
func (n *Network) GetCertificateExpiry() time.Time { return n.authenticator.certificate.Leaf.NotAfter }
