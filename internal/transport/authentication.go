package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// authenticator presents one identity and verifies those of peers. It is safe for concurrent use.
type authenticator struct {
	directory   *ledger.Directory
	self        ledger.NodeID
	certificate tls.Certificate
	// partners is clientGenerations in a client.
	partners *partnerGenerations
	// ignoresValidityPeriod is set only for a check that opens no connection.
	ignoresValidityPeriod bool
}

// newAuthenticator checks that identity is a valid certificate and key of self.
func newAuthenticator(directory *ledger.Directory, self ledger.NodeID, identity *wire.TlsIdentity) (*authenticator, error) {
	a := &authenticator{directory: directory, self: self}
	if err := a.setIdentity(identity); err != nil {
		return nil, err
	}
	return a, nil
}

func (a *authenticator) setIdentity(identity *wire.TlsIdentity) error {
	leaf, key, err := parseIdentity(identity)
	if err != nil {
		return err
	}
	a.certificate = tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
	id, err := a.verifyCertificate(leaf)
	if err != nil {
		return fmt.Errorf("own TLS identity: %w", err)
	}
	if id != a.self {
		return fmt.Errorf("own TLS certificate is that of %s, expected %s", a.directory.FormatNodeName(id), a.directory.FormatNodeName(a.self))
	}
	return nil
}

// buildTLSConfig returns a configuration for either side. The handshake fails
// unless the peer's certificate is valid and checkPeer accepts its ID.
func (a *authenticator) buildTLSConfig(checkPeer func(ledger.NodeID) error) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		NextProtos:   protocolNames,
		Certificates: []tls.Certificate{a.certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces the verification by host name and root pool.
		InsecureSkipVerify:          true, //nolint:gosec
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == "" {
				return fmt.Errorf("peer does not speak protocol %s or an earlier one", protocolNames[0])
			}
			if len(state.PeerCertificates) != 1 {
				return fmt.Errorf("peer sent %d certificates, expected 1", len(state.PeerCertificates))
			}
			peer, err := a.verifyCertificate(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			if err := checkPeer(peer); err != nil {
				return err
			}
			return a.checkWireVersion(peer, decodeWireVersion(state.NegotiatedProtocol))
		},
	}
}

// verifyCertificate returns the ID in certificate if the CA of that ID's company signed it and has not retired it.
func (a *authenticator) verifyCertificate(certificate *x509.Certificate) (ledger.NodeID, error) {
	id, err := parseCertificateID(certificate)
	if err != nil {
		return 0, err
	}
	company := a.directory.FindCompany(id.Cluster().Company)
	if company == nil {
		return 0, fmt.Errorf("certificate of %s names an unknown company", id)
	}
	issuer, err := a.checkIssuer(certificate, company, id.FormatName(company.Name))
	if err != nil {
		return 0, err
	}
	if a.isRetired(id, certificate) {
		return 0, fmt.Errorf("certificate of %s is retired, because the node was replaced", id.FormatName(company.Name))
	}
	for _, unit := range certificate.Subject.OrganizationalUnit {
		var node, generation uint32
		_, err := fmt.Sscanf(unit, listedGenerationFormat, &node, &generation)
		if listed := ledger.NodeID(node); err == nil && listed.Cluster().Company == company.ID && a.isPartnerOrderer(listed) {
			a.partners.observeGeneration(issuer, listed, generation)
		}
	}
	return id, nil
}

// isPartnerOrderer reports whether id can be replaced without an update of a.directory. For a client, that is any orderer.
func (a *authenticator) isPartnerOrderer(id ledger.NodeID) bool {
	getsNoUpdate := id.Cluster().Company != a.self.Cluster().Company || a.self.Role() == ledger.RoleClient
	return a.partners != nil && getsNoUpdate && a.directory.IsNode(id) && a.directory.IsPathAllowed(a.self, id)
}

// isRetired takes a certificate of id that has passed checkIssuer. It records the generation of a partner's orderer.
func (a *authenticator) isRetired(id ledger.NodeID, certificate *x509.Certificate) bool {
	company := a.directory.FindCompany(id.Cluster().Company)
	generation, minimum := getCertificateGeneration(certificate), ledger.FindCertificateGeneration(company.CertificateGenerations, id)
	if a.isPartnerOrderer(id) {
		// Each CA has its own generations, so that a stolen one cannot retire its successor's certificates.
		issuer := company.TLSAuthorities[0]
		if len(company.TLSAuthorities) > 1 {
			issuer, _ = FindIssuer(company, certificate)
		}
		minimum = max(minimum, a.partners.observeGeneration(issuer, id, generation))
	}
	if a.self.Role() == ledger.RoleClient && company.GetKeyGeneration(id) > 0 {
		minimum = max(minimum, 1) // A profile does not list generation 1.
	}
	return generation < minimum
}

// getCertificateGeneration returns the generation that IssueNode was given.
func getCertificateGeneration(certificate *x509.Certificate) uint32 {
	generation, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 32) // An absent number means 0.
	return uint32(generation)
}

// FindIssuer returns the DER certificate of the CA that has signed certificate, among those of company that are not retired.
func FindIssuer(company *ledger.Company, certificate *x509.Certificate) (issuer []byte, err error) {
	for _, issuer = range slices.Backward(company.TLSAuthorities) {
		var authority *x509.Certificate
		if authority, err = x509.ParseCertificate(issuer); err != nil {
			return nil, fmt.Errorf("parse TLS authority of %s: %w", company.Name, err)
		}
		if err = certificate.CheckSignatureFrom(authority); err == nil {
			return issuer, nil
		}
	}
	return nil, fmt.Errorf("%w of %s, or that is new or retired: %w", ErrForeignCertificate, company.Name, err)
}

// checkIssuer is FindIssuer for the certificate of holder, which must also be valid now.
func (a *authenticator) checkIssuer(certificate *x509.Certificate, company *ledger.Company, holder string) ([]byte, error) {
	issuer, err := FindIssuer(company, certificate)
	if err != nil {
		return nil, fmt.Errorf("certificate of %s %w", holder, err)
	}
	// Filters and executors have no route to a time source.
	hasClock := a.self.Role() == ledger.RoleClient || a.self.Role() == ledger.RoleOrderer
	if now := time.Now(); hasClock && !a.ignoresValidityPeriod && (now.Before(certificate.NotBefore) || now.After(certificate.NotAfter)) {
		return nil, fmt.Errorf("certificate of %s is valid only from %s to %s", holder,
			certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339))
	}
	return issuer, nil
}

// getCertificateIdentity returns the identity that a certificate names, or "" unless there is exactly one.
func getCertificateIdentity(certificate *x509.Certificate) string {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return ""
	}
	return certificate.URIs[0].Opaque
}

func parseCertificateID(certificate *x509.Certificate) (ledger.NodeID, error) {
	id, err := strconv.ParseUint(getCertificateIdentity(certificate), 10, 32)
	if err != nil {
		return 0, errors.New("certificate does not name exactly one node or client")
	}
	return ledger.NodeID(id), nil
}

// CheckIdentity returns an error unless node could start with identity.
func CheckIdentity(directory *ledger.Directory, node ledger.NodeID, identity *wire.TlsIdentity) error {
	_, err := newAuthenticator(directory, node, identity)
	return err
}

// CheckIdentityOrigin is CheckIdentity for a certificate that may have expired.
func CheckIdentityOrigin(directory *ledger.Directory, node ledger.NodeID, identity *wire.TlsIdentity) error {
	return (&authenticator{directory: directory, self: node, ignoresValidityPeriod: true}).setIdentity(identity)
}

// ErrForeignCertificate is wrapped by the error for a certificate that its company has not issued.
var ErrForeignCertificate = errors.New("is not issued by the TLS authority")
