package scenarios

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// getFollowingCluster returns the cluster of company 1, of two, that does not have the first seat in collection.
func getFollowingCluster(collection *ledger.Collection) ledger.ClusterID {
	return ledger.ClusterID{Company: 1, Shard: 1 - collection.Committee[0].Shard}
}

func (s *scenario) awaitEpoch(collection *ledger.Collection, epoch uint32) {
	s.t.Helper()
	s.runUntil("an epoch", func() bool { return s.GetCommittee(collection).Epoch == epoch && s.GetOperator(1).IsIdle() })
	s.runFor(5 * time.Second)
}

// eraseDisksInTurn replaces the disks of nodes, each once the last one is ready.
func (s *scenario) eraseDisksInTurn(nodes ...ledger.NodeID) {
	s.t.Helper()
	for _, id := range nodes {
		n := s.GetNode(id)
		s.requireTrue(n.EraseDisk(), "%s exceeds the fault bound", id)
		n.Restart()
		s.runUntil("readiness", func() bool { return n.GetStatus().Ready })
	}
}

func (s *scenario) auditLog(collection *ledger.Collection) {
	s.t.Helper()
	s.runFor(2 * time.Second)
	result, err := audit.VerifyLog(s.t.Context(), s.GetDirectory(1), 1, collection.Name, 0,
		func(_ context.Context, id ledger.NodeID, name string, firstHeight uint64) ([]*wire.Block, error) {
			page, err := orderer.ReadCertifiedHeaders(s.GetNode(id).Store, s.Parameters, s.FindCollection(name), firstHeight, 512)
			return page.GetBlocks(), err
		})
	s.requireTrue(err == nil && len(result.Findings) == 0 && result.Height == s.getTip(collection).Height, "the audit has the result %+v and the error %v", result, err)
}

// dropFirstEpochEndFinalization drops the finalize votes for the first notarized block that ends the epoch.
func (s *scenario) dropFirstEpochEndFinalization(collection *ledger.Collection) {
	proposals := s.recordProposals(collection)
	// The update restarts the voters, which abstain from the first proposal of the change.
	var notarizedTerm uint64
	s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
		votes := message.GetVotes()
		isVotedEnd := func(h *ledger.Header) bool { return h.EndsEpoch() && string(h.Hash[:]) == string(votes.BlockHash) }
		if votes.GetKind() != wire.VoteKind_VOTE_KIND_FINALIZE || !slices.ContainsFunc(*proposals, isVotedEnd) {
			return false
		}
		notarizedTerm = cmp.Or(notarizedTerm, votes.Term)
		return votes.Term == notarizedTerm
	}
}

// The block that moves the seat is notarized and not finalized in its term. Every
// disk of both clusters is then replaced, so each orderer passes through both epochs again.
func TestSeatMoveIsFinalizedAfterLeaderChange(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.dropFirstEpochEndFinalization(collection)
		following := getFollowingCluster(collection)
		s.GetOperator(1).MoveSeat(collection, following.Shard)
		s.awaitEpoch(collection, 1)
		s.requireTrue(s.Counters["event/epoch end proved by a closing block"] > 0 && s.getTip(collection).EndsEpoch(), "the log ends with %v", s.getTip(collection))
		s.eraseDisksInTurn(slices.Concat(s.Parameters.ListOrderers(collection.Committee[0]), s.Parameters.ListOrderers(following))...)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.auditLog(collection)
	})
}

// Every follower has lost its disk at some time. Those that have recovered vote at
// once with the seat. One that has not could have forgotten votes of the new epoch.
func TestOnlyRecoveredFollowersVoteWhenTheyGetTheSeat(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		following := getFollowingCluster(collection)
		s.startNodes()
		s.eraseDisksInTurn(s.Parameters.ListOrderers(following)...)
		emptied := s.GetNode(following.Orderer(0))
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			batches, _ := s.Parameters.ParseBatches(collection, message.GetBatches().GetBatches())
			return slices.ContainsFunc(batches, func(batch *ledger.Batch) bool { return batch.IsRecovery })
		}
		voteCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == emptied.ID && (message.GetVotes() != nil || message.GetProposal() != nil)
		})
		s.requireTrue(emptied.EraseDisk(), "the fault bound is reached")
		emptied.Restart()
		s.runFor(2 * time.Second)
		s.requireTrue(!emptied.GetStatus().Ready, "a follower without a voting record is ready")
		s.GetOperator(1).MoveSeat(collection, following.Shard)
		s.awaitEpoch(collection, 1)
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.requireTrue(*voteCount == 0, "the emptied orderer sent %d votes and proposals", *voteCount)
	})
}

// keyThief signs with the first keys of a cluster's orderers 0 and 1.
type keyThief struct {
	*scenario
	collection *ledger.Collection
	cluster    ledger.ClusterID
}

func (k keyThief) attestMessage(message []byte) (attestations []*wire.Signature) {
	member := k.Consortium.GetMember(1)
	for index, seed := range member.Clusters[k.cluster.Shard].OrdererSeeds[:2] {
		signature := require.Value(member.Directory.Suite.NewSigner(seed)).Sign(message)
		attestations = append(attestations, &wire.Signature{Signer: uint32(k.cluster.Orderer(index)), Signature: signature})
	}
	return attestations
}

// forgeMessages returns an empty next block and a distant checkpoint that claim generation.
func (k keyThief) forgeMessages(generation uint32) []*wire.Message {
	tip := k.getTip(k.collection)
	header := k.Parameters.NewHeader(tip, &wire.Header{Term: tip.Term, TimestampNs: tip.TimestampNs + 1, Sections: []*wire.SectionSummary{{}, {}, {}}})
	header.SeatVersions = []*wire.SeatVersion{{Generation: generation}}
	header = require.Value(k.Parameters.ParseHeader(k.collection, wire.Encode(&header.Header)))
	delivery := ledger.Delivery{Header: header, Attestations: k.attestMessage(ledger.FrameBlockAttestation(header.Hash))}
	statement := wire.Encode(&wire.Statement{
		Collection: uint64(k.collection.ID), Company: 1, Shard: uint32(k.cluster.Shard), Sequence: 1000, Height: 1000, Generation: generation,
	})
	checkpoint := &wire.StableCheckpoint{Statement: statement, Attestations: k.attestMessage(ledger.FrameCheckpointAttestation(statement))}
	return []*wire.Message{delivery.BuildMessage(), {Collection: uint64(k.collection.ID), Body: &wire.Message_Probe{Probe: &wire.Probe{Checkpoint: checkpoint}}}}
}

// Orderer 0 is replaced. Its old key then joins that of the faulty orderer 1, which makes f+1.
func TestRetiredKeyAttestsNothingAfterItsReplacement(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		thief := keyThief{s, collection, collection.Committee[0]}
		z := s.makeFaulty(thief.cluster.Filter(1, 0))
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		s.requireTrue(s.GetOperator(1).ReplaceOrderer(s.GetNode(thief.cluster.Orderer(0))), "the fault bound is reached")
		s.awaitEpoch(collection, 1)
		s.requireTrue(s.getStatus(thief.cluster.Executor(0), collection).CheckpointHeight > 0, "the change caused no checkpoint")
		accomplice := s.makeFaulty(thief.cluster.Orderer(1))
		s.GetNode(thief.cluster.Orderer(1)).Crash(sim.KillProcess)
		// This executor restarts and is sent no checkpoint, so it knows the generation only from its disk.
		s.GetNode(thief.cluster.Executor(0)).Crash(sim.KillProcess)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == thief.cluster.Executor(0) && (message.GetExecutor() != nil || message.GetProbe().GetFirst() != 0)
		}
		s.restartNodes()
		s.runFor(2 * time.Second)

		height := s.getTip(collection).Height
		for _, message := range slices.Concat(thief.forgeMessages(0), thief.forgeMessages(1)) {
			accomplice.Inject(message, slices.Concat(s.Parameters.ListInnerNeighbors(accomplice.ID), s.Parameters.ListOrderers(getFollowingCluster(collection)))...)
			z.Inject(message, s.Parameters.ListExecutors(thief.cluster)...)
			s.runFor(time.Second)
		}
		for _, n := range s.Nodes {
			status := s.getStatus(n.ID, collection)
			s.requireTrue(status.Height == height && status.CheckpointHeight <= height, "%s has the status %+v, expected height %d", n.ID, status, height)
		}
		s.requireTrue(s.isReported(accomplice.ID) && s.isReported(z.ID), "the forgeries were not reported")
	})
}

// The collection is idle after the change, so every stored attestation is of generation 0 or of the change itself.
func TestEmptiedNodesAcceptWhatRetiredKeysAttested(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0, 1))
		// Orderers 2 and 3 keep their disks, and with them attestations by the retired keys.
		for index := range 2 {
			s.requireTrue(s.GetOperator(1).ReplaceOrderer(s.GetNode(collection.Committee[0].Orderer(index))), "the fault bound is reached")
			s.awaitEpoch(collection, uint32(index+1))
		}
		following := getFollowingCluster(collection)
		s.eraseDisksInTurn(append(s.Parameters.ListOrderers(following), following.Executor(0))...)
		s.auditLog(collection)
	})
}

func TestOrdererWithoutItsUpdateStoresNoAttestationsOfNewGeneration(t *testing.T) {
	runScenario(t, newTopology(2, "a", "a+b"), func(s *scenario) {
		// The old machine of a faulty orderer never gets an update. It votes in one collection, and follows the other.
		outdated := s.FindCollection("a").Committee[0].Orderer(0)
		s.makeFaulty(outdated)
		s.startNodes()
		s.GetOperator(1).ReplaceOrderer(s.GetNode(outdated))
		for _, name := range []string{"a", "a+b"} {
			collection := s.FindCollection(name)
			s.awaitEpoch(collection, 1)
			status, end := s.getStatus(outdated, collection), s.GetCommittee(collection).Genesis
			s.requireTrue(consensus.GetEpoch(end.Term) == 0 && status.Height == end.Height-1 && strings.Contains(status.WaitingFor, "its update"),
				"its status is %+v, expected a wait before block %d", status, end.Height)
		}
	})
}

// The gap is between receipts of any transaction, since the simulated client retries a single one only after up to 2 s.
func TestChangeOfSeatCausesNoCommitGapOfOneSecond(t *testing.T) {
	require.SkipIfShort(t)
	for name, startChange := range map[string]func(*scenario, *ledger.Collection){
		"move": func(s *scenario, c *ledger.Collection) { s.GetOperator(1).MoveSeat(c, getFollowingCluster(c).Shard) },
		"replacement": func(s *scenario, c *ledger.Collection) {
			s.GetOperator(1).ReplaceOrderer(s.GetNode(c.Committee[0].Orderer(0)))
		},
	} {
		for _, collectionName := range []string{"a", "a+b"} {
			t.Run(name+" in "+collectionName, func(t *testing.T) {
				runScenario(t, newTopology(2, collectionName), func(s *scenario) {
					collection := s.FindCollection(collectionName)
					s.startNodes()
					startChange(s, collection)
					var longestGap time.Duration
					receiptCount, receivedAt := 0, s.Network.GetElapsed()
					for tailCount := 0; tailCount < 60; s.runFor(20 * time.Millisecond) {
						s.submitAdd(ledger.CompanyID(len(collection.Committee)), collection, 0, 1)
						if longestGap = max(longestGap, s.Network.GetElapsed()-receivedAt); s.CountReceipts() > receiptCount {
							receiptCount, receivedAt = s.CountReceipts(), s.Network.GetElapsed()
						}
						if s.GetCommittee(collection).Epoch == 1 && s.GetOperator(1).IsIdle() {
							tailCount++
						}
						s.requireTrue(s.Network.GetElapsed() < time.Minute, "the change has not taken effect")
					}
					s.t.Logf("the longest gap is %v", longestGap)
					s.requireTrue(longestGap < time.Second, "no receipt for %v", longestGap)
				})
			})
		}
	}
}
