package speed

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// Orderer 3 is not ready, and repeats an answer to the first ping every millisecond.
func TestPeerThatAnswersWithOldNonceIsSlow(t *testing.T) {
	parameters := ledger.Parameters{ShardCount: 1, OrdererFaults: 1}
	network, ids := simnet.New(1, parameters), parameters.ListOrderers(ledger.ClusterID{Company: 1})
	probers, notificationCount := make([]*Prober, len(ids)), 0
	for index, id := range ids {
		script := &simnet.Script{OnMessage: func(from ledger.NodeID, message *wire.Message) {
			require.NoError(t, probers[index].HandlePing(from, message))
		}}
		network.AddHost(id, script.Build)
		others := slices.Concat(ids[:index], ids[index+1:])
		probers[index] = NewProber(script.Env, Config{
			Peers: others, Table: peers.NewSpeedTable(others, 1),
			IsReady: func() bool { return index != 3 }, HandleSlowPeer: func() { notificationCount++ },
		})
	}
	subject := probers[0]
	subject.NoteCommit(1)
	stale := &wire.Ping{Nonce: subject.nonce, Answer: true}
	for range 1200 {
		probers[3].sendPing(1, stale, ids[0])
		network.RunFor(time.Millisecond)
	}
	if !subject.Table.IsSlow(ids[3]) || subject.Table.IsSlow(ids[1]) || notificationCount == 0 {
		t.Errorf("expected only orderer 3 to be slow; there were %d notifications", notificationCount)
	}
	if !network.RunUntilQuiescent(10 * time.Millisecond) {
		t.Error("the prober still runs without commits")
	}
}
