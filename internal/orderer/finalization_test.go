package orderer

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/delivery"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestFinalizationDeliversWithoutAttestations(t *testing.T) {
	c := startCluster(t)
	c.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if message.GetAttestations() != nil {
			t.Errorf("%s sent an attestation", from.GetID())
		}
	}
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunFor(time.Second)
	c.checkPosition(1)
	_, err := c.VerifyBlockAttestations(ownCluster, c.subject.history.delivered, requireValue(c.subject.store.readAttestations(1)))
	checkError(t, err, "")
}

func TestOnlyFinalizationOfOrdinaryPrivateBlockProvesDelivery(t *testing.T) {
	c := startCluster(t)
	const finalize = wire.VoteKind_VOTE_KIND_FINALIZE
	private := c.buildBlock(privateName, nil, c.buildBatch(privateName, 1, nil))
	for name, test := range map[string]struct {
		block     *consensus.Block
		kind      wire.VoteKind
		voteCount int
	}{
		"valid":         {private, finalize, 3},
		"f+1 votes":     {private, finalize, 2},
		"notarization":  {private, wire.VoteKind_VOTE_KIND_NOTARIZE, 3},
		"closing block": {c.buildBlock(privateName, nil), finalize, 3},
		"one seat":      {c.buildBlock(sharedName, nil, c.buildBatch(sharedName, 1, nil)), finalize, 3},
	} {
		header := test.block.Header
		message := ledger.FrameVote(ledger.CollectionID(header.Collection), test.kind, header.Term, header.Height, header.Hash)
		var votes []*wire.Signature
		for _, o := range c.orderers[:test.voteCount] {
			votes = append(votes, &wire.Signature{Signer: uint32(o.self), Signature: o.signer.Sign(message)})
		}
		if _, err := c.VerifyBlockAttestations(ownCluster, header, votes); (err == nil) != (name == "valid") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

// commitFirstBlockThroughSecond makes the subject commit two blocks without the finalization of the first.
func (c *testCluster) commitFirstBlockThroughSecond(isDropped func(*wire.Message) bool) {
	c.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		isFirstFinalization := message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE && message.GetVotes().GetHeight() == 1
		return to.GetID() != c.subject.self || !isFirstFinalization && !isDropped(message)
	}
	for range 2 {
		c.checkAdmission(firstClient, nil, reasonNone)
		c.RunFor(delivery.AttestationTimeout / 4)
	}
}

func TestVoterWithoutFinalizationGetsAttestationsAtOnce(t *testing.T) {
	c := startCluster(t)
	c.commitFirstBlockThroughSecond(func(*wire.Message) bool { return false })
	c.checkPosition(2)
}

func TestDeliveredBlockCommitsAgainBeforeReadiness(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunUntil(time.Second, func() bool { return c.subject.history.delivered.Height == 1 })
	delivered := c.subject.history.delivered
	for index, o := range c.orderers {
		c.FindHost(o.self).CrashSilently()
		c.stores[index].Crash(0)
	}
	c.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.GetVotes().GetKind() != wire.VoteKind_VOTE_KIND_FINALIZE
	}
	for _, o := range c.orderers {
		c.FindHost(o.self).Restart()
	}
	c.RunFor(2 * time.Second)
	for _, o := range c.orderers {
		if log := o.findLog(privateName); log.history.committed.Height != 0 || log.describeRecoveryWait() == "" {
			t.Fatalf("%s has kept the commit, or is ready without it, at height %d", o.self, log.history.committed.Height)
		}
	}
	if !slices.ContainsFunc(c.orderers[:], func(o *Orderer) bool {
		return requireValue(ReadNotarization(o.records, c.Directory, c.subject.collection)).GetHeight() >= 1
	}) {
		t.Error("no store shows the undecided block to an audit")
	}
	c.OnDeliver = nil
	c.RunFor(10 * time.Second)
	for _, o := range c.orderers {
		if log := o.findLog(privateName); log.describeRecoveryWait() != "" || log.history.getHeader(1).Hash != delivered.Hash {
			t.Errorf("%s has not committed the delivered block, and waits for %q", o.self, log.describeRecoveryWait())
		}
	}
}
