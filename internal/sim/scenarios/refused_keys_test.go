package scenarios

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// replaceFirstOrderers replaces count orderers of cluster in turn.
func (s *scenario) replaceFirstOrderers(collection *ledger.Collection, cluster ledger.ClusterID, count int) {
	s.t.Helper()
	for index := range count {
		epoch := s.GetCommittee(collection).Epoch
		s.requireTrue(s.GetOperator(1).ReplaceOrderer(s.GetNode(cluster.Orderer(index))), "the fault bound is reached")
		s.awaitEpoch(collection, epoch+1)
	}
}

func (s *scenario) refuseRetiredKeys() {
	s.t.Helper()
	s.GetOperator(1).RefuseRetiredKeys()
	s.runUntil("the updates", s.GetOperator(1).IsIdle)
}

// The victims are empty and hear only the faulty nodes, so nothing tells them of a later generation but their configuration.
func TestRefusedKeysForgeNothingForEmptyNodes(t *testing.T) {
	for _, role := range []string{"follower", "filter", "executor"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, newTopology(2, "a"), func(s *scenario) {
				collection := s.FindCollection("a")
				seat := collection.Committee[0]
				forged := keyThief{s, collection, seat}.forgeMessages(0)
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
				s.replaceFirstOrderers(collection, seat, 2)
				s.refuseRetiredKeys()
				s.awaitEpoch(collection, 2)
				nodes := map[string][2]ledger.NodeID{
					"follower": {seat.Orderer(2), getFollowingCluster(collection).Orderer(2)},
					"filter":   {seat.Orderer(2), seat.Filter(0, 0)},
					"executor": {seat.Filter(1, 0), seat.Executor(0)},
				}[role]
				s.GetNode(nodes[0]).Crash(sim.KillProcess)
				sender, victim := s.makeFaulty(nodes[0]), s.GetNode(nodes[1])
				s.restartNodes()
				s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
					return to == victim.ID && message.GetAnchor() == nil &&
						!slices.ContainsFunc(forged, func(each *wire.Message) bool { return proto.Equal(each, message) })
				}
				if victim.Crash(sim.KillProcess); role != "filter" {
					s.requireTrue(victim.EraseDisk(), "the fault bound is reached")
				}
				victim.Restart()
				for _, message := range forged {
					s.runFor(2 * time.Second)
					sender.Inject(message, victim.ID)
				}
				s.runFor(time.Second)
				status := s.getStatus(victim.ID, collection)
				s.requireTrue(status.Height == 0 && status.CheckpointHeight == 0, "%s has accepted a forgery: %+v", victim.ID, status)
				s.isDropped = nil
				victim.Crash(sim.KillProcess)
				victim.Restart()
				s.runUntil("readiness", func() bool { return victim.GetStatus().Ready })
			})
		})
	}
}

// Three of four keys are refused, so every stored attestation of the first blocks needs a renewal.
func TestEmptiedFollowersGetRenewedAttestations(t *testing.T) {
	runScenario(t, newTopology(2, "a", "a+b"), func(s *scenario) {
		collection := s.FindCollection("a")
		following := getFollowingCluster(collection)
		s.startNodes()
		s.extendLog(collection, 80)
		s.extendLog(s.FindCollection("a+b"), 5)
		s.replaceFirstOrderers(collection, collection.Committee[0], 3)
		s.refuseRetiredKeys()
		s.awaitEpoch(collection, 3)
		s.eraseDisksInTurn(following.Orderer(0), following.Orderer(1), following.Executor(0), collection.Committee[0].Orderer(3))
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.auditLog(collection)
	})
}

// The stopped executors keep the stable checkpoint, and the blocks after it, in the first generation.
func TestFirewallGetsRenewedCheckpointAndBlocks(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		seat := collection.Committee[0]
		s.startNodes()
		for s.getStatus(seat.Orderer(3), collection).CheckpointHeight == 0 {
			s.awaitReceipt(s.submitAdd(1, collection, 0))
		}
		for _, id := range s.Parameters.ListExecutors(seat) {
			s.GetNode(id).Crash(sim.KillProcess)
		}
		pending := s.submitAdd(1, collection, 0)
		s.runFor(time.Second)
		for index := range 3 {
			replaced := s.GetNode(seat.Orderer(index))
			s.requireTrue(s.GetOperator(1).ReplaceOrderer(replaced), "the fault bound is reached")
			s.runUntil("the replacement", func() bool { return s.GetOperator(1).IsIdle() && replaced.GetStatus().Ready })
		}
		s.refuseRetiredKeys()
		expectedHeight := s.getStatus(seat.Orderer(3), collection).CheckpointHeight
		s.runUntil("the renewed checkpoint", func() bool { return s.getStatus(seat.Filter(1, 0), collection).CheckpointHeight == expectedHeight })
		s.restartNodes()
		s.awaitReceipt(pending)
	})
}

func TestEmptiedOrdererStartsAtRenewedAnchor(t *testing.T) {
	require.SkipIfShort(t)
	runLongLog(t, ledger.BatchLifetimeBlocks+100, func(s *scenario, collection *ledger.Collection) {
		seat := s.GetCommittee(collection).GetCluster(1)
		s.replaceFirstOrderers(collection, seat, 3)
		s.refuseRetiredKeys()
		s.awaitEpoch(collection, 4)
		backfillCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == seat.Orderer(3) && message.GetHistoryRequest() != nil
		})
		s.eraseDisksInTurn(seat.Orderer(3))
		s.requireTrue(*backfillCount > 0, "the emptied orderer has started at the genesis")
		s.auditLog(collection)
	})
}

func TestQuorumOfRefusedKeysCommitsNoEarlierBlock(t *testing.T) {
	require.NoError(t, checkCatchUpAfterForgedBlock(t, forgery{term: consensus.FirstTerm}))
}

func TestForgedBlockOfLaterTermStallsNoVoter(t *testing.T) {
	const term = consensus.FirstTerm + 1000
	for name, forged := range map[string]forgery{
		"once": {term: term}, "in every response": {term: term, isRepeated: true}, "certificate of the genesis": {term: term, certifiesGenesis: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkCatchUpAfterForgedBlock(t, forged))
		})
	}
}

// forgery describes the finalization of a block at height 1.
type forgery struct {
	term uint64
	// isRepeated makes the faulty orderer continue once the victim hears its other peers.
	isRepeated bool
	// certifiesGenesis puts the hash of the genesis in the certificate.
	certifiesGenesis bool
}

// checkCatchUpAfterForgedBlock lets an emptied voter get blocks only from a faulty orderer, which sends and confirms one
// that three refused keys have finalized. It returns an error unless the voter is ready once it hears its other peers.
func checkCatchUpAfterForgedBlock(t *testing.T, forged forgery) error {
	s := &scenario{World: require.Value(sim.NewWorld(0, newTopology(2, "a"), sim.Options{})), t: t, delivered: map[ledger.CollectionID][]*ledger.Header{}}
	collection := s.FindCollection("a")
	seat, member := collection.Committee[0], s.Consortium.GetMember(1)
	sections, _ := s.Parameters.SummarizeSections(nil, ledger.NewGenesisHeader(collection).GetRules())
	header := s.Parameters.NewHeader(ledger.NewGenesisHeader(collection), &wire.Header{Term: forged.term, TimestampNs: 1, Sections: sections})
	ballot := consensus.Ballot{Kind: wire.VoteKind_VOTE_KIND_FINALIZE, Round: consensus.Round{Term: header.Term, Height: 1}, Hash: header.Hash}
	if forged.certifiesGenesis {
		ballot.Hash = collection.GenesisHash
	}
	certificate := ballot.BuildVotes()
	for index, seed := range member.Clusters[seat.Shard].OrdererSeeds[:3] {
		signature := require.Value(member.Directory.Suite.NewSigner(seed)).Sign(ballot.Frame(collection.ID))
		certificate.Signatures = append(certificate.Signatures, &wire.Signature{Signer: uint32(seat.Orderer(index)), Signature: signature})
	}
	s.recordDeliveries(collection)
	s.startNodes()
	s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
	s.replaceFirstOrderers(collection, seat, 3)
	s.refuseRetiredKeys()
	s.awaitEpoch(collection, 3)

	victim, hasConfirmed, isIsolated := s.GetNode(seat.Orderer(3)), false, true
	s.Network.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
		switch {
		case to.GetID() != victim.ID || message.GetAnchor() != nil:
		case from.GetID() != seat.Orderer(2):
			return message.GetRenewal() != nil || !isIsolated
		case message.GetRenewal() != nil && (isIsolated || message.GetRenewal().LastHeight == 1):
			message.GetRenewal().LastHash, hasConfirmed = header.Hash[:], true
		case message.Epoch > 0:
		case message.GetStatus() != nil:
			message.GetStatus().Certificates = []*wire.Votes{certificate}
		case message.GetBlocks() != nil && forged.certifiesGenesis:
			return false
		case message.GetBlocks() != nil:
			message.GetBlocks().Blocks = []*wire.Block{{Header: header.Encoded, Certificate: certificate}}
		}
		return true
	}
	s.requireTrue(victim.EraseDisk(), "the fault bound is reached")
	victim.Restart()
	s.runFor(10 * time.Second)
	s.requireTrue((hasConfirmed || forged.certifiesGenesis) && s.getStatus(victim.ID, collection).Height == 0, "the voter has not received, or has committed, the forged block")
	if isIsolated = false; !forged.isRepeated {
		s.Network.OnDeliver = nil
	}
	return s.RunUntil(20*time.Second, "readiness", func() bool { return victim.GetStatus().Ready })
}

// One peer is down, so both others must confirm the earlier epochs.
func TestEmptiedVoterCatchesUpThroughEpochsWithRefusedKeys(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		seat := collection.Committee[0]
		s.startNodes()
		s.extendLog(collection, 40)
		s.replaceFirstOrderers(collection, seat, 2)
		s.refuseRetiredKeys()
		s.awaitEpoch(collection, 2)
		emptied := s.GetNode(seat.Orderer(3))
		s.requireTrue(emptied.EraseDisk(), "the fault bound is reached")
		s.GetNode(seat.Orderer(2)).Crash(sim.KillProcess)
		emptied.Restart()
		height := s.getStatus(seat.Orderer(0), collection).Height
		s.runUntil("the catch-up", func() bool { return s.getStatus(emptied.ID, collection).Height >= height })
	})
}

// The block that finalizes the epoch's end is dropped, so the peers have another block at its height.
func TestEmptiedVoterPassesRefusedEpochWithClosingBlock(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		seat := collection.Committee[0]
		s.startNodes()
		s.extendLog(collection, 10)
		s.dropFirstEpochEndFinalization(collection)
		s.GetOperator(1).MoveSeat(collection, getFollowingCluster(collection).Shard)
		s.awaitEpoch(collection, 1)
		s.isDropped = nil
		s.replaceFirstOrderers(collection, seat, 1)
		s.refuseRetiredKeys()
		s.awaitEpoch(collection, 2)
		s.eraseDisksInTurn(seat.Orderer(3))
	})
}
