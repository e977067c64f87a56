package monitor

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

func TestOperatorCertificateIsReportedBeforeItExpires(t *testing.T) {
	authority := require.Value(transport.NewAuthority(rand.Reader, "a", time.Now()))
	authority.Lifetime = 30 * 24 * time.Hour
	directory, identity := filepath.Join(t.TempDir(), "operator"), require.Value(authority.IssueOperator(rand.Reader, 0, time.Now()))
	require.NoError(t, WriteProfile(directory, [][]byte{authority.Certificate}, identity, []Target{{Node: cluster.Orderer(0), Company: "a", Address: "127.0.0.1:0"}}))
	problems := Observe(t.Context(), require.Value(LoadProfile(directory)), 0).Problems
	if text := fmt.Sprint(problems); !strings.Contains(text, "expiring this operator host") {
		t.Errorf("the problems are %s", text)
	}
	expiry := require.Value(x509.ParseCertificate(identity.Certificate)).NotAfter.Unix()
	if rules := string(require.Value(os.ReadFile(filepath.Join(directory, "alerts.yml")))); !strings.Contains(rules, fmt.Sprintf("vector(%d)", expiry)) {
		t.Error("the alert rules lack the certificate's expiry")
	}
}

func TestPartnerCannotRetireCertificateOfAnotherCompanysNode(t *testing.T) {
	directory, own := t.TempDir(), &wire.CertificateGeneration{Node: uint32(cluster.Orderer(1)), Generation: 1}
	partner := &wire.Company{Id: uint32(cluster.Company) + 1, CertificateGenerations: []*wire.CertificateGeneration{{Node: uint32(cluster.Orderer(0)), Generation: 5}, {Node: own.Node}}}
	require.NoError(t, WriteDirectory(directory, &wire.Directory{Companies: []*wire.Company{
		partner, {Id: uint32(cluster.Company), CertificateGenerations: []*wire.CertificateGeneration{own}},
	}}))
	if entries := require.Value(loadCertificateGenerations(directory)); len(entries) != 1 || entries[0].Generation != 1 {
		t.Errorf("the generations are %v, expected only %v", entries, own)
	}
}
