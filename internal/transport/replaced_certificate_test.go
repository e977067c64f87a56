package transport_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// checkIdentityIsRefused returns an error if target accepts a link from the holder of identity.
func checkIdentityIsRefused(t *testing.T, consortium *transporttest.Consortium, target ledger.NodeID, identity *wire.TlsIdentity) error {
	if _, verdict, err := dialRaw(t, consortium.GetAddress(0, target), identity, 9); err == nil && verdict == 0 {
		return fmt.Errorf("%s accepted the certificate of a replaced orderer", target)
	}
	return nil
}

// replaceOrderer gives the maker's later configurations and profiles the first replacement of orderer.
func replaceOrderer(consortium *transporttest.Consortium, orderer ledger.NodeID) {
	member := consortium.GetMember(maker.Company)
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
	member.Manifest = proto.CloneOf(member.Manifest)
	member.Manifest.CertificateGenerations = []*wire.CertificateGeneration{{Node: uint32(orderer), Generation: 1}}
	consortium.Members[maker.Company-1] = require.Value(member.ReplaceOrdererKey(env, orderer))
}

// The partner has no update, gets no message, and never sees the replacement itself.
func TestPartnerLearnsOfRetiredCertificateFromAnotherOrderer(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	replaced := maker.Orderer(1)
	retired, config := consortium.BuildNodeConfig(t, replaced).Tls, consortium.BuildNodeConfig(t, supplier.Orderer(0))
	config.DataDirectory = filepath.Join(t.TempDir(), "data")
	partner := startConfiguredNode(t, config, consortium.GetDirectory(supplier.Orderer(0)))
	connectRaw(consortium, partner, retired)

	replaceOrderer(consortium, replaced)
	peer := startNode(t, consortium, maker.Orderer(0))
	partner.awaitEvent(replaced, linkDownEvent)
	require.NoError(t, checkIdentityIsRefused(t, consortium, partner.id, retired))

	peer.stop()
	partner.stop()
	startConfiguredNode(t, config, consortium.GetDirectory(partner.id))
	require.NoError(t, checkIdentityIsRefused(t, consortium, partner.id, retired))
}

func checkClientRefusesRetiredOrderer(t *testing.T, isProfileOlder bool) error {
	consortium := transporttest.NewConsortium(t)
	replaced := maker.Orderer(1)
	profile := consortium.BuildClientProfile(t, maker.Company)
	startNode(t, consortium, replaced)
	if replaceOrderer(consortium, replaced); !isProfileOlder {
		profile = consortium.BuildClientProfile(t, maker.Company)
	}
	directory := require.Value(ledger.NewDirectory(profile.Directory, consortium.GetDirectory(replaced).Suite))
	conn, err := transport.DialOrderer(t.Context(), profile, directory, replaced)
	if err == nil {
		return errors.Join(errors.New("the client accepted the certificate of a replaced orderer"), conn.Close())
	}
	if !strings.Contains(err.Error(), "is retired") {
		t.Fatal(err)
	}
	return nil
}

func TestClientRefusesRetiredCertificate(t *testing.T) {
	require.NoError(t, checkClientRefusesRetiredOrderer(t, false))
}

func TestClientLearnsOfRetiredCertificateFromAnotherOrderer(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	replaced, profile := maker.Orderer(1), consortium.BuildClientProfile(t, maker.Company)
	directory := consortium.GetDirectory(replaced)
	startNode(t, consortium, replaced)
	conn := require.Value(transport.DialOrderer(t.Context(), profile, directory, replaced))
	defer func() { require.NoError(t, conn.Close()) }()

	ping := &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}
	require.NoError(t, conn.Send(ping))

	replaceOrderer(consortium, replaced)
	startNode(t, consortium, maker.Orderer(0))
	require.NoError(t, require.Value(transport.DialOrderer(t.Context(), profile, directory, maker.Orderer(0))).Close())
	if _, err := conn.Receive(); err == nil {
		t.Error("the connection with the retired certificate still delivers messages")
	}
	if conn.Send(ping) == nil {
		t.Error("the connection with the retired certificate still takes messages")
	}
	if _, err := transport.DialOrderer(t.Context(), profile, directory, replaced); err == nil || !strings.Contains(err.Error(), "is retired") {
		t.Errorf("a new connection has the error %v, expected a retired certificate", err)
	}
}

// Until a client has reached an updated orderer, its handshake is the same as before the replacement. The SDK therefore waits for f+1.
func TestOneHandshakeRevealsNoRetirement(t *testing.T) {
	if checkClientRefusesRetiredOrderer(t, true) == nil {
		t.Error("a client without any evidence of the replacement refuses the orderer")
	}
}

func TestOperatorRefusesRetiredCertificate(t *testing.T) {
	replaced := maker.Orderer(1)
	retired := require.Value(x509.ParseCertificate(transporttest.NewConsortium(t).BuildNodeConfig(t, replaced).Tls.Certificate))
	for generation := range uint32(2) {
		config := transport.NewOperatorConfig(tls.Certificate{}, nil, replaced, &wire.CertificateGeneration{Node: uint32(replaced), Generation: generation})
		if err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{retired}}); (err != nil) != (generation > 0) {
			t.Errorf("with generation %d listed, a certificate of generation 0 has the error %v", generation, err)
		}
	}
}
