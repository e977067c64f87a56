package mempool_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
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

// newReconnectedVoter returns a voter with another member's leader, and a batch that a third member has offered by digest.
func newReconnectedVoter(t *testing.T, leaderIndex int) (*testVoter, *ledger.Batch) {
	v := newTestVoter("all")
	return v, v.receiveOfferAfterReconnection(t, leaderIndex)
}

func (v *testVoter) receiveOfferAfterReconnection(t *testing.T, leaderIndex int) *ledger.Batch {
	v.leader = v.Collection.Committee[2].Orderer(leaderIndex)
	offerers, batch := v.Directory.ListOrderers(v.Collection.Committee[1]), v.buildBatch(v.remote, 0)
	for _, peer := range offerers {
		v.HandleLinkUp(peer)
	}
	offer := &wire.Message_Batches{Batches: &wire.Batches{Digests: batch.Digest[:]}}
	require.NoError(t, v.HandleMessage(offerers[0], &wire.Message{Body: offer}))
	return batch
}

// Another member's leader proposes a body for which the cluster's fetcher has just asked a silent offerer.
func TestSilentOffererDelaysNoProposalAfterReconnection(t *testing.T) {
	for leaderIndex := range 4 {
		v, batch := newReconnectedVoter(t, leaderIndex)
		var holders []ledger.NodeID
		v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
			if slices.Equal(message.GetBatchFetch().GetOfferedDigests(), batch.Digest[:]) {
				holders = append(holders, to)
			}
		}
		remaining := slices.Concat(v.FetchProposedBatches(batch.Digest[:]), v.FetchProposedBatches(batch.Digest[:]))
		expected := []ledger.NodeID{v.leader}
		// Voter 0 is the fetcher under leader 3, and the fetcher's successor under leader 2.
		if leaderIndex < 2 {
			fetcher := v.Self.Cluster().Orderer(leaderIndex + 1)
			expected = []ledger.NodeID{fetcher, fetcher}
		}
		if !slices.Equal(holders, expected) || len(remaining) > 0 {
			t.Errorf("the voter asked %v, expected %v, and %d bytes of digests remain", holders, expected, len(remaining))
		}
	}
}

// Another member's leader proposes a body that this cluster lacks. The cluster's first fetcher is silent, and this voter is the next.
func TestSilentFetcherDelaysNoProposalAfterReconnection(t *testing.T) {
	v, batch := newReconnectedVoter(t, 2)
	isLeaderAsked, relayedCount := false, 0
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		isLeaderAsked = isLeaderAsked || to == v.leader && slices.Equal(message.GetBatchFetch().GetOfferedDigests(), batch.Digest[:])
		if to.Cluster() == v.Self.Cluster() {
			relayedCount += len(message.GetBatches().GetBatches())
		}
	}
	if v.FetchProposedBatches(batch.Digest[:]); !isLeaderAsked {
		t.Fatal("the voter waits for the fetcher, expected a request to the leader")
	}
	if v.receiveBatches(t, v.leader, wire.Fanout_FANOUT_UNSPECIFIED, batch); relayedCount != 3 {
		t.Errorf("the voter passed the body to %d peers, expected 3", relayedCount)
	}
}

// A faulty leader proposes a body and withholds it. The next leader proposes the same one.
func TestKnownBugSilentLeaderDelaysNextProposalAfterReconnection(t *testing.T) {
	v, batch := newReconnectedVoter(t, 3)
	var holders []ledger.NodeID
	v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if slices.Equal(message.GetBatchFetch().GetOfferedDigests(), batch.Digest[:]) {
			holders = append(holders, to)
		}
	}
	if v.FetchProposedBatches(batch.Digest[:]); !slices.Contains(holders, v.leader) {
		t.Fatal("the fetcher did not ask the first leader")
	}
	v.leader = v.Collection.Committee[3].Orderer(3)
	v.HandleNewLeader()
	var violation error
	if remaining := v.FetchProposedBatches(batch.Digest[:]); len(remaining) == 0 && !slices.Contains(holders, v.leader) {
		violation = fmt.Errorf("the fetcher asked %v, and not the next leader", holders)
	}
	require.ExpectFailure(t, violation, "and not the next leader")
}

// Voter 3 is silent. Each other voter first sees the digest under a leader that makes two of its peers ask for the body.
func TestKnownBugVotersThatDisagreeOnFetcherDelayProposalAfterReconnection(t *testing.T) {
	violation := errors.New("no honest voter asked the leader for the proposed body")
	for voterIndex, firstLeaderIndex := range []int{1, 1, 2} {
		v := newTestVoter("all")
		if voterIndex > 0 {
			v.Config = v.buildConfig(v.Self.Cluster().Orderer(voterIndex))
			var script simnet.Script
			v.network.AddHost(v.Self, script.Build)
			v.Mempool = mempool.New(script.Env, v.Config, v, mempool.Snapshot{})
			v.SetReplica(v)
		}
		batch := v.receiveOfferAfterReconnection(t, firstLeaderIndex)
		v.leader = v.Collection.Committee[2].Orderer(2)
		v.HandleNewLeader()
		v.network.OnSend = func(_ *simnet.Host, to ledger.NodeID, message *wire.Message) {
			if to == v.leader && slices.Equal(message.GetBatchFetch().GetOfferedDigests(), batch.Digest[:]) {
				violation = nil
			}
		}
		if remaining := v.FetchProposedBatches(batch.Digest[:]); len(remaining) > 0 {
			violation = nil
		}
	}
	require.ExpectFailure(t, violation, "no honest voter asked the leader for the proposed body")
}
