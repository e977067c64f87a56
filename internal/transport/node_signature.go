package transport

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrLaterGeneration means that a signature is valid, but that the directory does not know its certificate yet.
var ErrLaterGeneration = errors.New("is of an unfinished replacement, or later than this directory")

// SignAsNode signs a file's content with the TLS key of identity. message must be a result of ledger.FrameMessage,
// which differs in its first byte from everything that a TLS 1.3 handshake signs.
func SignAsNode(identity *wire.TlsIdentity, message []byte) ([]byte, error) {
	_, key, err := parseIdentity(identity)
	if err != nil {
		return nil, err
	}
	return ed25519.Sign(key, message), nil
}

// VerifyNodeSignature checks a result of SignAsNode. encodedCertificate must be of node, and of its certificate generation
// in directory. It may have expired, since a node with such a certificate still takes updates.
func VerifyNodeSignature(directory *ledger.Directory, node ledger.NodeID, encodedCertificate, message, signature []byte) error {
	company := directory.FindCompany(node.Cluster().Company)
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil || company == nil || !directory.IsNode(node) {
		return errors.New("its certificate is malformed, or its node is unknown")
	}
	name := node.FormatName(company.Name)
	if _, err := FindIssuer(company, certificate); err != nil {
		return fmt.Errorf("its certificate %w", err)
	}
	switch generation := ledger.FindCertificateGeneration(company.CertificateGenerations, node); {
	case getCertificateIdentity(certificate) != formatIdentity(node):
		return fmt.Errorf("its certificate is not that of %s", name)
	case getCertificateGeneration(certificate) < generation:
		return fmt.Errorf("its certificate of %s is retired", name)
	case certificate.CheckSignature(x509.PureEd25519, message, signature) != nil:
		return fmt.Errorf("it was altered after %s signed it", name)
	case getCertificateGeneration(certificate) > generation:
		return fmt.Errorf("its certificate of %s %w", name, ErrLaterGeneration)
	}
	return nil
}
