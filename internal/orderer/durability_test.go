package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/delivery"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

// openDurableStore returns what a power loss would leave of an orderer's private log.
func (c *testCluster) openDurableStore(id ledger.NodeID) *logStore {
	store := c.stores[id.Index()].Clone()
	store.Crash(0)
	o := &Orderer{env: c.FindHost(id).GetEnv(), directory: c.Directory, records: store}
	o.disk = requireValue(votelog.Open(o.env, store))
	return newLogStore(o, c.subject.collection)
}

func (c *testCluster) hasDurableBlock(id ledger.NodeID, height uint64, hash ledger.Hash) bool {
	header := &ledger.Header{Hash: hash}
	header.Height = height
	_, err := c.openDurableStore(id).readBlock(header, allSections)
	return err == nil
}

func TestVotesAndAttestationsFollowSync(t *testing.T) {
	c := startAttestingCluster(t)
	// The subject fetches the committed blocks, so no vote of its own syncs them.
	c.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		return to.GetID() != c.subject.self || message.GetProposal() == nil
	}
	var voteCount, attestationCount int
	c.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if votes := message.GetVotes(); votes.GetKind() == wire.VoteKind_VOTE_KIND_NOTARIZE {
			for _, signature := range votes.Signatures {
				signer, record := ledger.NodeID(signature.Signer), &wire.VotingRecord{}
				requireValue(c.openDurableStore(signer).readOptional(keyVotingRecord, record))
				if voteCount++; record.VotedHeight < votes.Height || !c.hasDurableBlock(signer, votes.Height, ledger.Hash(votes.BlockHash)) {
					t.Fatalf("%s voted for block %d before the sync", signer, votes.Height)
				}
			}
		}
		for offset := range message.GetAttestations().GetSignatures() {
			header := c.orderers[from.GetID().Index()].findLog(privateName).history.getHeader(message.GetAttestations().FirstHeight + uint64(offset))
			if attestationCount++; !c.hasDurableBlock(from.GetID(), header.Height, header.Hash) {
				t.Fatalf("%s attested block %d before the sync", from.GetID(), header.Height)
			}
		}
	}
	for range 3 {
		c.checkAdmission(firstClient, nil, reasonNone)
		c.RunFor(time.Second)
	}
	if position := c.subject.history.delivered.GetLastPosition(); position < 3 || voteCount == 0 || attestationCount == 0 {
		t.Errorf("position %d after %d votes and %d attestations", position, voteCount, attestationCount)
	}
}

func TestDeliveryNeedsValidAttestationOfPeer(t *testing.T) {
	c := startCluster(t)
	c.commitFirstBlockThroughSecond(func(message *wire.Message) bool { return message.GetAttestations() != nil })
	peer := c.subject.clusterPeers[0]
	forged := &wire.Attestations{FirstHeight: 1, Signatures: [][]byte{make([]byte, crypto.SignatureSize)}}
	c.subject.HandleMessage(peer, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: &wire.Message_Attestations{Attestations: forged}})
	if c.checkPosition(0); c.subject.history.committed.Height != 2 {
		t.Fatalf("committed height is %d, expected 2", c.subject.history.committed.Height)
	}
	c.requireMisbehavior(peer, "attestation of block 1")
	c.OnDeliver = nil
	c.RunFor(delivery.AttestationTimeout)
	c.checkPosition(2)
}

// Without its commit record, a block could commit again after a crash only with the partners' votes.
func TestAttestationFollowsSyncOfCommit(t *testing.T) {
	c := startAttestingCluster(t)
	attestationCount := 0
	c.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		for offset := range message.GetAttestations().GetSignatures() {
			attestationCount++
			height := message.GetAttestations().FirstHeight + uint64(offset)
			if requireValue(c.openDurableStore(from.GetID()).readLastHeight(keyCommit)) < height {
				t.Fatalf("%s attested block %d before it synced the commit", from.GetID(), height)
			}
		}
	}
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunFor(time.Second)
	if c.checkPosition(1); attestationCount == 0 {
		t.Error("no orderer sent an attestation")
	}
}

func TestIdleOrdererSyncsItsDelivery(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunFor(100 * time.Millisecond)
	for _, o := range c.orderers {
		if height := requireValue(c.openDurableStore(o.self).readLastHeight(keyAttestations)); height != 1 {
			t.Errorf("after a power loss %s has delivered %d blocks, expected 1", o.self, height)
		}
	}
}
