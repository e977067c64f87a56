package transport_test

import (
	"errors"
	"net"
	"slices"
	"sync"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func dialClient(consortium *transporttest.Consortium, orderer *testNode) (*transport.ClientConn, ledger.NodeID) {
	t := orderer.t
	t.Helper()
	client, err := transport.DialOrderer(t.Context(), consortium.BuildClientProfile(t, maker.Company), consortium.GetDirectory(orderer.id), orderer.id)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, client.Close()) })
	return client, orderer.expectEvent(linkUpEvent).peer
}

func TestClientExchangesMessages(t *testing.T) {
	const unknownCollection = 12345
	consortium := transporttest.NewConsortium(t)
	orderer := startNode(t, consortium, maker.Orderer(0))
	client, id := dialClient(consortium, orderer)
	if _, otherID := dialClient(consortium, orderer); id == otherID || id.Role() != ledger.RoleClient {
		t.Fatalf("client IDs are %s and %s", id, otherID)
	}
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for range 100 {
				if err := client.Send(buildAck(unknownCollection, 1)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
	for range 800 {
		orderer.expectAck(1)
	}
	requireNoError(t, client.Send(buildSubmission(consortium.Shared, make([]byte, ledger.MaxSubmissionBytes))))
	orderer.expectEvent(messageEvent)
	if client.Send(buildSubmission(consortium.Shared, make([]byte, transport.MaxClientMessageBytes))) == nil {
		t.Fatal("Send accepted an oversized message")
	}

	sizes := []int{1, 5 << 20, 2}
	for _, size := range sizes {
		orderer.sendMessages(id, buildSubmission(unknownCollection, make([]byte, size)))
	}
	for _, size := range sizes {
		if message, err := client.Receive(); err != nil || len(message.GetSubmission()) != size {
			t.Fatalf("Receive returned %d bytes and error %v, expected %d bytes", len(message.GetSubmission()), err, size)
		}
	}

	requireNoError(t, client.Close())
	if _, err := client.Receive(); !errors.Is(err, net.ErrClosed) || !errors.Is(client.Send(buildAck(1, 1)), net.ErrClosed) {
		t.Fatalf("Receive or Send after Close did not return net.ErrClosed: %v", err)
	}
	orderer.expectEvent(linkDownEvent)
	orderer.sendMessages(id, buildAck(consortium.Shared, 1))
}

func TestClientSeesStoppedOrderer(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	orderer := startNode(t, consortium, maker.Orderer(0))
	client, _ := dialClient(consortium, orderer)
	orderer.stop()
	if _, err := client.Receive(); err == nil || client.Send(buildAck(1, 1)) == nil {
		t.Fatalf("Receive or Send succeeded after the orderer stopped: %v", err)
	}
}

func TestClientsThatDoNotReadAreEvicted(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	orderer := startNode(t, consortium, maker.Orderer(0))
	reader, readerID := dialClient(consortium, orderer)
	var stalledIDs []ledger.NodeID
	for range 12 {
		_, id := dialClient(consortium, orderer)
		stalledIDs = append(stalledIDs, id)
	}
	orderer.runOnLoop(func() {
		if err := orderer.network.Send(buildSubmission(consortium.Shared, make([]byte, 30<<20)), stalledIDs...); err != nil {
			t.Error(err)
		}
	})
	if evicted := orderer.expectEvent(linkDownEvent).peer; !slices.Contains(stalledIDs, evicted) {
		t.Fatalf("%s was evicted, expected one of %v", evicted, stalledIDs)
	}
	// Those that fit the limit remain, which a timeout would not explain.
	if count := orderer.getStatistics().ConnectionCount; count < 9 || count > 11 {
		t.Fatalf("%d connections remain, expected 9 to 11", count)
	}
	orderer.sendMessages(readerID, &wire.Message{Body: &wire.Message_Rejection{Rejection: &wire.Rejection{}}})
	_, err := reader.Receive()
	requireNoError(t, err)
}

func TestClientCountIsLimited(t *testing.T) {
	require.SkipIfShort(t)
	consortium := transporttest.NewConsortium(t)
	orderer, profile := startNode(t, consortium, maker.Orderer(0)), consortium.BuildClientProfile(t, maker.Company)
	first, _ := dialClient(consortium, orderer)
	for range transport.MaxClientCount - 1 {
		connectRaw(consortium, orderer, profile.Tls)
	}
	if _, err := transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(orderer.id), orderer.id); err == nil {
		t.Fatalf("the orderer accepted more than %d clients", transport.MaxClientCount)
	}
	connectRaw(consortium, orderer, consortium.BuildNodeConfig(t, maker.Orderer(1)).Tls)
	requireNoError(t, first.Close())
	orderer.expectEvent(linkDownEvent)
	dialClient(consortium, orderer)
}

func TestClientIsIdentifiedByItsCertificate(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	orderer, profile := startNode(t, consortium, maker.Orderer(0)), consortium.BuildClientProfile(t, maker.Company)
	var ids [2]ledger.NodeID
	for index := range ids {
		client, err := transport.DialOrderer(t.Context(), profile, consortium.GetDirectory(orderer.id), orderer.id)
		requireNoError(t, err)
		ids[index] = orderer.expectEvent(linkUpEvent).peer
		requireNoError(t, client.Close())
		orderer.expectEvent(linkDownEvent)
	}
	if _, other := dialClient(consortium, orderer); ids[0] == ids[1] || ids[0].GetClient() != ids[1].GetClient() || other.GetClient() == ids[0].GetClient() {
		t.Fatalf("one certificate has the IDs %x, and another %x", ids, uint64(other))
	}
}

func TestClientWithEveryConnectionYieldsOneToAnother(t *testing.T) {
	require.SkipIfShort(t)
	consortium := transporttest.NewConsortium(t)
	orderer, profile := startNode(t, consortium, maker.Orderer(0)), consortium.BuildClientProfile(t, maker.Company)
	for range transport.MaxClientCount {
		connectRaw(consortium, orderer, profile.Tls)
	}
	client, err := transport.DialOrderer(t.Context(), consortium.BuildClientProfile(t, maker.Company), consortium.GetDirectory(orderer.id), orderer.id)
	requireNoError(t, err)
	orderer.expectEvent(linkDownEvent)
	orderer.expectEvent(linkUpEvent)
	requireNoError(t, client.Close())
}
