package mempool_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// checkHonestOffererIsAsked returns an error unless a follower requests a body from an honest offerer.
// All orderers of a partner offer its digest each second. The first one is faulty, and never sends the body.
func checkHonestOffererIsAsked(t *testing.T, hasReconnected bool) error {
	const durationSeconds = 80
	v := newTestVoter("all")
	v.leader = v.Self.Cluster().Orderer(v.Directory.OrdererCount() - 1)
	v.HandleNewLeader()
	offerers, batch := v.Directory.ListOrderers(v.Collection.Committee[1]), v.buildBatch(v.remote, 0)
	if hasReconnected {
		for _, peer := range offerers {
			v.HandleLinkUp(peer)
		}
	}
	faultyRequestCount, honestRequestCount := 0, 0
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, _ *wire.Message) {
		if to == offerers[0] {
			faultyRequestCount++
		} else if slices.Contains(offerers, to) {
			honestRequestCount++
		}
	}
	for range durationSeconds {
		for _, peer := range offerers {
			offer := &wire.Message_Batches{Batches: &wire.Batches{Digests: batch.Digest[:]}}
			require.NoError(t, v.HandleMessage(peer, &wire.Message{Body: offer}))
		}
		if honestRequestCount > 0 {
			return nil
		}
		v.network.RunFor(time.Second)
	}
	return fmt.Errorf("in %d s, the faulty offerer got %d requests and the honest ones none", durationSeconds, faultyRequestCount)
}

func TestHonestOffererIsAskedAfterSilentOne(t *testing.T) {
	require.NoError(t, checkHonestOffererIsAsked(t, false))
	require.NoError(t, checkHonestOffererIsAsked(t, true))
}

// Each request for a digest of another member also costs messages to this cluster.
func TestOffersOfUnavailableDigestsCauseFewRequests(t *testing.T) {
	v := newTestVoter("all")
	offerer := v.Collection.Committee[1].Orderer(0)
	var peers []*fetchtest.Node
	for _, id := range append([]ledger.NodeID{offerer}, v.Directory.ListOrderers(v.Self.Cluster())[1:]...) {
		peers = append(peers, fetchtest.AddNode(v.network, v.Directory.Parameters, id))
		peers[len(peers)-1].Response = &wire.Message{Body: &wire.Message_Batches{Batches: &wire.Batches{}}}
	}
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		offer := &wire.Batches{Digests: make([]byte, 64*len(ledger.Hash{}))}
		require.Value(random.Read(offer.Digests))
		require.NoError(t, v.HandleMessage(offerer, &wire.Message{Body: &wire.Message_Batches{Batches: offer}}))
		v.network.RunFor(9 * time.Millisecond)
	}
	if queryCount := len(peers[0].Queries); queryCount < 64 || queryCount > 256 {
		t.Errorf("6,400 digests caused %d requests within a second, expected 64 to 256", queryCount)
	}
}
