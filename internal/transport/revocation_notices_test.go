package transport_test

import (
	"crypto/x509"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func TestRevocationNoticeReachesEveryOrdererAndOutlastsRestart(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	profile, directory := consortium.BuildClientProfile(t, maker.Company), consortium.GetDirectory(maker.Orderer(0))
	dialOrderer := func(index int) *transport.ClientConn {
		conn := require.Value(transport.DialOrderer(t.Context(), profile, directory, maker.Orderer(index)))
		t.Cleanup(func() { require.NoError(t, conn.Close()) })
		return conn
	}
	sendNotice := func(signer ledger.CompanyID) error {
		fingerprint := transport.ComputeKeyFingerprint(require.Value(x509.ParseCertificate(profile.Tls.Certificate)))
		authority := require.Value(directory.Suite.NewSigner(consortium.GetMember(signer).AuthoritySeed))
		conn, notice := dialOrderer(0), transport.SignCertificateRevocation(authority, fingerprint[:])
		require.NoError(t, conn.Send(&wire.Message{Body: &wire.Message_CertificateRevocation{CertificateRevocation: notice}}))
		_, err := conn.Receive()
		return err
	}
	// A rejection of a submission without a collection shares its queue with the answer to the ping, and so precedes that.
	isRejected := func(conn *transport.ClientConn) bool {
		require.NoError(t, conn.Send(buildSubmission(0, []byte("content"))))
		require.NoError(t, conn.Send(&wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{}}}))
		defer func() { require.NoError(t, conn.Close()) }()
		return require.Value(conn.Receive()).GetRejection() != nil
	}
	config := consortium.BuildNodeConfig(t, maker.Orderer(0))
	config.DataDirectory = filepath.Join(t.TempDir(), "data")
	first := startConfiguredNode(t, config, directory)
	if err := sendNotice(supplier.Company); err == nil || isRejected(dialOrderer(0)) {
		t.Fatal("the orderer accepted another company's notice")
	}

	earlier := dialOrderer(0)
	if require.NoError(t, sendNotice(maker.Company)); !isRejected(earlier) {
		t.Error("a connection from before the notice can still submit")
	}
	first.stop()
	if first = startConfiguredNode(t, config, directory); !isRejected(dialOrderer(0)) {
		t.Error("the restarted orderer accepts the client")
	}
	secondConfig := consortium.BuildNodeConfig(t, maker.Orderer(1))
	secondConfig.DataDirectory = filepath.Join(t.TempDir(), "data")
	connectNodes(first, startConfiguredNode(t, secondConfig, directory), consortium.Private)
	transporttest.WaitUntil(t, "the orderer that was down rejects the client", func() bool { return isRejected(dialOrderer(1)) })
}
