package orderer

import (
	"runtime"
	"testing"
	"weak"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/require"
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
