package transport_test

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func TestEachConnectionNegotiatesItsWireVersion(t *testing.T) {
	consortium, peer := transporttest.NewConsortium(t), supplier.Orderer(0)
	target := startNode(t, consortium, maker.Orderer(0))
	checkVersion := func(expected wire.ProtocolVersion) {
		t.Helper()
		versions := make(chan wire.ProtocolVersion)
		target.network.Post(func() { versions <- target.network.GetWireVersion(peer) })
		if actual := <-versions; actual != expected {
			t.Errorf("the wire version is %d, expected %d", actual, expected)
		}
	}
	checkVersion(wire.OldestVersion)
	identity := consortium.BuildNodeConfig(t, peer).Tls
	// Each later connection follows a rollback of the peer.
	for index, protocol := range []string{"cordon/5", "cordon/4"} {
		_, _, err := dialWithProtocol(t, consortium.GetAddress(0, target.id), identity, byte(index+1), protocol)
		requireNoError(t, err)
		target.expectEvent(linkUpEvent)
		checkVersion([]wire.ProtocolVersion{wire.Version5, wire.Version4}[index])
	}

	profile := consortium.BuildClientProfile(t, maker.Company)
	conn := require.Value(transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(target.id), target.id))
	defer conn.Close()
	if actual := conn.GetWireVersion(); actual != wire.CurrentVersion {
		t.Errorf("the client's wire version is %d, expected %d", actual, wire.CurrentVersion)
	}
}

func TestOwnNodeOfEarlierWireVersionIsRefusedOnceFormatIsApproved(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	address := consortium.GetAddress(0, startNode(t, consortium, maker.Orderer(0)).id)
	identity := consortium.BuildNodeConfig(t, maker.Orderer(1)).Tls
	for _, protocol := range []string{"cordon/4"} {
		if _, _, err := dialWithProtocol(t, address, identity, 1, protocol); err == nil {
			t.Errorf("the handshake of the company's own node with protocol %s succeeded", protocol)
		}
		_, _, err := dialWithProtocol(t, address, consortium.BuildClientProfile(t, maker.Company).Tls, 1, protocol)
		requireNoError(t, err)
	}
	_, _, err := dialWithProtocol(t, address, identity, 2, "cordon/5")
	requireNoError(t, err)
}
