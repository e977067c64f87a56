package transport

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// identityScheme is the scheme of the URI, cordon:<decimal NodeID>, that a
	// certificate binds to its key. A client's ID has the numbers 0.
	identityScheme = "cordon"

	// operatorIdentity replaces the NodeID in an operator's certificate, which no link therefore accepts.
	operatorIdentity = "operator"
	// SharedServerName is a DNS name in every node's certificate, and the only one if v0.2.0 issued that.
	SharedServerName = "node.cordon.invalid"
	// listedGenerationFormat is that of an organizational unit with an orderer's ID and its certificate generation.
	listedGenerationFormat = "%d:%d"

	// DefaultCertificateLifetime is long because expiry, unlike replacement, stops a cluster.
	DefaultCertificateLifetime = 20 * 365 * 24 * time.Hour
	// certificateBackdating tolerates a verifier whose clock is behind the issuer's.
	certificateBackdating = 24 * time.Hour
)

// Authority is the CA that issues one company's TLS certificates.
type Authority struct {
	// Certificate is the DER certificate that goes into Company.tls_authority.
	Certificate []byte
	// Lifetime is the validity of the node and operator certificates that it issues. Zero means DefaultCertificateLifetime.
	Lifetime time.Duration
	// Revision orders the certificates that it issues to a node.
	Revision uint64
	// RevisionTag, unless empty, tells those from the certificates that another copy of the company directory issues in that revision.
	RevisionTag []byte
	// Suspension, unless nil, is the one from which the client certificates that it issues are exempt.
	Suspension *wire.ClientSuspension

	parsed *x509.Certificate
	key    ed25519.PrivateKey
}

// NewAuthority generates a self-signed CA.
func NewAuthority(random io.Reader, companyName string, now time.Time) (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: companyName + " TLS authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	identity, err := createIdentity(random, template, nil, now)
	if err != nil {
		return nil, fmt.Errorf("create TLS authority of %q: %w", companyName, err)
	}
	return ImportAuthority(identity)
}

// BuildTrustAnchor returns a certificate of the CA's key and name that never expires.
// It is for verifiers that check the validity of a root, such as Prometheus and crypto/x509.
func (a *Authority) BuildTrustAnchor(random io.Reader) ([]byte, error) {
	template := *a.parsed
	// RFC 5280 reserves this end for a certificate without one.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	return x509.CreateCertificate(random, &template, &template, a.key.Public(), a.key)
}

// Export returns the CA's certificate and private key, for ImportAuthority.
func (a *Authority) Export() (*wire.TlsIdentity, error) {
	privateKey, err := x509.MarshalPKCS8PrivateKey(a.key)
	if err != nil {
		return nil, fmt.Errorf("encode TLS authority key: %w", err)
	}
	return &wire.TlsIdentity{Certificate: a.Certificate, PrivateKey: privateKey}, nil
}

// ImportAuthority restores a CA from the result of Export.
func ImportAuthority(identity *wire.TlsIdentity) (*Authority, error) {
	certificate, key, err := parseIdentity(identity)
	if err != nil {
		return nil, err
	}
	if !certificate.IsCA {
		return nil, errors.New("TLS certificate is not that of an authority")
	}
	return &Authority{Certificate: certificate.Raw, parsed: certificate, key: key}, nil
}

// IssueNode generates the TLS identity of a node of the authority's company. generation increases when the node
// is replaced, and is the serial number of the certificate's subject. An orderer's certificate also lists the orderers'
// entries of companyGenerations, which partners learn from it.
func (a *Authority) IssueNode(
	random io.Reader, node ledger.NodeID, generation uint32, now time.Time, companyGenerations ...*wire.CertificateGeneration,
) (*wire.TlsIdentity, error) {
	template := newLeafTemplate(formatIdentity(node), node.String())
	setCertificateGeneration(template, generation)
	for _, entry := range companyGenerations {
		if node.Role() == ledger.RoleOrderer && ledger.NodeID(entry.Node).Role() == ledger.RoleOrderer {
			template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, fmt.Sprintf(listedGenerationFormat, entry.Node, entry.Generation))
		}
	}
	template.DNSNames, template.ExtKeyUsage = []string{SharedServerName, FormatServerName(node)}, append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	var err error
	if template.SerialNumber, err = a.generateSerialNumber(random, node); err != nil {
		return nil, err
	}
	return a.issueIdentity(random, template, now)
}

// IssueClient returns a TLS identity for the client with the public key signingKey. company must be the authority's.
func (a *Authority) IssueClient(
	random io.Reader, company ledger.CompanyID, name string, signingKey []byte, now time.Time, scope ClientScope,
) (*wire.TlsIdentity, error) {
	issuer := *a
	issuer.Lifetime = 0 // A client's credential has its own lifetime.
	template := newLeafTemplate(formatIdentity(ledger.NewClientID(company, 0)), name)
	template.Subject.OrganizationalUnit = scope.formatUnits()
	if a.Suspension != nil && !a.Suspension.IsLifted {
		template.Subject.SerialNumber = formatExemption(a.Suspension)
	}
	identity, err := certifyKey(random, template, a.deriveClientKey(signingKey), &issuer, now)
	if err != nil {
		return nil, fmt.Errorf("issue TLS certificate for %q: %w", name, err)
	}
	return identity, nil
}

// deriveClientKey returns the TLS key of the client with the public key signingKey. The authority can therefore
// revoke the certificate without a record of it, whereas an orderer cannot link the two keys.
func (a *Authority) deriveClientKey(signingKey []byte) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write(ledger.FrameMessage("client-tls-key", signingKey))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// ComputeClientFingerprint returns the fingerprint of every result of IssueClient for signingKey.
func (a *Authority) ComputeClientFingerprint(signingKey []byte) Fingerprint {
	encoded, _ := x509.MarshalPKIXPublicKey(a.deriveClientKey(signingKey).Public()) // It supports Ed25519.
	return ComputeKeyFingerprint(&x509.Certificate{RawSubjectPublicKeyInfo: encoded})
}

// VerifyIdentity returns the certificate of identity, if the authority has issued it for identity's private key.
func (a *Authority) VerifyIdentity(identity *wire.TlsIdentity) (*x509.Certificate, error) {
	certificate, _, err := parseIdentity(identity)
	if err != nil {
		return nil, err
	}
	return certificate, certificate.CheckSignatureFrom(a.parsed)
}

// IssueOperator generates a TLS identity that may read the status and metrics of the company's nodes.
// generation increases when the company revokes its operator certificates.
func (a *Authority) IssueOperator(random io.Reader, generation uint32, now time.Time) (*wire.TlsIdentity, error) {
	template := newLeafTemplate(operatorIdentity, operatorIdentity)
	setCertificateGeneration(template, generation)
	return a.issueIdentity(random, template, now)
}

func setCertificateGeneration(template *x509.Certificate, generation uint32) {
	if generation > 0 {
		template.Subject.SerialNumber = strconv.FormatUint(uint64(generation), 10)
	}
}

// FormatServerName returns the DNS name in the certificates of node alone, for an HTTPS client that cannot verify its URI.
func FormatServerName(node ledger.NodeID) string {
	return "n" + formatIdentity(node) + "." + SharedServerName
}

func formatIdentity(id ledger.NodeID) string { return strconv.FormatUint(uint64(id), 10) }

func newLeafTemplate(identity, name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		URIs:        []*url.URL{{Scheme: identityScheme, Opaque: identity}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

func (a *Authority) issueIdentity(random io.Reader, template *x509.Certificate, now time.Time) (*wire.TlsIdentity, error) {
	identity, err := createIdentity(random, template, a, now)
	if err != nil {
		return nil, fmt.Errorf("issue TLS certificate for %q: %w", template.Subject.CommonName, err)
	}
	return identity, nil
}

// createIdentity generates a key and its certificate, which is self-signed if issuer is nil.
func createIdentity(random io.Reader, template *x509.Certificate, issuer *Authority, now time.Time) (*wire.TlsIdentity, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, err
	}
	return certifyKey(random, template, ed25519.NewKeyFromSeed(seed), issuer, now)
}

func certifyKey(random io.Reader, template *x509.Certificate, key ed25519.PrivateKey, issuer *Authority, now time.Time) (*wire.TlsIdentity, error) {
	if issuer == nil {
		issuer = &Authority{parsed: template, key: key}
	}
	template.NotBefore, template.NotAfter = now.Add(-certificateBackdating), now.Add(cmp.Or(issuer.Lifetime, DefaultCertificateLifetime))
	certificate, err := x509.CreateCertificate(random, template, issuer.parsed, key.Public(), issuer.key)
	if err != nil {
		return nil, err
	}
	privateKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return &wire.TlsIdentity{Certificate: certificate, PrivateKey: privateKey}, nil
}

func parseIdentity(identity *wire.TlsIdentity) (*x509.Certificate, ed25519.PrivateKey, error) {
	certificate, err := x509.ParseCertificate(identity.GetCertificate())
	if err != nil {
		return nil, nil, fmt.Errorf("parse TLS certificate: %w", err)
	}
	parsedKey, err := x509.ParsePKCS8PrivateKey(identity.GetPrivateKey())
	key, isEd25519 := parsedKey.(ed25519.PrivateKey)
	if err != nil || !isEd25519 {
		return nil, nil, errors.New("TLS private key is not an Ed25519 key in PKCS #8 form")
	}
	if publicKey, _ := certificate.PublicKey.(ed25519.PublicKey); !publicKey.Equal(key.Public()) {
		return nil, nil, errors.New("TLS private key does not match its certificate")
	}
	return certificate, key, nil
}
