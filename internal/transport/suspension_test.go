package transport

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestSuspensionRejectsEarlierCertificatesUntilItIsLifted(t *testing.T) {
	restoredAt := time.Unix(1_800_000_000, 0)
	authority := require.Value(NewAuthority(rand.Reader, "a", restoredAt.Add(-time.Hour)))
	issueCertificate := func(issuedAt time.Time) *x509.Certificate {
		return require.Value(x509.ParseCertificate(require.Value(authority.IssueClient(rand.Reader, 1, "client", make([]byte, 32), issuedAt, ClientScope{})).Certificate))
	}
	// The clock of the restore is an hour behind.
	earlier := issueCertificate(restoredAt.Add(time.Hour))
	authority.Suspension = &wire.ClientSuspension{LastIssueSeconds: restoredAt.Unix()}
	later, n := issueCertificate(restoredAt), &Network{}
	for index, step := range []struct {
		update     *wire.ClientSuspension
		isRejected bool
	}{
		{nil, false},
		{&wire.ClientSuspension{LastIssueSeconds: restoredAt.Unix()}, true},
		// The next two come from older copies of the company directory.
		{nil, true},
		{&wire.ClientSuspension{LastIssueSeconds: restoredAt.Unix() - 1, IsLifted: true}, true},
		{&wire.ClientSuspension{LastIssueSeconds: restoredAt.Unix(), IsLifted: true}, false},
	} {
		n.clientSuspension = MergeSuspensions(n.clientSuspension, step.update)
		if n.isRejectedClient(earlier) != step.isRejected || n.isRejectedClient(later) {
			t.Errorf("after update %d, the earlier certificate is rejected: %t, and the later one: %t", index, n.isRejectedClient(earlier), n.isRejectedClient(later))
		}
	}
}
