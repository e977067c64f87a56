package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// hasFinalizeVotes reports whether message carries finalize votes or a finalization in collection.
func hasFinalizeVotes(collection *ledger.Collection, message *wire.Message) bool {
	all := append([]*wire.Votes{message.GetVotes(), message.GetProposal().GetParentCertificate(), message.GetTermStart().GetCertificate()},
		message.GetStatus().GetCertificates()...)
	for _, block := range message.GetBlocks().GetBlocks() {
		all = append(all, block.Certificate)
	}
	return message.Collection == uint64(collection.ID) &&
		slices.ContainsFunc(all, func(votes *wire.Votes) bool { return votes.GetKind() == wire.VoteKind_VOTE_KIND_FINALIZE })
}

// Z alone assembles Y's commit certificate, X records that position, and power
// fails. Y restarts with only votes on disk, and must commit the same block.
func TestExecution08CertificateKnownOnlyToFaultyOrdererSurvivesPowerLoss(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("Z shares it with its cluster: ", isShared), func(t *testing.T) {
			runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) { runExecution08(s, isShared) })
		})
	}
}

func runExecution08(s *scenario, isShared bool) {
	y, x := s.FindCollection("a+b"), s.FindCollection("a")
	z := s.makeFaulty(s.getLeader(x, 1))
	s.startNodes()
	s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
		return hasFinalizeVotes(y, message) && to != z.ID && (!isShared || to.Cluster() != z.ID.Cluster())
	}
	proposalsOfY, proposalsOfX := s.recordProposals(y), s.recordProposals(x)
	s.submitAdd(1, y, 0)
	s.runUntil("Z to commit", func() bool {
		status := s.getStatus(z.ID, y)
		return status.Height > 0 || strings.Contains(status.WaitingFor, "attestations")
	})
	block := (*proposalsOfY)[0]
	z.setVariant(byzantine.NewHeaderForgery(func(collection *ledger.Collection, header *wire.Header) {
		if collection == z.Directory.FindCollection(x.ID) {
			header.DependencyHeights[0], header.DependencyPositions[0] = block.Height, block.GetLastPosition()
		}
	}))
	read := s.submitCopy(1, x, y)
	s.runUntil("a commit in X", func() bool { return s.getTip(x).GetLastPosition() > 0 })
	s.requireTrue((*proposalsOfX)[0].DependencyHeights[0] == block.Height, "Z did not propose the position")
	// Voters record a position only once their own company holds its block.
	s.requireTrue(s.isCommitted(x, (*proposalsOfX)[0]) == isShared && s.isCommitted(y, block) == isShared, "X recorded %v", s.getTip(x).DependencyHeights)
	for _, id := range s.Parameters.ListOrderers(y.Committee[1]) {
		s.requireTrue(s.getStatus(id, y).Height == 0, "%s has more than votes", id)
	}

	s.losePower()
	s.isDropped = nil
	z.variant = s.findVariant(ledger.RoleOrderer, "silent")
	s.restartNodes()
	s.requireNoError(s.AwaitReceipts())
	s.requireTrue(s.isCommitted(y, block), "Y lost the block that Z holds a certificate for")
	s.requireTrue(!isShared || read.Receipt.DependencyPositions[0] == block.GetLastPosition(), "X read at %v", read.Receipt.DependencyPositions)
}

// A leader change outlasts the freshness bound while a certified block is pending.
func TestExecution09CertifiedBlockCommitsWithStaleVector(t *testing.T) {
	runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
		y, x := s.FindCollection("a+b"), s.FindCollection("a")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, x, 0))
		s.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
			return hasFinalizeVotes(x, message) || message.Collection == uint64(x.ID) && message.GetTermStart() != nil
		}
		proposals := s.recordProposals(x)
		read := s.submitCopy(1, x, y)
		s.runUntil("a finalize vote, which follows the notarization", s.isAfterMessage(func(m *wire.Message) bool { return hasFinalizeVotes(x, m) }))
		pending := (*proposals)[0]
		for range 8 {
			s.awaitReceipt(s.submitAdd(2, y, 0))
			s.runFor(500 * time.Millisecond)
		}
		s.requireTrue(!s.isCommitted(x, pending) && s.getStatus(s.getLeader(x, 1), x).Term > 1, "no leader change is pending")

		s.isDropped = nil
		s.awaitReceipt(read)
		s.requireTrue(s.isCommitted(x, pending) && read.Receipt.DependencyPositions[0] == 0, "the certified block was replaced")
		s.runUntil("the new leader's block", func() bool { return s.getTip(x).Term > 1 })
		s.requireTrue(s.getTip(x).DependencyHeights[0] == s.getTip(y).Height, "the new leader recorded %v", s.getTip(x).DependencyHeights)
	})
}

// isAfterMessage returns a condition that holds once a selected message has been sent.
func (s *scenario) isAfterMessage(isSelected func(*wire.Message) bool) func() bool {
	count := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool { return isSelected(message) })
	return func() bool { return *count > 0 }
}

// A client sends the minimum 2^60, and Z offers it to every voter. No leader may be replaced for it.
func TestExecution10UnreachableMinimumReplacesNoLeader(t *testing.T) {
	runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
		y, x := s.FindCollection("a+b"), s.FindCollection("a")
		z := s.makeFaulty(x.Committee[0].Orderer(1 + s.getLeader(x, 1).Index()%3))
		s.startNodes()
		c := s.newRawClient(1, 0)
		complaintCount := s.countMessages(func(_, _ ledger.NodeID, message *wire.Message) bool {
			return message.GetVotes().GetKind() == wire.VoteKind_VOTE_KIND_COMPLAIN
		})
		for range 10 {
			draft := c.newDraft("payment", newPayment(c.findKey(0)))
			draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(y.ID), Position: 1 << 60}}
			z.InjectSubmission(x, c.sendDraft(x, draft).Encoded)
			s.awaitReceipt(s.submitAdd(1, x, 0))
			s.runFor(time.Second)
		}
		expected := slices.Repeat([]wire.RejectionReason{wire.RejectionReason_REJECTION_REASON_MINIMUM_NOT_REACHED}, 10)
		s.requireTrue(slices.Equal(c.rejections, expected), "the client got %v", c.rejections)
		s.requireTrue(*complaintCount == 0 && s.getTip(x).Term == 1, "%d complaints, term %d", *complaintCount, s.getTip(x).Term)
		c.requireValue(x, c.findKey(0), "")
	})
}

// Leader Z ignores an honest minimum, within the freshness bound.
func TestExecution10LeaderThatIgnoresMinimumIsReplaced(t *testing.T) {
	runScenario(t, newTopology(1, "a+b", "a"), func(s *scenario) {
		y, x := s.FindCollection("a+b"), s.FindCollection("a")
		z := s.makeFaulty(s.getLeader(x, 1))
		s.startNodes()
		write := s.submitAdd(1, y, 0)
		s.awaitReceipt(write)
		z.setVariant(byzantine.NewHeaderForgery(func(_ *ledger.Collection, header *wire.Header) {
			clear(header.DependencyHeights)
			clear(header.DependencyPositions)
		}))
		proposals := s.recordProposals(x)
		read := s.submitCopy(1, x, y)
		s.awaitReceipt(read)
		forged := (*proposals)[0]
		s.requireTrue(forged.CountTransactions() == 1 && forged.DependencyPositions[0] == 0, "Z proposed %v", forged)
		s.requireTrue(!s.isCommitted(x, forged) && s.getTip(x).Term > 1, "the block below the minimum committed, or Z still leads")
		s.requireTrue(read.Receipt.DependencyPositions[0] >= write.Receipt.Position, "the client did not read its own write")
	})
}

// A company learns the certificate of all:p and is partitioned before the data
// arrives. Its private collection continues.
func TestExecution12PrivateCollectionContinuesWithoutCertifiedData(t *testing.T) {
	runScenario(t, newTopology(1, "a+b+c+d", "a", "b"), func(s *scenario) {
		all, private, target := s.FindCollection("a+b+c+d"), s.FindCollection("a"), ledger.CompanyID(1)
		if s.getLeader(all, 1).Cluster().Company == target {
			private, target = s.FindCollection("b"), 2
		}
		s.startNodes()
		held := s.submitAdd(3, all, 0)
		s.awaitReceipt(held)
		s.runFor(time.Second)
		s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
			return to.Cluster().Company == target && message.Collection == uint64(all.ID) && (message.GetProposal() != nil || message.GetBlocks() != nil)
		}
		s.awaitReceipt(s.submitAdd(3, all, 0))
		s.runUntil("every orderer of the company to hold the certificate alone", func() bool {
			return !slices.ContainsFunc(s.Parameters.ListOrderers(private.Committee[0]), func(id ledger.NodeID) bool {
				return !strings.Contains(s.getStatus(id, all).WaitingFor, "blocks 2 to")
			})
		})
		var inside, outside []*simnet.Host
		for _, host := range s.Network.ListHosts() {
			if host.GetID().Cluster().Company == target {
				inside = append(inside, host)
			} else {
				outside = append(outside, host)
			}
		}
		s.Network.Partition(inside, outside, simnet.PartitionSilent)
		for range 10 {
			read := s.submitCopy(target, private, all)
			latency := s.awaitReceipt(read)
			s.requireTrue(latency < maxFaultFreeLatency && read.Receipt.DependencyPositions[0] == held.Receipt.Position,
				"a read took %v at %v", latency, read.Receipt.DependencyPositions)
			s.runFor(500 * time.Millisecond)
		}
	})
}

// Each rule for a dependency vector rejects a block that breaks only that rule.
func TestLeaderWithInvalidVectorIsReplaced(t *testing.T) {
	for _, name := range []string{"stale-dependencies", "non-closed-dependencies", "invented-dependencies"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newTopology(1, "a+b+c", "a+b", "a"), func(s *scenario) {
				all, pair, private := s.FindCollection("a+b+c"), s.FindCollection("a+b"), s.FindCollection("a")
				z := s.makeFaulty(s.getLeader(private, 1))
				s.startNodes()
				z.setVariant(s.findVariant(ledger.RoleOrderer, name))
				s.awaitReceipt(s.submitAdd(1, private, 0))
				// Other companies write, so that no minimum names the new positions.
				var last *sim.Transaction
				for _, collection := range []*ledger.Collection{all, pair} {
					last = s.submitAdd(2, collection, 0)
					s.awaitReceipt(last)
					s.runFor(100 * time.Millisecond)
				}
				// This read makes the pair's vector name the write, so closure requires it too.
				s.awaitReceipt(s.submitCopy(2, pair, all))
				s.runFor(100 * time.Millisecond)
				if name == "stale-dependencies" {
					s.runFor(2 * time.Second)
				}
				read := s.submitCopy(1, private, pair)
				s.awaitReceipt(read)
				s.requireTrue(s.countActs(ledger.RoleOrderer) > 0 && s.getTip(private).Term > 1, "Z forged nothing, or still leads")
				s.requireTrue(*read.Entry.SourcePosition >= last.Receipt.Position, "read at position %d", *read.Entry.SourcePosition)
			})
		})
	}
}
