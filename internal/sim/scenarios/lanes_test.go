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
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

const (
	// laneDocumentBytes makes a batch large, and so selects the lane, in any shared collection.
	laneDocumentBytes = 10 << 10
	// maxLaneLatency is below every timeout of a repair.
	maxLaneLatency = 100 * time.Millisecond
)

func newLaneTopology(collections ...string) sim.Topology {
	topology := sim.NewTopology(2, 1, 0, 0, collections...)
	topology.CheckpointBytes = 1 << 20
	return topology
}

// runLaneScenario runs steps on the first of collections, with two shards and one seed.
func runLaneScenario(t *testing.T, steps func(*scenario, *ledger.Collection), collections ...string) {
	t.Parallel()
	runSeed(t, 0, newLaneTopology(collections...), func(s *scenario) { steps(s, s.FindCollection(collections[0])) })
}

// getLaneCluster returns the cluster of company that does not have the seat.
func (s *scenario) getLaneCluster(collection *ledger.Collection, company ledger.CompanyID) ledger.ClusterID {
	return ledger.ClusterID{Company: company, Shard: 1 - s.GetCommittee(collection).GetCluster(company).Shard}
}

// findOtherMember returns the first member that is none of excluded.
func (s *scenario) findOtherMember(collection *ledger.Collection, excluded ...ledger.CompanyID) ledger.CompanyID {
	members := s.GetCommittee(collection).Members
	return members[slices.IndexFunc(members, func(company ledger.CompanyID) bool { return !slices.Contains(excluded, company) })]
}

func (s *scenario) submitLanePut(company ledger.CompanyID, collection *ledger.Collection, shard int) *sim.Transaction {
	arrival := s.newArrival(workload.Put, collection, workload.NewDocumentKey(s.findRecord(shard)))
	arrival.Document = make([]byte, laneDocumentBytes)
	return s.getClient(company).Submit(arrival)[0]
}

// runLaneLoad submits a large write of each of companies on each shard, every 50 ms.
func (s *scenario) runLaneLoad(collection *ledger.Collection, duration time.Duration, companies ...ledger.CompanyID) (transactions []*sim.Transaction) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		for _, company := range companies {
			transactions = append(transactions, s.submitLanePut(company, collection, 0), s.submitLanePut(company, collection, 1))
		}
		s.runFor(interval)
	}
	return transactions
}

// countForeignBodies counts the messages that carry a single-shard body to an orderer of another shard.
func (s *scenario) countForeignBodies(collection *ledger.Collection) *int {
	return s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
		return to.Role() == ledger.RoleOrderer && slices.ContainsFunc(listBodies(message), func(encoded []byte) bool {
			batch, err := s.Parameters.ParseBatch(collection, encoded)
			return err == nil && batch.Section == 1-to.Cluster().Shard
		})
	})
}

func (s *scenario) requireLaneLatency(transactions []*sim.Transaction, maxLatency time.Duration) {
	s.t.Helper()
	latency := s.awaitMaxLatency(transactions)
	s.requireTrue(latency < maxLatency, "the highest latency is %v, expected under %v", latency, maxLatency)
}

func hasBodies(message *wire.Message) bool { return len(listBodies(message)) > 0 }

func TestLaneBodiesStayInTheirShard(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2, 3, 4), maxLaneLatency)
		s.requireTrue(*foreignCount == 0, "%d messages carried a body to another shard", *foreignCount)

		// A restarted voter needs only the stored heights of its lanes.
		voter := s.GetNode(s.getFollowingOrderer(s.getLeader(collection, 1)))
		voter.Crash(sim.KillProcess)
		s.AvoidedOrderers = []ledger.NodeID{voter.ID}
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2, 3, 4), time.Second)
		*foreignCount = 0
		voter.Restart()
		s.runUntil("readiness", func() bool { return voter.GetStatus().Ready })
		s.requireTrue(*foreignCount == 0, "%d messages carried a body to another shard during the catch-up", *foreignCount)
	}, "a+b+c+d")
}

func TestSmallBatchesUseLanesOnlyWhileBusy(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.BusyBytesPerSecond = 100 << 10
		s.startNodes()
		laneCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetBatches().GetInLane() })
		runLightLoad := func() {
			for range 4 {
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				s.runFor(300 * time.Millisecond)
			}
		}
		runLightLoad()
		s.requireTrue(*laneCount == 0, "an idle collection sent %d messages in a lane", *laneCount)
		s.awaitMaxLatency(s.runSteadyLoad(collection, time.Second))
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runSteadyLoad(collection, time.Second), maxLaneLatency)
		s.requireTrue(*laneCount > 0 && *foreignCount == 0, "a busy collection sent %d messages in a lane, and %d to another shard", *laneCount, *foreignCount)
		runLightLoad()
		*laneCount = 0
		runLightLoad()
		s.requireTrue(*laneCount == 0, "the collection sent %d messages in a lane after the load", *laneCount)
	}, "a+b")
}

// buildLaneContent returns, for byzantine.NewContentForgery, a proposal of one batch that travels in its lane.
func (s *scenario) buildLaneContent(summary *ledger.BatchSummary) *wire.Proposal {
	sections, digests := s.Parameters.SummarizeSections([]*ledger.BatchSummary{summary}, ledger.CurrentFormat.GetRules())
	return &wire.Proposal{Header: wire.Encode(&wire.Header{Sections: sections}), RemoteDigests: digests[:s.Parameters.ShardCount]}
}

// requireLaneForgeryRefused has leader z propose summary. Nothing may commit it, and z must lose the lead.
func (s *scenario) requireLaneForgeryRefused(collection *ledger.Collection, z *faultyNode, summary *ledger.BatchSummary) {
	s.t.Helper()
	content, proposals := s.buildLaneContent(summary), s.recordProposals(collection)
	z.setVariant(byzantine.NewContentForgery(func(*ledger.Collection, *wire.Proposal) *wire.Proposal { return content }))
	s.awaitReceipt(s.submitAdd(1, collection, 0))
	forged := (*proposals)[0]
	s.requireTrue(forged.HasSectionDigests(summary.Section, summary.Digest[:]), "the leader proposed no forgery")
	s.requireTrue(!s.isCommitted(collection, forged) && s.getTip(collection).Term > 1, "the forgery has committed, or its leader still leads")
}

// A faulty orderer of every cluster of a lane relays and reports a batch with a forged signature, in the name of an honest origin.
// The exempt orderers report it too, so f+1 reports or the origin field would let the faulty leader commit it.
func TestForgedLaneBatchIsNotCommitted(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		z := s.makeFaulty(s.getLeader(collection, 1))
		shard := 1 - s.getLeader(collection, 1).Cluster().Shard
		var liars []*faultyNode
		for _, company := range s.GetCommittee(collection).Members {
			liars = append(liars, s.makeFaulty(ledger.ClusterID{Company: company, Shard: shard}.Orderer(0)))
		}
		s.startNodes()
		var batch *ledger.Batch
		for batch == nil || slices.ContainsFunc(liars, func(liar *faultyNode) bool { return mempool.IsExempt(s.Parameters, liar.ID, &batch.BatchSummary) }) {
			fields := liars[0].BuildJunkBatch(collection, 100)
			fields.Origin = uint32(s.getFollowingOrderer(liars[0].ID))
			fields.Submissions[0][len(fields.Submissions[0])-crypto.SignatureSize] ^= 1
			batch = require.Value(s.Parameters.ParseBatch(collection, wire.Encode(fields)))
		}
		honestReportCount := s.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
			return from.Index() != 0 && slices.ContainsFunc(message.GetLane().GetReport().GetSummaries(), func(encoded []byte) bool {
				return bytes.Equal(encoded, batch.EncodeSummary())
			})
		})
		for _, liar := range liars {
			liar.InjectLaneBatch(collection, batch.Encoded, wire.Fanout_FANOUT_FROM_RELAY)
		}
		s.runFor(100 * time.Millisecond)
		s.requireTrue(*honestReportCount > 0, "no exempt orderer has reported the forged batch")
		s.requireLaneForgeryRefused(collection, z, &batch.BatchSummary)
	}, "a+b+c+d")
}

// A leader states a lower transaction count for a reported batch than its reporters do.
func TestLeaderCannotMisstateReportedBatch(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		z := s.makeFaulty(s.getLeader(collection, 1))
		origin := s.makeFaulty(s.getLaneCluster(collection, s.getLeader(collection, 1).Cluster().Company).Orderer(0))
		s.startNodes()
		z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
			return message.GetLane() == nil && !message.GetBatches().GetInLane()
		}
		batch := require.Value(s.Parameters.ParseBatch(collection, wire.Encode(origin.BuildJunkBatch(collection, 100))))
		origin.InjectLaneBatch(collection, batch.Encoded, wire.Fanout_FANOUT_TO_RELAY)
		s.runFor(50 * time.Millisecond)
		summary := batch.BatchSummary
		summary.ByteCount++
		s.requireLaneForgeryRefused(collection, z, &summary)
	}, "a+b")
}

// A liar reports each batch first, with a false summary, and claims to store every block.
func TestFalseLaneReportsDelayNothing(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		var liars []*faultyNode
		for _, company := range s.GetCommittee(collection).Members {
			liars = append(liars, s.makeFaulty(s.getLaneCluster(collection, company).Orderer(3)))
			s.AvoidedOrderers = append(s.AvoidedOrderers, ledger.ClusterID{Company: company}.Orderer(3), ledger.ClusterID{Company: company, Shard: 1}.Orderer(3))
		}
		s.startNodes()
		for _, liar := range liars {
			liar.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool {
				for _, encoded := range message.GetBatches().GetBatches() {
					summary := require.Value(s.Parameters.ParseBatch(collection, encoded)).BatchSummary
					summary.Minimums = []ledger.Minimum{{Collection: collection.ID, Position: 1 << 40}}
					liar.InjectReport(collection, 1<<60, summary.EncodeSummary())
				}
				return true
			}
		}
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1, 2), maxLaneLatency)
		s.requireTrue(s.countActs(ledger.RoleOrderer) > 0 && *foreignCount == 0, "nobody lied, or voters fetched %d bodies", *foreignCount)
	}, "a+b")
}

// The members that get no body must not vote for it, and must not pass its block: each could close the collection alone.
func TestMemberWithoutBodyNeitherVotesNorCommits(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		leader := s.getLeader(collection, 1).Cluster().Company
		first := s.findOtherMember(collection, leader)
		second := s.findOtherMember(collection, leader, first)
		lane, excluded := s.getLaneCluster(collection, first), []ledger.CompanyID{first, second}
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return hasBodies(message) && to.Role() == ledger.RoleOrderer && slices.Contains(excluded, to.Cluster().Company)
		}
		write := s.submitLanePut(leader, collection, lane.Shard)
		s.runFor(2 * time.Second)
		s.requireTrue(write.Receipt == nil && s.getTip(collection).GetLastPosition() == 0, "two of four members have committed a batch")

		excluded = excluded[:1]
		s.awaitReceipt(write)
		s.runFor(2 * time.Second)
		for _, voter := range s.Parameters.ListOrderers(s.GetCommittee(collection).GetCluster(first)) {
			s.requireTrue(s.getStatus(voter, collection).Position == 0, "%s has passed a block whose batch its company lacks", voter)
		}

		// The write survives the loss of its origin's company.
		s.stopCompany(leader)
		s.isDropped = nil
		s.runUntil("the lagging member", func() bool { return s.getStatus(lane.Orderer(0), collection).Position > 0 })
		s.restartNodes()
	}, "a+b+c+d")
}

// A partner's cluster without a seat is killed or paused. Every quorum of two members needs that partner.
func TestSeatReplacesStoppedLane(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
				s.startNodes()
				lane := s.getLaneCluster(collection, 2)
				for _, host := range s.listOrdererHosts(lane) {
					if isPaused {
						host.Pause()
					} else {
						host.Crash()
					}
				}
				s.requireLaneLatency(s.runLaneLoad(collection, 2*time.Second, 1), time.Second)
				if !isPaused {
					s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1), maxLaneLatency)
				}
				// The seat alone supplies the returning cluster.
				s.stopCompany(1)
				for _, host := range s.listOrdererHosts(lane) {
					host.Resume()
					s.GetNode(host.GetID()).Restart()
				}
				s.runUntil("the catch-up", func() bool { return s.getStatus(lane.Orderer(0), collection).Height == s.getTip(collection).Height })
				s.restartNodes()
			}, "a+b")
		})
	}
}

// An origin sends its batches only to the leader's member, or to every other one. That must cost neither the leader's term nor others' latency.
func TestPartialLaneCopiesAreRepaired(t *testing.T) {
	for _, reachesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("reaches leader=", reachesLeader), func(t *testing.T) {
			runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
				leader := s.getLeader(collection, 1).Cluster().Company
				company := s.findOtherMember(collection, leader)
				z := s.makeFaulty(ledger.ClusterID{Company: company, Shard: s.getLaneCluster(collection, leader).Shard}.Orderer(0))
				s.startNodes()
				s.AvoidedOrderers = []ledger.NodeID{z.ID}
				z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool { return message.GetBatchFetch() == nil }
				var latencies []time.Duration
				const batchCount = 20
				for range batchCount {
					batches := &wire.Batches{Batches: [][]byte{wire.Encode(z.BuildJunkBatch(collection, 100))}, Fanout: wire.Fanout_FANOUT_TO_RELAY, InLane: true}
					digest := ledger.ComputeBatchDigest(batches.Batches[0])
					for _, member := range s.GetCommittee(collection).Members {
						if member != company && (member == leader) == reachesLeader {
							relay := ledger.ClusterID{Company: member, Shard: z.ID.Cluster().Shard}.Orderer(1)
							z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: batches}}, relay)
						}
					}
					s.runFor(20 * time.Millisecond)
					overdue := &wire.Batches{Digests: digest[:], Overdue: true, InLane: true, LaneSection: uint32(z.ID.Cluster().Shard)}
					if !reachesLeader {
						z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: overdue}}, z.ListOtherVoters(collection)...)
					}
					latencies = append(latencies, s.awaitReceipt(s.submitAdd(leader, collection, 0)))
				}
				s.runFor(time.Second)
				tip := s.getTip(collection)
				s.requireTrue(tip.Term == 1 && tip.GetLastPosition() >= 2*batchCount, "the log has term %d and position %d", tip.Term, tip.GetLastPosition())
				slices.Sort(latencies)
				s.requireTrue(latencies[batchCount-2] < maxLaneLatency, "the origin has delayed more than one other transaction: %v", latencies)
			}, "a+b+c+d")
		})
	}
}

// A relay passes nothing on. The origins must turn to another one.
func TestSilentLaneRelayIsReplaced(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		z := s.makeFaulty(s.getLaneCluster(collection, 2).Orderer(0))
		s.startNodes()
		for index := 1; index < s.Parameters.OrdererCount(); index++ {
			s.AvoidedOrderers = append(s.AvoidedOrderers, ledger.ClusterID{Company: 1, Shard: z.ID.Cluster().Shard}.Orderer(index))
		}
		z.OnReceive = func(_ ledger.NodeID, message *wire.Message) bool { return z.DropIf(message.GetBatches() != nil) }
		s.requireLaneLatency(s.runLaneLoad(collection, 6*time.Second, 1), time.Second)
		s.requireTrue(s.countActs(ledger.RoleOrderer) > 0, "the faulty orderer was no relay")
		foreignCount := s.countForeignBodies(collection)
		s.requireLaneLatency(s.runLaneLoad(collection, time.Second, 1), maxLaneLatency)
		s.requireTrue(*foreignCount == 0, "voters still fetch bodies, in %d messages", *foreignCount)
	}, "a+b")
}

// The puts arrive four times as fast as the uplink carries them, at the orderers of both shards.
// Format 4 sends them to the seats.
func TestLaneBatchesCrossEachSlowLinkOnce(t *testing.T) {
	const putCount = 32
	for _, format := range []ledger.Format{ledger.Format4, ledger.CurrentFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			topology := newBandwidthTopology("a+b+c")
			if topology.ShardCount = 2; format != ledger.CurrentFormat {
				topology.Format = format
			}
			runSeed(t, 0, topology, func(s *scenario) {
				collection := s.FindCollection("a+b+c")
				s.startNodes()
				s.awaitReceipt(s.submitAdd(1, collection, 0))
				countBytes, load := s.limitUplinks(collection, 100), s.newLargeValueLoad(collection)
				load.sendPuts(putCount, 100)
				load.awaitAnswers()
				s.requireTerm(collection, 1)
				neededBytes := 2 * putCount * ledger.MaxValueBytes
				t.Logf("the uplinks carried %d bytes, of %d needed", countBytes(), neededBytes)
				s.requireTrue(load.rejectionCount == 0 && countBytes() < neededBytes*5/4,
					"%d rejections, and the uplinks carried %d bytes, of %d needed", load.rejectionCount, countBytes(), neededBytes)
			})
		})
	}
}

// Every voter needs a cross-shard body. In a busy collection it gets that from the origin's relay, and not from the leader.
func TestBusyCrossShardBatchesBypassTheLeader(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.BusyBytesPerSecond = 1
		s.startNodes()
		runCrossLoad := func() (transactions []*sim.Transaction) {
			for range 20 {
				for company := range ledger.CompanyID(4) {
					transactions = append(transactions, s.submitAdd(company+1, collection, 0, 1))
				}
				s.runFor(50 * time.Millisecond)
			}
			return transactions
		}
		s.awaitMaxLatency(runCrossLoad())
		repairCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return len(message.GetProposal().GetBatches()) > 0 || message.GetBatchFetch() != nil
		})
		s.requireLaneLatency(runCrossLoad(), maxLaneLatency)
		s.requireTrue(*repairCount == 0, "%d proposals had bodies, or voters fetched them", *repairCount)
		leader := s.GetNode(s.getLeader(collection, 1))
		leader.Crash(sim.KillProcess)
		s.AvoidedOrderers = []ledger.NodeID{leader.ID}
		s.requireLaneLatency(runCrossLoad(), time.Second)
		s.restartNodes()
	}, "a+b+c+d")
}

// measureDeliveryLag returns the longest time from the first delivery of a block anywhere to that by f+1 orderers of cluster.
func (s *scenario) measureDeliveryLag(collection *ledger.Collection, cluster ledger.ClusterID) *time.Duration {
	maxLag, firstTimes, delivererCounts := new(time.Duration), map[uint64]time.Duration{}, map[uint64]int{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		header, err := s.Parameters.ParseHeader(collection, message.GetDelivery().GetHeader())
		if err != nil || to.Role() != ledger.RoleFilter {
			return
		}
		firstTimes[header.Height] = cmp.Or(firstTimes[header.Height], s.Network.GetElapsed())
		if from.Cluster() == cluster {
			if delivererCounts[header.Height]++; delivererCounts[header.Height] == s.Parameters.OrdererFaults+1 {
				*maxLag = max(*maxLag, s.Network.GetElapsed()-firstTimes[header.Height])
			}
		}
	})
	return maxLag
}

// The quorum does not need the member whose relay pauses. Its lag would make its reads of the collection stale.
func TestPausedRelayHardlyDelaysItsMember(t *testing.T) {
	for _, isSeat := range []bool{false, true} {
		t.Run(fmt.Sprint("seat=", isSeat), func(t *testing.T) {
			runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
				s.startNodes()
				leader := s.getLeader(collection, 1).Cluster().Company
				cluster := s.getLaneCluster(collection, s.findOtherMember(collection, leader))
				if isSeat {
					cluster.Shard = 1 - cluster.Shard
				}
				s.runLaneLoad(collection, time.Second, leader)
				lag, foreignCount := s.measureDeliveryLag(collection, cluster), s.countForeignBodies(collection)
				noticeCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return message.GetLane().GetMissedBatch() })
				relay := s.GetNode(cluster.Orderer(2)).Host
				relay.Pause()
				s.runLaneLoad(collection, time.Second, leader)
				s.requireTrue(*noticeCount > 0 && *foreignCount == 0, "%d notices of missed batches, and %d bodies for another shard", *noticeCount, *foreignCount)
				s.requireTrue(*lag < 60*time.Millisecond, "the cluster has lagged by %v, expected under 60ms", *lag)
				*noticeCount = 0
				s.runLaneLoad(collection, time.Second, leader)
				s.requireTrue(*noticeCount == 0, "the origins still use the paused relay")
				relay.Resume()
			}, "a+b+c+d")
		})
	}
}

// Each batch costs every orderer of its lane messages, and one that closes just after a proposal waits for a second interval.
func TestBusyOriginsCloseOneBatchPerBlock(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.BusyBytesPerSecond = 100 << 10
		s.startNodes()
		runLoad := func(duration time.Duration) []*sim.Transaction {
			transactions, err := s.RunOpenLoad(1000, duration, func() []*sim.Transaction {
				return []*sim.Transaction{s.submitAdd(ledger.CompanyID(1+s.Random.IntN(2)), collection, 0)}
			})
			s.requireNoError(err)
			return transactions
		}
		runLoad(2 * time.Second)
		firstHeight := s.getTip(collection).Height
		batchCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return message.GetBatches().GetFanout() == wire.Fanout_FANOUT_TO_RELAY
		})
		transactions := runLoad(time.Second)
		tip, originCount := s.getTip(collection), 2*s.Parameters.OrdererCount()
		blockCount := int(tip.Height - firstHeight)
		s.requireTrue(*batchCount > 0 && *batchCount <= (blockCount+1)*originCount, "%d origins closed %d batches for %d blocks", originCount, *batchCount, blockCount)
		s.awaitMaxLatency(transactions)
		median, period := s.MeasureLatency(transactions).Median, time.Duration(tip.PeriodMs)*time.Millisecond
		s.requireTrue(median < period/2+20*time.Millisecond, "the median latency is %v, with a period of %v", median, period)
	}, "a+b")
}

// No block is delivered while the leader pauses, so the collection cannot become busy.
func TestOriginWithBacklogUsesItsLane(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		s.startNodes()
		leader := s.getLeader(collection, 1)
		s.AvoidedOrderers = []ledger.NodeID{leader}
		leaderBytes := 0
		laneCount := s.countMessages(func(_, to ledger.NodeID, message *wire.Message) bool {
			if batches := message.GetBatches(); to == leader && !batches.GetInLane() {
				leaderBytes += batches.SizeVT()
			}
			return message.GetBatches().GetInLane()
		})
		s.GetNode(leader).Host.Pause()
		transactions := s.runOpenLoad(collection, 5000, 100*time.Millisecond)
		maxBytes := s.Parameters.OrdererCount() * 10 << 10
		s.requireTrue(*laneCount > 0 && leaderBytes < maxBytes, "%d messages in a lane, and %d bytes for the leader, expected under %d", *laneCount, leaderBytes, maxBytes)
		s.GetNode(leader).Host.Resume()
		s.awaitMaxLatency(transactions)
	}, "a+b+c+d")
}

// The origin is outside its company's seat, and has no connection to the other seats yet.
func TestFollowersCrossShardBatchCrossesEachSlowLinkOnce(t *testing.T) {
	const putCount = 7
	t.Parallel()
	topology := newBandwidthTopology("a+b+c+d")
	topology.ShardCount = 2
	runSeed(t, 0, topology, func(s *scenario) {
		collection := s.FindCollection("a+b+c+d")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		countBytes, c := s.limitUplinks(collection, 10), s.newRawClient(1, 0)
		draft := c.newDraft("large", buildLargePuts(putCount)...)
		draft.Cluster = s.getLaneCluster(collection, 1)
		c.sendDraft(collection, draft)
		s.runFor(20 * time.Second)
		neededBytes := 3 * putCount * ledger.MaxValueBytes
		s.requireTrue(draft.IsCrossShard && s.getTip(collection).GetLastPosition() == 2, "no cross-shard batch has committed")
		s.requireTrue(countBytes() < neededBytes*5/4, "the uplinks carried %d bytes, of %d needed", countBytes(), neededBytes)
	})
}

// A relay in the leader's member passes on batches in the names of all partners' origins, which no other member gets.
func TestRelayThatNamesOtherOriginsDelaysBlocksByOneFetch(t *testing.T) {
	runLaneScenario(t, func(s *scenario, collection *ledger.Collection) {
		leader := s.getLeader(collection, 1).Cluster().Company
		lane := s.getLaneCluster(collection, leader)
		z := s.makeFaulty(lane.Orderer(0))
		s.startNodes()
		s.AvoidedOrderers = []ledger.NodeID{z.ID}
		partner := ledger.ClusterID{Company: s.findOtherMember(collection, leader), Shard: lane.Shard}
		var transactions []*sim.Transaction
		for index := range 40 {
			envelope := &wire.Envelope{Collection: uint64(collection.ID), Company: uint32(partner.Company), Shard: uint32(partner.Shard), TransactionCount: 1}
			batch := &wire.Batch{
				Origin: uint32(partner.Orderer(index % s.Parameters.OrdererCount())), BaseHeight: z.GetDeliveredHeight(collection),
				Submissions: [][]byte{ledgertest.BuildSubmission(z.Directory.Suite, envelope, uint64(index), make([]byte, 100))},
			}
			relayed := &wire.Batches{Batches: [][]byte{wire.Encode(batch)}, Fanout: wire.Fanout_FANOUT_FROM_RELAY, InLane: true}
			z.Inject(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Batches{Batches: relayed}}, s.Parameters.ListOrderers(lane)[1:]...)
			s.runFor(10 * time.Millisecond)
			transactions = append(transactions, s.submitAdd(partner.Company, collection, 0))
			s.runFor(90 * time.Millisecond)
		}
		s.requireLaneLatency(transactions, maxLaneLatency)
		s.requireTrue(s.getTip(collection).GetLastPosition() >= 80, "the relay's batches were not ordered")
		s.requireTerm(collection, 1)
	}, "a+b+c+d")
}
