package transport

import (
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Fingerprint identifies a client's TLS certificate, either by its key or by its name and second of issue.
type Fingerprint [16]byte

func computeFingerprint(domain string, content []byte) Fingerprint {
	hash := ledger.ComputeHash(domain, content)
	return Fingerprint(hash[:])
}

// ComputeKeyFingerprint returns the fingerprint of certificate alone.
func ComputeKeyFingerprint(certificate *x509.Certificate) Fingerprint {
	return computeFingerprint("client-certificate-key", certificate.RawSubjectPublicKeyInfo)
}

// ComputeNameFingerprint returns the fingerprint of every result of IssueClient for name in the second of issuedAt.
func ComputeNameFingerprint(name string, issuedAt time.Time) Fingerprint {
	return computeFingerprint("client-certificate-name", binary.BigEndian.AppendUint64([]byte(name), uint64(issuedAt.Unix())))
}

// FingerprintSet is a parsed NodeConfig.revoked_certificates.
type FingerprintSet map[Fingerprint]bool

// ParseFingerprints decodes concatenated fingerprints.
func ParseFingerprints(encoded []byte) (FingerprintSet, error) {
	const size = len(Fingerprint{})
	if len(encoded)%size != 0 {
		return nil, fmt.Errorf("revoked_certificates has %d bytes, expected a multiple of %d", len(encoded), size)
	}
	set := FingerprintSet{}
	for fingerprint := range slices.Chunk(encoded, size) {
		set[Fingerprint(fingerprint)] = true
	}
	return set, nil
}

// Encode returns the fingerprints in ascending order, concatenated.
func (s FingerprintSet) Encode() []byte {
	var fingerprints [][]byte
	for fingerprint := range s {
		fingerprints = append(fingerprints, fingerprint[:])
	}
	slices.SortFunc(fingerprints, slices.Compare)
	return slices.Concat(fingerprints...)
}

func (s FingerprintSet) containsCertificate(certificate *x509.Certificate) bool {
	issuedAt := certificate.NotBefore.Add(certificateBackdating)
	return s[ComputeKeyFingerprint(certificate)] || s[ComputeNameFingerprint(certificate.Subject.CommonName, issuedAt)]
}

// isRejectedClient reports whether the holder of certificate is revoked or suspended.
func (n *Network) isRejectedClient(certificate *x509.Certificate) bool {
	return n.revokedClients.containsCertificate(certificate) || isSuspended(n.clientSuspension, certificate)
}

// formatExemption returns the subject's serial number in a certificate that is issued during suspension.
func formatExemption(suspension *wire.ClientSuspension) string {
	return strconv.FormatInt(suspension.LastIssueSeconds, 10)
}

// isSuspended compares no times, since the clock of a restore can be behind that of an earlier certificate.
func isSuspended(suspension *wire.ClientSuspension, certificate *x509.Certificate) bool {
	return suspension != nil && !suspension.IsLifted && certificate.Subject.SerialNumber != formatExemption(suspension)
}

// MergeSuspensions returns the suspension that is in force after update, or nil. An update without one lifts nothing,
// since it may come from an older copy of the company directory.
func MergeSuspensions(current, update *wire.ClientSuspension) *wire.ClientSuspension {
	if update != nil && update.LastIssueSeconds >= current.GetLastIssueSeconds() {
		current = update
	}
	if current.GetIsLifted() {
		return nil
	}
	return current
}

// rejectSubmission answers in place of the orderer. A refused connection would look like an outage to the client.
func (n *Network) rejectSubmission(client ledger.NodeID, message *wire.Message, reason wire.RejectionReason) {
	id := ledger.ComputeSubmissionID(message.GetSubmission())
	rejection := &wire.Rejection{SubmissionId: id[:], Reason: reason}
	// Send fails only for a large message or a forbidden collection, and this message has neither.
	_ = n.Send(&wire.Message{Collection: message.Collection, Body: &wire.Message_Rejection{Rejection: rejection}}, client)
}
