package transport_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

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

// v0.1.0 gave a replacement the certificate generation 0, like its predecessor.
func TestKnownBugReplacedCertificateOfGeneration0IsAcceptedAfterRestart(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	config, replaced := consortium.BuildNodeConfig(t, maker.Orderer(0)), consortium.BuildNodeConfig(t, maker.Orderer(1)).Tls
	config.DataDirectory = filepath.Join(t.TempDir(), "data")
	authority := consortium.GetMember(maker.Company).TLSAuthority
	successor := require.Value(authority.IssueNode(rand.Reader, maker.Orderer(1), 0, time.Now().Add(time.Minute)))
	target := startConfiguredNode(t, config, consortium.GetDirectory(maker.Orderer(0)))
	connectRaw(consortium, target, successor)
	require.NoError(t, checkIdentityIsRefused(t, consortium, target.id, replaced))

	target.stop()
	startConfiguredNode(t, config, consortium.GetDirectory(target.id))
	require.ExpectFailure(t, checkIdentityIsRefused(t, consortium, target.id, replaced))
}

func TestKnownBugRetiredCertificateIsAcceptedWithOlderDirectory(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	peer, replaced, partner := maker.Orderer(0), maker.Orderer(1), supplier.Orderer(0)
	retiredConfig, profile := consortium.BuildNodeConfig(t, replaced), consortium.BuildClientProfile(t, maker.Company)
	updatedConfig := consortium.BuildNodeConfig(t, peer)
	updatedDirectory := require.Value(ledger.NewDirectory(updatedConfig.Directory, consortium.GetDirectory(peer).Suite))
	updatedDirectory.FindCompany(maker.Company).CertificateGenerations = []*wire.CertificateGeneration{{Node: uint32(replaced), Generation: 1}}
	updatedPeer := startConfiguredNode(t, updatedConfig, updatedDirectory)
	connectNodes(updatedPeer, startNode(t, consortium, partner), consortium.Shared)
	require.NoError(t, checkIdentityIsRefused(t, consortium, peer, retiredConfig.Tls))

	t.Run("partner", func(t *testing.T) {
		require.ExpectFailure(t, checkIdentityIsRefused(t, consortium, partner, retiredConfig.Tls))
	})
	t.Run("older profile", func(t *testing.T) {
		startConfiguredNode(t, retiredConfig, consortium.GetDirectory(replaced))
		var violation error
		if conn, err := transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(replaced), replaced); err == nil {
			violation = errors.New("the client accepted the certificate of a replaced orderer")
			require.NoError(t, conn.Close())
		}
		require.ExpectFailure(t, violation)
	})
}
