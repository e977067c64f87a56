package scenarios

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// getRemoteCluster returns a cluster of a private collection that is not its voting cluster.
func (s *scenario) getRemoteCluster(collection *ledger.Collection) ledger.ClusterID {
	cluster := collection.Committee[0]
	cluster.Shard = (cluster.Shard + 1) % s.Parameters.ShardCount
	return cluster
}

func listBodies(message *wire.Message) [][]byte {
	bodies := slices.Concat(message.GetBatches().GetBatches(), message.GetProposal().GetBatches(),
		message.GetDelivery().GetShardBatches(), message.GetDelivery().GetCrossBatches())
	for _, block := range message.GetBlocks().GetBlocks() {
		bodies = append(bodies, block.Batches...)
	}
	return bodies
}

func (s *scenario) submitPut(collection *ledger.Collection, shard, byteCount int) *sim.Transaction {
	arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(shard)))
	arrival.Document = make([]byte, byteCount)
	return s.getClient(1).Submit(arrival)[0]
}

func (s *scenario) replaceDisksInTurn(cluster ledger.ClusterID) {
	for _, id := range s.Parameters.ListOrderers(cluster) {
		n := s.GetNode(id)
		s.requireTrue(n.EraseDisk(), "%s exceeds the fault bound", id)
		n.Restart()
		s.runUntil("the emptied orderer to be ready", func() bool { return n.GetStatus().Ready })
	}
}

// requireForgeryRefused has leader Z propose content in place of its next block, which must cost it the lead.
// No honest voter may vote for it, except those in exempt.
func (s *scenario) requireForgeryRefused(
	collection *ledger.Collection, z *faultyNode, content *wire.Proposal, exempt ...ledger.NodeID,
) {
	s.t.Helper()
	position, term := s.getTip(collection).GetLastPosition(), s.getStatus(z.ID, collection).Term
	s.requireTrue(s.getLeader(collection, term) == z.ID, "Z does not lead term %d", term)
	z.setVariant(byzantine.NewContentForgery(func(*ledger.Collection, *wire.Proposal) *wire.Proposal { return content }))
	proposals := s.recordProposals(collection)
	voteCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
		return from != z.ID && !slices.Contains(exempt, from) && len(*proposals) > 0 &&
			bytes.Equal(message.GetVotes().GetBlockHash(), (*proposals)[0].Hash[:])
	})
	s.awaitReceipt(s.submitAdd(1, collection, z.ID.Cluster().Shard))
	s.requireTrue((*proposals)[0].Term == term && (*proposals)[0].GetLastPosition() > position, "Z proposed no forgery")
	s.requireTrue(*voteCount == 0 && s.getTip(collection).Term > term, "the forgery got %d votes, or Z still leads", *voteCount)
}

func TestSingleShardBodiesStayInTheirCluster(t *testing.T) {
	runScenario(t, newTopology(3, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		leakCount := s.countMessages(func(from, to ledger.NodeID, message *wire.Message) bool {
			return from.Cluster() != to.Cluster() && slices.ContainsFunc(listBodies(message), func(encoded []byte) bool {
				batch, err := s.Parameters.ParseBatch(collection, encoded)
				return err != nil || !batch.IsRecovery
			})
		})
		latency := s.awaitMaxLatency(s.runSteadyLoad(collection, time.Second))
		s.requireTrue(latency < maxFaultFreeLatency, "latency is %v without faults", latency)
		s.GetNode(s.getLeader(collection, 1)).Crash(sim.LosePower)
		s.awaitMaxLatency(s.runSteadyLoad(collection, time.Second))
		s.restartNodes()
		s.replaceDisksInTurn(s.getRemoteCluster(collection))
		s.requireTrue(*leakCount == 0, "%d messages carried a body to another cluster", *leakCount)
	})
}

// Origin Z gives a batch to two peers only, and one of them is slow. Z sends other bytes to the filters.
func TestBatchGivenToTwoPeersReachesItsWholeCluster(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := s.getRemoteCluster(collection)
		z, slow, omitted := s.makeFaulty(cluster.Orderer(0)), s.GetNode(cluster.Orderer(1)), cluster.Orderer(3)
		s.startNodes()
		for _, host := range s.Network.ListHosts() {
			s.Network.SetConditions(slow.Host, host, simnet.Conditions{MinDelay: 150 * time.Millisecond})
		}
		other := wire.Encode(z.BuildJunkBatch(collection, 100))
		z.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			if streamed := message.GetStreamedBatch(); streamed != nil {
				streamed.Batch = other
			}
			if delivery := message.GetDelivery(); delivery != nil {
				delivery.ShardBatches, delivery.OmittedDigests = [][]byte{other}, nil
			}
			if batches := message.GetBatches(); batches != nil && to == omitted {
				batches.Batches, batches.Digests = [][]byte{other}, nil
			}
			return true
		}
		fetchCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == omitted && message.GetBatchFetch() != nil
		})
		c := s.newRawClient(1, 0)
		key := c.findKey(cluster.Shard)
		c.awaitApplied(c.sendDraft(collection, c.newDraft("payment", newPayment(key))), 0)
		s.runFor(100 * time.Millisecond)
		s.requireTrue(*fetchCount > 0 && s.getStatus(omitted, collection).Position == 1, "the omitted peer did not fetch the batch in time")
		s.requireTrue(s.getTip(collection).Term == 1, "the honest leader was replaced")
		c.requireValue(collection, key, "1")
	})
}

// Origin Z completes a certificate at every voter but the leader, and leaves another batch one vote short.
func TestLeaderIsNotBlamedForCertificateThatItNeverGot(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster, leader := s.getRemoteCluster(collection), s.getLeader(collection, 1)
		z := s.makeFaulty(cluster.Orderer(0))
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to == cluster.Orderer(3) && message.GetBatches().GetOverdue()
		}
		certified, uncertified := z.BuildJunkBatch(collection, 100), z.BuildJunkBatch(collection, 100)
		z.InjectBatch(collection, certified)
		z.InjectBatch(collection, uncertified)
		batch, err := s.Parameters.ParseBatch(collection, wire.Encode(certified))
		s.requireNoError(err)
		body := &wire.Message_Availability{Availability: z.SignAvailability(collection, 0, batch.EncodeSummary())}
		voters := slices.DeleteFunc(z.ListOtherVoters(collection), func(id ledger.NodeID) bool { return id == leader })
		z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: body}, voters...)
		s.runFor(10 * time.Second)
		status := s.getStatus(leader, collection)
		s.requireTrue(status.Term == 1 && status.Position == 1, "the leader has %+v, expected one batch in term 1", status)
	})
}

// Leader Z keeps an availability certificate of an idle collection while that cluster's
// disks are replaced one by one, and then orders it. The voters may restart meanwhile.
func TestCertificateDoesNotOutliveItsCopies(t *testing.T) {
	runWithAndWithoutVoterRestart(t, func(s *scenario, collection *ledger.Collection, z *faultyNode) *wire.Proposal {
		cluster, kept := s.getRemoteCluster(collection), &wire.Availability{}
		z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
			if vote := message.GetAvailability(); vote != nil && len(kept.Votes) < 3 {
				kept.Summaries, kept.Votes = vote.Summaries, append(kept.Votes, vote.Votes...)
			}
			return message.GetAvailability() == nil
		}
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetAvailability().GetOverdue() }
		c := s.newRawClient(1, 0)
		c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(cluster.Shard))))
		s.runUntil("a certificate", func() bool { return len(kept.Votes) == 3 })
		s.replaceDisksInTurn(cluster)
		summary, err := s.Parameters.ParseBatchSummary(collection, kept.Summaries[0])
		s.requireNoError(err)
		return z.BuildRemoteContent(summary, kept)
	})
}

// runWithAndWithoutVoterRestart requires that voters refuse the content that prepare returns for leader Z.
func runWithAndWithoutVoterRestart(t *testing.T, prepare func(*scenario, *ledger.Collection, *faultyNode) *wire.Proposal) {
	for _, restartsVoters := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restartsVoters), func(t *testing.T) {
			runScenario(t, newTopology(2, "a"), func(s *scenario) {
				collection := s.FindCollection("a")
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startNodes()
				content := prepare(s, collection, z)
				s.runFor(2 * time.Second)
				for _, id := range z.ListOtherVoters(collection) {
					if restartsVoters {
						s.GetNode(id).Crash(sim.KillProcess)
						s.GetNode(id).Restart()
						s.runFor(time.Second)
					}
				}
				s.requireForgeryRefused(collection, z, content)
			})
		})
	}
}

// Leader Z orders a digest twice.
func TestDigestIsNotOrderedTwice(t *testing.T) {
	runWithAndWithoutVoterRestart(t, func(s *scenario, collection *ledger.Collection, z *faultyNode) (first *wire.Proposal) {
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			first = cmp.Or(first, message.GetProposal())
			return true
		}
		s.awaitReceipt(s.submitAdd(1, collection, s.getRemoteCluster(collection).Shard))
		return first
	})
}

// Z alone vouches for a batch with a forged client signature: as its origin, and as the leader.
func TestBatchWithForgedClientSignatureIsNotOrdered(t *testing.T) {
	buildForgedBatch := func(z *faultyNode, collection *ledger.Collection) *wire.Batch {
		batch := z.BuildJunkBatch(collection, 100)
		batch.Submissions[0][len(batch.Submissions[0])-crypto.SignatureSize] ^= 1
		return batch
	}
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		leader, remote := s.makeFaulty(s.getLeader(collection, 1)), s.makeFaulty(s.getRemoteCluster(collection).Orderer(0))
		s.startNodes()
		voteCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from != remote.ID && slices.ContainsFunc(message.GetAvailability().GetSummaries(), func(encoded []byte) bool {
				return !mempool.IsExempt(s.Parameters, from, require.Value(s.Parameters.ParseBatchSummary(collection, encoded)))
			})
		})
		for _, z := range []*faultyNode{leader, remote} {
			for range 10 {
				batch := buildForgedBatch(z, collection)
				z.InjectBatch(collection, batch)
				if z == remote {
					summary := require.Value(s.Parameters.ParseBatch(collection, wire.Encode(batch))).EncodeSummary()
					body := &wire.Message_Availability{Availability: z.SignAvailability(collection, 0, summary)}
					z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: body}, z.ListOtherVoters(collection)...)
				}
				s.runFor(10 * time.Millisecond)
			}
			s.requireTrue(*voteCount == 0, "forged batches got %d availability votes", *voteCount)
			s.runFor(2 * time.Second)
			s.requireTrue(s.isReported(z.ID) && s.getTip(collection).Height == 0, "the batch of %s was ordered, or not reported", z.ID)
		}
		batch, err := s.Parameters.ParseBatch(collection, wire.Encode(buildForgedBatch(leader, collection)))
		s.requireNoError(err)
		sections, _ := s.Parameters.SummarizeSections([]*ledger.BatchSummary{&batch.BatchSummary}, ledger.CurrentFormat.GetRules())
		exempt := slices.DeleteFunc(leader.ListOtherVoters(collection), func(id ledger.NodeID) bool {
			return !mempool.IsExempt(s.Parameters, id, &batch.BatchSummary)
		})
		s.requireForgeryRefused(collection, leader, &wire.Proposal{
			Header: wire.Encode(&wire.Header{Sections: sections}), BatchDigests: batch.Digest[:], Batches: [][]byte{batch.Encoded},
		}, exempt...)
	})
}

// Z floods its peers with batches that are never ordered, also in another origin's name.
func TestFloodOfUnorderableBatchesFillsOnlyItsOriginsQuota(t *testing.T) {
	require.SkipIfShort(t)
	const quotaMebibytes = 24
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		cluster := s.getRemoteCluster(collection)
		z, honest := s.makeFaulty(cluster.Orderer(3)), cluster.Orderer(0)
		s.startNodes()
		voted := map[string]bool{}
		s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
			for _, summary := range message.GetAvailability().GetSummaries() {
				if from == honest {
					voted[string(summary)] = true
				}
			}
		})
		for index := range 2 * (quotaMebibytes + 2) {
			batch := z.BuildJunkBatch(collection, 1<<20, &wire.MinimumPosition{Collection: 1, Position: 1})
			if index%2 == 0 {
				batch.Origin = uint32(honest)
			}
			body := &wire.Message_Batches{Batches: &wire.Batches{Batches: [][]byte{wire.Encode(batch)}, Overdue: true}}
			z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: body}, s.Parameters.ListOrderers(cluster)[:3]...)
			s.runFor(10 * time.Millisecond)
		}
		s.requireTrue(len(voted) == quotaMebibytes, "%s holds %d MiB of Z's batches, expected %d", honest, len(voted), quotaMebibytes)
		c, start := s.newRawClient(1, 0), s.Network.GetElapsed()
		c.awaitApplied(c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(cluster.Shard)))), 0)
		latency, tip := s.Network.GetElapsed()-start, s.getTip(collection)
		s.requireTrue(latency < maxFaultFreeLatency && tip.Term == 1 && tip.GetLastPosition() == 1, "latency %v, tip %v", latency, tip)
	})
}

// Power fails between an availability vote and the commit: at each signer, just after its vote has left.
func TestAvailabilityVoteSurvivesPowerLoss(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.Network.MaxJobDelay = 80 * time.Millisecond
		hasVoted := map[ledger.NodeID]bool{}
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			for _, vote := range message.GetAvailability().GetVotes() {
				signer := s.GetNode(ledger.NodeID(vote.Signature.Signer))
				hasVoted[signer.ID] = true
				signer.Host.CrashSilently()
				signer.Store.Crash(0)
			}
			return false
		}
		c := s.newRawClient(1, 0)
		payment := c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(s.getRemoteCluster(collection).Shard))))
		s.runUntil("the commit", func() bool { return s.getTip(collection).Height == 1 })
		s.isDropped = nil
		s.losePower()
		fetchCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return hasVoted[from] && message.GetBatchFetch() != nil
		})
		s.restartNodes()
		c.awaitApplied(payment, 0)
		s.requireNoError(s.AwaitConvergence())
		s.requireTrue(*fetchCount == 0, "signers sent %d fetches for a batch that they had vouched for", *fetchCount)
	})
}

// One cluster's votes are lost for longer than a batch lives, while the log moves on.
func TestExpiredBatchIsReplacedAndExecutesOnce(t *testing.T) {
	require.SkipIfShort(t)
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = 1 << 20
	runScenario(t, topology, func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetAvailability() != nil }
		c := s.newRawClient(1, 0)
		payment := c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(s.getRemoteCluster(collection).Shard))))
		for s.getTip(collection).Height <= ledger.BatchLifetimeBlocks {
			s.awaitReceipt(s.submitAdd(1, collection, collection.Committee[0].Shard))
		}
		s.isDropped = nil
		c.awaitApplied(payment, 0)
		s.runFor(5 * time.Second)
		s.requireTrue(len(c.listReceipts(payment.ID)) == 1, "the payment was ordered more than once")
	})
}

// In a collection of four members, no node sends a body to all 15 other voters, and a retransmission sends none.
func TestSharedBodiesTakeOneCopyPerMember(t *testing.T) {
	topology := sim.NewTopology(1, 1, 0, 0, "a+b+c+d")
	topology.CheckpointBytes = 1 << 20
	runScenario(t, topology, func(s *scenario) {
		const documentBytes, maxCopyCount, voterCount = 64 << 10, 3 + 3, 16
		collection := s.FindCollection("a+b+c+d")
		s.startNodes()
		copyCounts, totalCount := map[ledger.NodeID]int{}, 0
		s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
			if to.Role() == ledger.RoleOrderer {
				copyCounts[from] += len(listBodies(message))
				totalCount += len(listBodies(message))
			}
		})
		offerCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return len(message.GetBatches().GetDigests()) > 0
		})
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetVotes() != nil }
		put := s.submitPut(collection, 0, documentBytes)
		s.runFor(250 * time.Millisecond)
		s.requireTrue(*offerCount > 0 && totalCount == voterCount-1, "%d offers by digest, %d copies of the body", *offerCount, totalCount)
		for sender, count := range copyCounts {
			s.requireTrue(count <= maxCopyCount, "%s sent %d copies, expected at most %d", sender, count, maxCopyCount)
		}
		s.isDropped = nil
		s.awaitReceipt(put)
	})
}

func TestRecoveringOrdererSignsNoAvailabilityVote(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		emptied := s.GetNode(s.getRemoteCluster(collection).Orderer(3))
		s.startNodes()
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster() != emptied.ID.Cluster() && message.GetBatches() != nil
		}
		s.requireTrue(emptied.EraseDisk(), "%s exceeds the fault bound", emptied.ID)
		emptied.Restart()
		s.runFor(time.Second)
		voteCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from == emptied.ID && message.GetAvailability() != nil
		})
		s.awaitReceipt(s.submitAdd(1, collection, emptied.ID.Cluster().Shard))
		s.requireTrue(*voteCount == 0 && !emptied.GetStatus().Ready, "%d votes before the recovery batch was ordered", *voteCount)
	})
}

// Voter Z asks for a remote batch, and sends its follower the digests of another.
func TestVoterCanNeitherFetchNorReplaceRemoteBatch(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z, cluster := s.makeFaulty(s.getFollowingOrderer(s.getLeader(collection, 1))), s.getRemoteCluster(collection)
		s.startNodes()
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			for _, body := range message.GetBatches().GetBatches() {
				digest := ledger.ComputeBatchDigest(body)
				request := &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{OfferedDigests: digest[:]}}
				z.Inject(fetchtest.MarkQuery(&wire.Message{Collection: message.Collection, Body: request}), s.Parameters.ListOrderers(cluster)...)
			}
			return false
		}
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			if delivery := message.GetDelivery(); delivery != nil {
				delivery.ShardDigests = make([]byte, len(delivery.ShardDigests))
			}
			return true
		}
		leakCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			return to == z.ID && len(listBodies(message)) > 0
		})
		s.awaitReceipt(s.submitAdd(1, collection, cluster.Shard))
		s.requireTrue(*leakCount == 0 && s.isReported(z.ID), "Z got %d bodies, or was not reported", *leakCount)
	})
}
