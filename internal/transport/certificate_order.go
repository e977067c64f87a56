package transport

import (
	"bytes"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math/big"
	"slices"
)

// The serial number of a node's certificate is revisionMarker, the company directory's revision in 8 bytes, and 6 random bytes.
// That of an earlier release is random.
const revisionMarker = "cordon"

func generateSerialNumber(random io.Reader, revision uint64) (*big.Int, error) {
	suffix := make([]byte, 6)
	_, err := io.ReadFull(random, suffix)
	return new(big.Int).SetBytes(slices.Concat(binary.BigEndian.AppendUint64([]byte(revisionMarker), revision), suffix)), err
}

func findCertificateRevision(certificate *x509.Certificate) (revision uint64, found bool) {
	if rest, isMarked := bytes.CutPrefix(certificate.SerialNumber.Bytes(), []byte(revisionMarker)); isMarked && len(rest) >= 8 {
		return binary.BigEndian.Uint64(rest), true
	}
	return 0, false
}

// IsEarlierCertificate orders two certificates of one node by generation, then by revision, since the directory's clock can
// step back, and otherwise by time. Once a node has connected with one, its earlier ones are refused, so that a replaced machine cannot
// displace its successor. other may be nil.
func IsEarlierCertificate(certificate, other *x509.Certificate) bool {
	if other == nil {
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
