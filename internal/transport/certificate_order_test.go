package transport_test

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
)

// A restore from an old copy of the company directory raises the generations, and repeats revisions.
func TestLaterGenerationOutranksLaterRevision(t *testing.T) {
	authority := require.Value(transport.NewAuthority(rand.Reader, "maker", time.Now()))
	issueCertificate := func(generation uint32, revision uint64) *x509.Certificate {
		authority.Revision = revision
		return require.Value(x509.ParseCertificate(require.Value(authority.IssueNode(rand.Reader, maker.Orderer(0), generation, time.Now())).Certificate))
	}
	if lost, restored := issueCertificate(0, 5), issueCertificate(7, 1); transport.IsEarlierCertificate(restored, lost) || !transport.IsEarlierCertificate(lost, restored) {
		t.Error("the restored node's certificate is not the later one")
	}
}
