package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// maxFaultFreeLatency is below every timeout, so a transaction within it waited for none.
const maxFaultFreeLatency = 50 * time.Millisecond

// runSteadyLoad submits one transaction of each member to each shard every 50 ms, and returns them.
func (s *scenario) runSteadyLoad(collection *ledger.Collection, duration time.Duration) (transactions []*sim.Transaction) {
	const interval = 50 * time.Millisecond
	for range duration / interval {
		for _, seat := range collection.Committee {
			for shard := range s.Parameters.ShardCount {
				transactions = append(transactions, s.submitAdd(seat.Company, collection, shard))
			}
		}
		s.runFor(interval)
	}
	return transactions
}

// awaitMaxLatency returns the highest latency of transactions.
func (s *scenario) awaitMaxLatency(transactions []*sim.Transaction) (latency time.Duration) {
	for _, t := range transactions {
		latency = max(latency, s.awaitReceipt(t))
	}
	return latency
}

// Leader Z withholds one shard's batch from some voters. World.Finish requires every block on every honest disk.
func TestExecution04WithheldBatchReachesEveryVoter(t *testing.T) {
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startNodes()
		// Z can notarize a block without the targets, one in each cluster.
		isTarget := func(id ledger.NodeID) bool { return id.Index() == s.getFollowingOrderer(z.ID).Index() }
		z.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
			if proposal := message.GetProposal(); proposal != nil && isTarget(to) {
				proposal.Batches = slices.DeleteFunc(proposal.Batches, func(encoded []byte) bool {
					batch, err := s.Parameters.ParseBatch(collection, encoded)
					return !z.DropIf(err == nil && batch.Section == 1)
				})
			}
			return message.GetBlocks() == nil
		}
		proposals := s.recordProposals(collection)
		var targetVotes []ledger.Hash
		s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
			if votes := message.GetVotes(); isTarget(from) && votes.GetKind() == wire.VoteKind_VOTE_KIND_NOTARIZE && len(votes.Signatures) == 1 {
				targetVotes = append(targetVotes, ledger.Hash(votes.BlockHash))
			}
		})
		// The origin is no voter, so a target has no copy of its own.
		company := collection.Committee[slices.IndexFunc(collection.Committee, func(c ledger.ClusterID) bool { return c.Shard == 0 })].Company
		s.awaitReceipt(s.submitAdd(company, collection, 1))
		block := (*proposals)[0]
		s.requireTrue(s.countActs(ledger.RoleOrderer) > 0 && s.isCommitted(collection, block), "Z withheld nothing from a committed block")
		s.requireTrue(!slices.Contains(targetVotes, block.Hash), "a voter voted for a block whose batch it lacks")
		s.requireNoError(s.AwaitConvergence())
		s.requireTrue(s.Counters["event/block fetched"] > 0, "no target fetched the block")
	})
}

// Z equivocates, with its twin, in both halves of a partition. The world's monitor requires one chain.
func TestExecution04TwinsInPartitionCommitOneChain(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z := s.GetNode(s.getLeader(collection, 1))
		s.requireTrue(z.MakeByzantine(byzantine.NewTwin), "%s exceeds the fault bound", z.ID)
		twinStore := z.Store.Clone()
		s.Start()
		twin := s.Network.AddHost(z.ID, func(env node.Env) (node.Machine, error) {
			return byzantine.NewTwin(env, z.Config, s.GetDirectory(1), twinStore)
		})
		s.runFor(time.Second)
		getHost := func(offset int) *simnet.Host {
			return s.GetNode(firstCluster.Orderer((z.ID.Index() + offset) % 4)).Host
		}
		proposals := s.recordProposals(collection)
		// The quorum moves from the twin's half to Z's.
		for _, halves := range [][2][]*simnet.Host{
			{{z.Host, getHost(1)}, {twin, getHost(2), getHost(3)}},
			{{z.Host, getHost(1), getHost(2)}, {twin, getHost(3)}},
		} {
			height := s.getTip(collection).Height
			s.Network.Partition(halves[0], halves[1], simnet.PartitionSilent)
			s.runSteadyLoad(collection, 3*time.Second)
			s.requireTrue(s.getTip(collection).Height > height, "the half with a quorum committed nothing")
			s.Network.Heal()
		}
		s.requireTrue(slices.ContainsFunc(*proposals, func(a *ledger.Header) bool {
			return slices.ContainsFunc(*proposals, func(b *ledger.Header) bool { return a != b && a.Term == b.Term && a.Height == b.Height })
		}), "Z and its twin never proposed for the same round")
	})
}

// Two Byzantine orderers from different clusters complain forever. The leader stays.
func TestExecution13PerpetualComplaintsReplaceNoLeader(t *testing.T) {
	require.SkipIfShort(t)
	for _, name := range []string{"a+b", "a+b+c+d"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, name), func(s *scenario) {
				collection := s.FindCollection(name)
				for _, cluster := range collection.Committee {
					s.GetNode(cluster.Orderer(s.getFollowingOrderer(s.getLeader(collection, 1)).Index())).RunVariants(0, s.findVariant(ledger.RoleOrderer, "complain"))
				}
				s.startNodes()
				complainers := map[ledger.ClusterID]int{}
				s.SendObservers = append(s.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
					if message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN {
						complainers[from.Cluster()]++
					}
				})
				latency := s.awaitMaxLatency(s.runSteadyLoad(collection, 5*time.Second))
				s.requireTrue(len(complainers) == len(collection.Committee), "complaints came from %v", complainers)
				s.requireTrue(s.getTip(collection).Term == 1 && latency < maxFaultFreeLatency, "term %d, latency %v", s.getTip(collection).Term, latency)
			})
		})
	}
}

func TestCensoringLeaderIsReplaced(t *testing.T) {
	require.SkipIfShort(t)
	for _, test := range []struct{ collection, target string }{{"a", "client"}, {"a+b", "client"}, {"a+b", "company"}, {"a+b+c+d", "company"}} {
		t.Run(test.target+" in "+test.collection, func(t *testing.T) {
			runScenario(t, newTopology(2, test.collection), func(s *scenario) {
				collection := s.FindCollection(test.collection)
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startNodes()
				z.setVariant(s.findVariant(ledger.RoleOrderer, "censor-"+test.target))
				// The other clients keep the leader committing blocks.
				stopLoad := s.StartLoad(20 * time.Millisecond)
				transactions := s.runSteadyLoad(collection, 1500*time.Millisecond)
				s.requireTrue(s.countActs(ledger.RoleOrderer) > 0 && s.getTip(collection).Term > 1, "Z censored nothing, or still leads")
				s.awaitMaxLatency(transactions)
				stopLoad()
			})
		})
	}
}

// The leader raises its delay slowly, so that adaptive timeouts could learn to tolerate it.
func TestPersistentlySlowLeaderIsReplaced(t *testing.T) {
	require.SkipIfShort(t)
	const maxToleratedDelay = 700 * time.Millisecond
	for _, name := range []string{"a", "a+b", "a+b+c+d"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, name), func(s *scenario) {
				collection := s.FindCollection(name)
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startNodes()
				var delay time.Duration
				for s.getTip(collection).Term <= 1 {
					s.requireTrue(delay <= maxToleratedDelay, "Z still leads with a delay of %v per block", delay)
					delay += 50 * time.Millisecond
					z.setVariant(byzantine.NewSlowLeader(delay))
					s.runSteadyLoad(collection, time.Second)
				}
				s.requireTrue(s.countActs(ledger.RoleOrderer) > 0, "Z delayed nothing")
				s.requireNoError(s.AwaitReceipts())
				latency := s.awaitMaxLatency(s.runSteadyLoad(collection, time.Second))
				s.requireTrue(latency < maxFaultFreeLatency, "latency is %v under the next leader", latency)
			})
		})
	}
}

// The leader commits every block promptly, but holds each batch a little longer
// than the last. It holds only those of origins outside the committee, which no voter times.
func TestLeaderThatHoldsBatchesIsReplaced(t *testing.T) {
	require.SkipIfShort(t)
	const maxToleratedDelay = time.Second
	for _, name := range []string{"a", "a+b"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(2, name), func(s *scenario) {
				collection := s.FindCollection(name)
				z := s.makeFaulty(s.getLeader(collection, 1))
				s.startNodes()
				var delay time.Duration
				z.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
					batches, _ := s.Parameters.ParseBatches(collection, message.GetBatches().GetBatches())
					isHeld := slices.ContainsFunc(batches, func(b *ledger.Batch) bool { return !slices.Contains(collection.Committee, b.Origin.Cluster()) })
					// In a private collection, such batches reach the leader as availability votes.
					isHeld = isHeld || message.GetAvailability() != nil
					if isHeld {
						z.Env.NewTimer(func() { z.Honest.HandleMessage(from, message) }).Reset(delay)
					}
					return z.DropIf(isHeld)
				}
				for s.getTip(collection).Term <= 1 {
					s.requireTrue(delay <= maxToleratedDelay, "Z still leads with a delay of %v per batch", delay)
					delay += 50 * time.Millisecond
					s.runSteadyLoad(collection, time.Second)
				}
				s.requireTrue(s.countActs(ledger.RoleOrderer) > 0, "Z held no batch")
			})
		})
	}
}

// Z claims again and again that a voter has lost its disk, which normally ends the term.
func TestPerpetualRecoveryBatchesDoNotStallCollection(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(1, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.GetNode(firstCluster.Orderer(0)).RunVariants(0, s.findVariant(ledger.RoleOrderer, "recovery-batches"))
		s.startNodes()
		latency := s.awaitMaxLatency(s.runSteadyLoad(collection, 15*time.Second))
		term := s.getTip(collection).Term
		s.requireTrue(term > 1 && term <= 5 && latency < maxFaultFreeLatency, "term %d, latency %v", term, latency)
	})
}
