package transport_test

import (
	"crypto/rand"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func TestAcceptorChecksIdentityAndPath(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	issueIdentity := func(issuer ledger.ClusterID, id ledger.NodeID, now time.Time) *wire.TlsIdentity {
		// The authority goes through its saved form.
		exported, err := consortium.GetMember(issuer.Company).TLSAuthority.Export()
		requireNoError(t, err)
		authority, err := transport.ImportAuthority(exported)
		requireNoError(t, err)
		identity, err := authority.IssueNode(rand.Reader, id, 0, now)
		requireNoError(t, err)
		return identity
	}
	now, longAgo := time.Now(), time.Now().AddDate(-30, 0, 0)
	unlisted := maker.Orderer(3)
	for _, test := range []struct {
		name       string
		target     ledger.NodeID
		identity   *wire.TlsIdentity
		isAccepted bool
	}{
		{"partner's orderer", maker.Orderer(0), issueIdentity(supplier, supplier.Orderer(0), now), true},
		{"issued by another company", maker.Orderer(0), issueIdentity(supplier, maker.Orderer(1), now), false},
		{"unknown company", maker.Orderer(0), issueIdentity(supplier, ledger.ClusterID{Company: 9}.Orderer(0), now), false},
		{"not among the peers", maker.Orderer(0), issueIdentity(maker, unlisted, now), false},
		{"itself", maker.Orderer(0), issueIdentity(maker, maker.Orderer(0), now), false},
		{"inner tier dials out", maker.Orderer(0), issueIdentity(maker, maker.Filter(0, 0), now), false},
		{"orderer skips the firewall", maker.Executor(0), issueIdentity(maker, maker.Orderer(0), now), false},
		{"partner's executor", maker.Executor(0), issueIdentity(supplier, supplier.Executor(0), now), false},
		{"own client", maker.Orderer(0), consortium.BuildClientProfile(t, maker.Company).Tls, true},
		{"partner's client", maker.Orderer(0), consortium.BuildClientProfile(t, supplier.Company).Tls, false},
		{"client at a filter", maker.Filter(0, 0), consortium.BuildClientProfile(t, maker.Company).Tls, false},
		{"expired at an orderer", maker.Orderer(0), issueIdentity(maker, maker.Orderer(1), longAgo), false},
		{"expired at an executor", maker.Executor(0), issueIdentity(maker, maker.Executor(1), longAgo), true},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := consortium.BuildNodeConfig(t, test.target)
			config.Peers = slices.DeleteFunc(config.Peers, func(peer *wire.Endpoint) bool { return ledger.NodeID(peer.Node) == unlisted })
			// Listing a peer does not permit a path that the topology lacks.
			config.Peers = append(config.Peers, &wire.Endpoint{Node: uint32(maker.Orderer(0))}, &wire.Endpoint{Node: uint32(supplier.Executor(0))})
			startConfiguredNode(t, config, consortium.GetDirectory(test.target))
			if _, _, err := dialRaw(t, config.ListenAddresses[0], test.identity, 1); (err == nil) != test.isAccepted {
				t.Fatalf("error = %v, expected acceptance = %t", err, test.isAccepted)
			}
		})
	}
}

func TestDialerChecksWhomItReached(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	impostor := startNode(t, consortium, supplier.Orderer(0))
	config := consortium.BuildNodeConfig(t, maker.Orderer(0))
	for _, peer := range config.Peers {
		peer.Address = consortium.GetAddress(0, impostor.id)
	}
	dialer := startConfiguredNode(t, config, consortium.GetDirectory(maker.Orderer(0)))
	dialer.sendMessages(maker.Orderer(1), buildAck(consortium.Private, 1))
	dialer.expectEvent(linkDownEvent)
	if statistics := impostor.getStatistics(); statistics.ConnectionCount != 0 || len(statistics.Traffic) != 0 {
		t.Fatalf("the other node has statistics %+v, expected none", statistics)
	}
}

func TestListenRefusesAnotherNodesIdentity(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	config := consortium.BuildNodeConfig(t, maker.Orderer(0))
	config.Tls = consortium.BuildNodeConfig(t, maker.Orderer(1)).Tls
	if _, err := transport.Listen(config, consortium.GetDirectory(maker.Orderer(0)), nil, nil); err == nil || !strings.Contains(err.Error(), "maker-s0-orderer1") {
		t.Fatalf("error = %v, expected one that names the certificate's node", err)
	}
}

func TestCollectionStaysAmongItsMembers(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	member := startNode(t, consortium, maker.Orderer(0))
	outsider := connectRaw(consortium, member, consortium.BuildNodeConfig(t, supplier.Orderer(0)).Tls)
	for _, collection := range []uint64{consortium.Private, 0, 12345} {
		member.runOnLoop(func() {
			if member.network.Send(buildAck(collection, 1), supplier.Orderer(0)) == nil {
				t.Errorf("Send accepted collection %x for a non-member", collection)
			}
		})
		writeBytes(t, outsider, buildFrame(buildAck(collection, 1)))
	}
	// An unknown collection may be a new one, so its messages are dropped without a report.
	member.expectEvent(misbehaviorEvent)
	writeBytes(t, outsider, buildFrame(buildAck(consortium.Shared, 2)))
	member.expectAck(2)
	if traffic := member.getStatistics().Traffic["ack"]; traffic.SentMessages != 0 || traffic.DroppedMessages != 2 {
		t.Fatalf("traffic = %+v, expected nothing sent and 2 messages dropped", traffic)
	}
}

func TestReplacedCertificateIsRefused(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	target, replaced := startNode(t, consortium, maker.Orderer(0)), consortium.BuildNodeConfig(t, maker.Orderer(1))
	successor, err := consortium.GetMember(maker.Company).TLSAuthority.IssueNode(rand.Reader, maker.Orderer(1), 0, time.Now().Add(time.Minute))
	requireNoError(t, err)
	requireNoError(t, connectRaw(consortium, target, successor).Close())
	// The successor's greeting had sequence 10, so only the certificate explains the refusal of 11.
	for _, sequence := range []byte{9, 11} {
		if _, verdict, err := dialRaw(t, consortium.GetAddress(0, target.id), replaced.Tls, sequence); err != nil || verdict == 0 {
			t.Fatalf("dial %d with the replaced certificate has verdict %d and error %v, expected a refusal", sequence, verdict, err)
		}
	}
	target.expectEvent(linkDownEvent)

	// The target redials, and reaches the replaced machine at the node's address.
	replacedNode := startConfiguredNode(t, replaced, consortium.GetDirectory(maker.Orderer(1)))
	replacedNode.expectEvent(linkUpEvent)
	replacedNode.expectEvent(linkDownEvent)
	transporttest.WaitUntil(t, "the target has closed its connection", func() bool { return target.getStatistics().ConnectionCount == 0 })
	for range len(target.events) {
		// The target also dials its filters, whose failures may be reported this late.
		if next := <-target.events; next.peer.Role() != ledger.RoleFilter {
			t.Errorf("the target reported %+v, expected its link to stay down", next)
		}
	}
}

func TestPartnerRefusesRetiredCertificateAfterRestart(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	replaced, partner := maker.Orderer(1), supplier.Orderer(0)
	successor, err := consortium.GetMember(maker.Company).TLSAuthority.IssueNode(rand.Reader, replaced, 1, time.Now())
	requireNoError(t, err)
	partnerConfig := consortium.BuildNodeConfig(t, partner)
	partnerConfig.DataDirectory = filepath.Join(t.TempDir(), "data")
	target := startConfiguredNode(t, partnerConfig, consortium.GetDirectory(partner))
	connectRaw(consortium, target, successor)
	target.stop()

	target = startConfiguredNode(t, partnerConfig, consortium.GetDirectory(partner))
	if _, _, err := dialRaw(t, consortium.GetAddress(0, partner), consortium.BuildNodeConfig(t, replaced).Tls, 9); err == nil {
		t.Fatal("the handshake with the retired certificate succeeded")
	}
	connectRaw(consortium, target, successor)
}

func TestPartnerIgnoresGenerationsOfEarlierConsortium(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), "data")
	peer, partner := maker.Orderer(1), supplier.Orderer(0)
	for _, generation := range []uint32{1, 0} {
		consortium := transporttest.NewConsortium(t)
		identity, err := consortium.GetMember(maker.Company).TLSAuthority.IssueNode(rand.Reader, peer, generation, time.Now())
		requireNoError(t, err)
		partnerConfig := consortium.BuildNodeConfig(t, partner)
		partnerConfig.DataDirectory = dataDirectory
		target := startConfiguredNode(t, partnerConfig, consortium.GetDirectory(partner))
		connectRaw(consortium, target, identity)
		target.stop()
	}
}

func TestReplacedAuthorityRetiresNoCertificateOfItsSuccessor(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	peer, partner := maker.Orderer(1), supplier.Orderer(0)
	stolen, successor := consortium.GetMember(maker.Company).TLSAuthority, require.Value(transport.NewAuthority(rand.Reader, "maker 1", time.Now()))
	partnerConfig := proto.CloneOf(consortium.BuildNodeConfig(t, partner))
	partnerConfig.DataDirectory = filepath.Join(t.TempDir(), "data")
	manifest := ledger.FindEncodedCompany(partnerConfig.Directory, maker.Company)
	manifest.LaterAuthorities = []*wire.Authority{{AuthorityKey: manifest.AuthorityKey, TlsAuthority: successor.Certificate}}
	target := startConfiguredNode(t, partnerConfig, require.Value(ledger.NewDirectory(partnerConfig.Directory, consortium.GetDirectory(partner).Suite)))
	connectRaw(consortium, target, require.Value(stolen.IssueNode(rand.Reader, peer, math.MaxUint32, time.Now())))
	if _, verdict, err := dialRaw(t, consortium.GetAddress(0, partner), require.Value(successor.IssueNode(rand.Reader, peer, 0, time.Now())), 11); err != nil || verdict != 0 {
		t.Errorf("the successor's certificate got the verdict %d and the error %v, expected a connection", verdict, err)
	}
}

func TestInvalidFrameEndsTheConnection(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	target, identity := startNode(t, consortium, maker.Orderer(0)), consortium.BuildClientProfile(t, maker.Company).Tls
	for _, input := range [][]byte{
		{0, 0, 0, 0},
		{0xff, 0xff, 0xff, 0xff},
		{0, 0x30, 0, 0}, // 3 MiB, which only a node may send.
		{0, 0, 0, 2, 0x12, 0x7f},
		buildFrame(&wire.Message{Collection: consortium.Shared}),
	} {
		writeBytes(t, connectRaw(consortium, target, identity), input)
		target.expectEvent(misbehaviorEvent)
		target.expectEvent(linkDownEvent)
	}
}

// Version 0.1.0 takes the messages of format 2 for misbehavior.
func TestPeerWithProtocolOfFormat1IsRefused(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	address := consortium.GetAddress(0, startNode(t, consortium, maker.Orderer(0)).id)
	partner := consortium.BuildNodeConfig(t, supplier.Orderer(0)).Tls
	if _, _, err := dialWithProtocol(t, address, partner, 1, "cordon/3"); err == nil {
		t.Error("the handshake of a node with protocol cordon/3 succeeded")
	}
	if _, _, err := dialWithProtocol(t, address, consortium.BuildClientProfile(t, maker.Company).Tls, 1, "cordon/3"); err == nil {
		t.Error("the handshake of a client with protocol cordon/3 succeeded")
	}
}
