package scenarios

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

// The supplier's orderer Z injects maker B's validly signed read into maker A's collection with the supplier.
func TestExecution02InjectedReadOfRivalReturnsNothing(t *testing.T) {
	runScenario(t, newTopology(1, "supplier+a", "supplier+b"), func(s *scenario) {
		const supplier, makerA, makerB = 1, 2, 3
		target, own := s.FindCollection("supplier+a"), s.FindCollection("supplier+b")
		z := s.makeFaulty(ledger.ClusterID{Company: supplier}.Orderer(3))
		s.startNodes()
		owner, rival := s.newRawClient(makerA, 0), s.newRawClient(makerB, 0)
		key := owner.findKey(0)
		owner.awaitApplied(owner.sendDraft(target, owner.newDraft("order", newPayment(key))), 0)

		// A read that B sealed for its own collection is refused as it is, and does not decrypt once relabeled.
		sealed := rival.sealDraft(own, rival.newDraft("read", newRead(0, key)))
		z.InjectBatch(target, &wire.Batch{Origin: uint32(z.ID), Submissions: [][]byte{sealed.Encoded}})
		relabeled := z.RelabelSubmission(sealed.Encoded, func(e *wire.Envelope) { e.Collection, e.Company = uint64(target.ID), supplier })
		z.InjectSubmission(target, relabeled)
		s.runFor(time.Second)
		s.requireTrue(s.isReported(z.ID) && s.getTip(target).GetLastPosition() == 2, "expected a report of Z, and only the relabeled read in the log")
		s.requireTrue(len(rival.listReceipts(ledger.ComputeSubmissionID(relabeled))) == 0, "the relabeled read has a reply")

		// With the collection's public key from Z, B seals a read that the supplier's cluster answers.
		draft := rival.newDraft("read", newRead(0, key))
		draft.Cluster.Company = supplier
		sealed = rival.sealDraft(target, draft)
		z.InjectSubmission(target, sealed.Encoded)
		rival.awaitNotExecuted(sealed, 0, wire.Reason_REASON_UNAUTHORIZED)

		// The supplier's executors hold both collections, but one is no dependency of the other.
		sealed = rival.sendDraft(own, rival.newDraft("read", newRead(target.ID, key)))
		rival.awaitOutcome(sealed, 0, wire.Verdict_VERDICT_REFUSED, wire.Reason_REASON_NOT_A_DEPENDENCY)
		owner.requireValue(target, key, "1")
	})
}

// Leader Z stamps a block next year to expire duplicate records, then replays a payment. A retry names another shard.
func TestExecution03FutureTimestampAndReplayPayOnce(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		const year = 365 * 24 * time.Hour
		collection := s.FindCollection("a")
		z := s.makeFaulty(s.getLeader(collection, 1))
		s.startNodes()
		c := s.newRawClient(1, 0)
		// Z can replay a single-shard payment only in its own cluster.
		key := c.findKey(z.ID.Cluster().Shard)
		draft := c.newDraft("payment", newPayment(key))
		payment := c.sendDraft(collection, draft)
		original := c.awaitApplied(payment, 0)

		proposals := s.recordProposals(collection)
		z.setVariant(byzantine.NewHeaderForgery(func(_ *ledger.Collection, header *wire.Header) {
			header.TimestampNs += int64(year)
			header.LogTimeOffsetNs = s.getTip(collection).GetLogTimeNs() + int64(ledger.MaxLogTimeStep) - header.TimestampNs
		}))
		z.InjectSubmission(collection, payment.Encoded)
		replayed := c.awaitApplied(payment, 1)
		forged := (*proposals)[0]
		s.requireTrue(forged.TimestampNs > s.Network.Now().Add(year/2).UnixNano() && forged.CountTransactions() == 1, "Z proposed %v", forged)
		s.requireTrue(!s.isCommitted(collection, forged) && s.getTip(collection).Term > 1, "the forged block committed, or Z still leads")
		s.requireTrue(replayed.Position == original.Position, "the replay has position %d, expected %d", replayed.Position, original.Position)

		for _, isCrossShard := range []bool{false, true} {
			draft.Cluster.Shard, draft.IsCrossShard = 1-z.ID.Cluster().Shard, isCrossShard
			c.awaitNotExecuted(c.sendDraft(collection, draft), 0, wire.Reason_REASON_MISPLACED)
		}
		c.requireValue(collection, key, "1")
	})
}

// A session is first seen by shard 0 and then used in a cross-shard transaction. A
// submission is replayed after its expiry. No key and nonce may encrypt two different replies.
func TestExecution05SessionSpansShardsAndNeverReusesNonce(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z := s.makeFaulty(s.getFollowingOrderer(s.getLeader(collection, 1)))
		s.startNodes()
		c := s.newRawClient(1, 0)
		local := c.sendDraft(collection, c.newDraft("local", newPayment(c.findKey(0))))
		c.awaitApplied(local, 0)
		draft := c.newDraft("cross", newPayment(c.findKey(1)), newPayment(c.findKey(0)))
		draft.Expiry = s.Network.Now().Add(3 * time.Second)
		s.requireTrue(draft.IsCrossShard && draft.Cluster.Shard == 1, "shard %d replies, expected 1", draft.Cluster.Shard)
		cross := c.sendDraft(collection, draft)
		c.awaitApplied(cross, 0)

		s.runFor(5 * time.Second)
		z.InjectSubmission(collection, cross.Encoded)
		c.awaitNotExecuted(cross, 1, wire.Reason_REASON_EXPIRED)
		// The key is the session's, and the nonce is the reply's position.
		ciphertextsByNonce := map[uint64][]byte{}
		for _, receipts := range append(c.listReceipts(local.ID), c.listReceipts(cross.ID)...) {
			var reply wire.Reply
			s.requireNoError(reply.UnmarshalVT(receipts.Replies[0]))
			earlier, isUsed := ciphertextsByNonce[reply.Position]
			s.requireTrue(!isUsed || bytes.Equal(earlier, reply.Ciphertext), "nonce %d encrypts two replies", reply.Position)
			ciphertextsByNonce[reply.Position] = reply.Ciphertext
		}
		s.requireTrue(len(ciphertextsByNonce) >= 3, "%d nonces for 3 different replies", len(ciphertextsByNonce))
		c.requireValue(collection, c.findKey(0), "2")
		c.requireValue(collection, c.findKey(1), "1")
	})
}

// A payment applies and Z withholds the reply, then replays the payment after its
// credential has ended, after its expiry and in another section. No reply may say
// that it was refused. Package client tests that the SDK reports these replies as unknown.
func TestExecution15ReplayedPaymentIsNeverRefused(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z := s.makeFaulty(ledger.ClusterID{Company: 1}.Orderer(0))
		s.startNodes()
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool { return z.DropIf(message.GetReceipts() != nil) }
		c := s.newRawClient(1, 5*time.Second)
		key := c.findKey(0)
		draft := c.newDraft("payment", newPayment(key))
		draft.Expiry = s.Network.Now().Add(10 * time.Second)
		payment := c.sendDraft(collection, draft)
		original := c.awaitApplied(payment, 0)
		s.runUntil("Z to withhold the reply", func() bool { return s.countActs(ledger.RoleOrderer) > 0 })

		z.InjectBatch(collection, &wire.Batch{Origin: uint32(z.ID), CrossShard: true, Submissions: [][]byte{payment.Encoded}})
		relabeled := z.RelabelSubmission(payment.Encoded, func(e *wire.Envelope) { e.CrossShard = true })
		z.InjectSubmission(collection, relabeled)
		s.runFor(6 * time.Second)
		s.requireTrue(s.isReported(z.ID) && s.getTip(collection).GetLastPosition() == 2, "expected a report of Z, and only the relabeled copy in the log")
		s.requireTrue(len(c.listReceipts(ledger.ComputeSubmissionID(relabeled))) == 0, "the relabeled copy has a reply")

		z.InjectSubmission(collection, payment.Encoded)
		c.awaitNotExecuted(payment, 1, wire.Reason_REASON_UNAUTHORIZED)
		s.runFor(5 * time.Second)
		z.InjectSubmission(collection, payment.Encoded)
		c.awaitNotExecuted(payment, 2, wire.Reason_REASON_EXPIRED)

		// With a new credential for the same key, a retry resolves the outcome.
		renewed := s.newRawClient(1, 0)
		retry := renewed.awaitApplied(renewed.sendDraft(collection, renewed.newDraft("payment", newPayment(key))), 0)
		s.requireTrue(retry.Position == original.Position, "the retry has position %d, expected %d", retry.Position, original.Position)
		renewed.requireValue(collection, key, "1")
	})
}
