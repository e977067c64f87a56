package transport

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/big"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// The serial number of a node's certificate is revisionMarker, the company directory's revision in 8 bytes, and 6 random bytes.
// If the revision has a tag, the last 4 of those are a hash of it. The serial number of an earlier release is random.
const revisionMarker = "cordon"

const serialNumberBytes, tagHashBytes = len(revisionMarker) + 8 + 6, 4

func (a *Authority) generateSerialNumber(random io.Reader, node ledger.NodeID) (*big.Int, error) {
	suffix := make([]byte, 6)
	_, err := io.ReadFull(random, suffix)
	serial := slices.Concat(binary.BigEndian.AppendUint64([]byte(revisionMarker), a.Revision), suffix)
	if len(a.RevisionTag) > 0 {
		copy(serial[serialNumberBytes-tagHashBytes:], hashRevisionTag(serial, node, a.RevisionTag))
	}
	return new(big.Int).SetBytes(serial), err
}

// hashRevisionTag covers node and the random bytes of serial, so that serial numbers still differ.
func hashRevisionTag(serial []byte, node ledger.NodeID, tag []byte) []byte {
	hash := ledger.ComputeHash("revision tag", slices.Concat(serial[:serialNumberBytes-tagHashBytes], binary.BigEndian.AppendUint32(nil, uint32(node)), tag))
	return hash[:tagHashBytes]
}

// HasOtherRevisionTag reports whether tags has a tag for the revision of the DER certificate of node, and the certificate lacks it.
// certificateRevision applies if the certificate names no revision.
func HasOtherRevisionTag(encoded []byte, node ledger.NodeID, certificateRevision uint64, tags map[uint64][]byte) bool {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return false
	}
	revision, found := findCertificateRevision(certificate)
	if serial := certificate.SerialNumber.Bytes(); found && len(serial) == serialNumberBytes {
		return tags[revision] != nil && !bytes.HasSuffix(serial, hashRevisionTag(serial, node, tags[revision]))
	}
	return tags[certificateRevision] != nil
}

// HasSameIssuer reports whether two DER certificates are well-formed, and name the same CA.
func HasSameIssuer(first, second []byte) bool {
	a, firstErr := x509.ParseCertificate(first)
	b, secondErr := x509.ParseCertificate(second)
	return firstErr == nil && secondErr == nil && bytes.Equal(a.RawIssuer, b.RawIssuer)
}

// GetCertificateLifetime returns the Authority.Lifetime of a DER certificate, or zero if that is malformed.
func GetCertificateLifetime(encoded []byte) time.Duration {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return 0
	}
	return certificate.NotAfter.Sub(certificate.NotBefore) - certificateBackdating
}

// DescribeNodeCertificate returns the revision, which may be zero, and the lifetime of a DER certificate. isValid is false unless the authority has issued it to a node.
func (a *Authority) DescribeNodeCertificate(encoded []byte) (revision uint64, lifetime time.Duration, isValid bool) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil || certificate.CheckSignatureFrom(a.parsed) != nil || !slices.Contains(certificate.DNSNames, SharedServerName) {
		return 0, 0, false
	}
	revision, _ = findCertificateRevision(certificate)
	return revision, GetCertificateLifetime(encoded), true
}

// GetCertificateOrder returns the generation and the revision of a node's DER certificate. Each is zero if it has none.
func GetCertificateOrder(encoded []byte) (generation uint32, revision uint64) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return 0, 0
	}
	revision, _ = findCertificateRevision(certificate)
	return getCertificateGeneration(certificate), revision
}

func findCertificateRevision(certificate *x509.Certificate) (revision uint64, found bool) {
	if rest, isMarked := bytes.CutPrefix(certificate.SerialNumber.Bytes(), []byte(revisionMarker)); isMarked && len(rest) >= 8 {
		return binary.BigEndian.Uint64(rest), true
	}
	return 0, false
}

// IsEarlierCertificate orders two certificates of one node by generation, then by revision, since the directory's clock can
// step back, and otherwise by time. Once a node has connected with one, its earlier ones are refused, so that a replaced machine cannot
// displace its successor. other may be nil. Certificates of different CAs have no order, since the earlier CA's key may be stolen.
func IsEarlierCertificate(certificate, other *x509.Certificate) bool {
	if other == nil || !bytes.Equal(certificate.RawIssuer, other.RawIssuer) {
		return false
	}
	if generation, otherGeneration := getCertificateGeneration(certificate), getCertificateGeneration(other); generation != otherGeneration {
		return generation < otherGeneration
	}
	revision, hasRevision := findCertificateRevision(certificate)
	if otherRevision, found := findCertificateRevision(other); hasRevision && found && revision != otherRevision {
		return revision < otherRevision
	}
	return certificate.NotBefore.Before(other.NotBefore)
}
