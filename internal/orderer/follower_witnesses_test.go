package orderer

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestFollowerRetainsNoFrameOfWitnessAnswer(t *testing.T) {
	log := startCluster(t).subject
	log.voter = nil
	require.NoError(t, log.followerRecovery.load())
	peer, frame := log.clusterPeers[0], make([]byte, 1<<20)
	firstByte := weak.Make(&frame[0])
	signature := &wire.Signature{Signer: uint32(peer), Signature: frame[:crypto.SignatureSize]}
	state := &wire.WitnessState{Incarnations: []*wire.Incarnation{{Number: 1, Signature: signature}}}
	require.NoError(t, log.followerRecovery.handleWitnessState(peer, state))
	if runtime.GC(); firstByte.Value() != nil {
		t.Error("the follower retains the frame of the answer")
	}
	if log.followerRecovery.witnesses[peer] == nil {
		t.Error("the follower did not record the answer")
	}
}

func TestFollowerLimitsWritesForIncarnationsOfOnePeer(t *testing.T) {
	c := startCluster(t)
	log, peer := c.subject, c.subject.clusterPeers[0]
	c.OnDeliver = func(_, to *simnet.Host, _ *wire.Message) bool { return to.GetID() != log.self }
	log.voter = nil
	recovery, config := log.followerRecovery, c.orderers[peer.Index()].findLog(privateName).buildConsensusConfig()
	require.NoError(t, recovery.load())
	first := consensus.IncarnationList{consensus.SignDeferredIncarnation(config, 1, 1)}
	second := consensus.IncarnationList{consensus.SignDeferredIncarnation(config, 1, 2)}
	for _, incarnation := range slices.Concat(first, second) {
		require.NoError(t, log.catchUp.handleRequest(peer, &wire.CatchUpRequest{Incarnation: incarnation}))
	}
	require.NoError(t, recovery.handleWitnessState(peer, &wire.WitnessState{Incarnations: second}))
	if first.IsBehind(recovery.record.Incarnations, peer) || len(recovery.witnesses) > 0 {
		t.Fatal("the follower wrote a second incarnation at once, or counted an answer without merging it")
	}
	c.RunFor(time.Second)
	require.NoError(t, recovery.handleWitnessState(peer, &wire.WitnessState{Incarnations: second}))
	if !first.IsBehind(recovery.record.Incarnations, peer) || len(recovery.witnesses) != 1 {
		t.Fatal("the follower ignored the repeated answer")
	}
}

func TestAnswerWithoutWitnessStateEndsNoRecovery(t *testing.T) {
	log := startCluster(t).subject
	log.voter = nil
	recovery := log.followerRecovery
	require.NoError(t, recovery.load())
	recovery.isNeeded, recovery.announced = true, consensus.SignDeferredIncarnation(log.buildConsensusConfig(), 1, 1)
	recovery.record.Incarnations = consensus.IncarnationList{recovery.announced}
	for _, peer := range log.clusterPeers {
		require.NoError(t, recovery.handleWitnessState(peer, nil))
	}
	if !recovery.isNeeded {
		t.Error("the recovery has ended, although no answer had its incarnation")
	}
}
