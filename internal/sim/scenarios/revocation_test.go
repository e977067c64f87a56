package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// newRevocationDraft returns c's submission of the revocation of revokedClient.
func (c *rawClient) newRevocationDraft(revokedClient *rawClient) *submission.Draft {
	member := c.Consortium.GetMember(revokedClient.company)
	authority, err := member.Directory.Suite.NewSigner(member.AuthoritySeed)
	c.requireNoError(err)
	return c.newBodyDraft(&wire.Transaction{
		IdempotencyKey: []byte("revocation"), Revocation: submission.IssueRevocations(authority, revokedClient.company, [][]byte{revokedClient.publicKey})[0],
	})
}

// A payment applies and Z withholds the reply, then replays the payment after the client's revocation.
func TestExecution15PaymentReplayedAfterRevocationIsNeverRefused(t *testing.T) {
	runScenario(t, newTopology(2, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z := s.makeFaulty(ledger.ClusterID{Company: 1}.Orderer(0))
		s.startNodes()
		z.OnSend = func(_ ledger.NodeID, message *wire.Message) bool { return z.DropIf(message.GetReceipts() != nil) }
		c, operator := s.newRawClient(1, 0), s.newRawClientWithKey(1, 1, 0)
		payment := c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(0))))
		c.awaitApplied(payment, 0)
		s.runUntil("Z to withhold the reply", func() bool { return s.countActs(ledger.RoleOrderer) > 0 })

		operator.awaitApplied(operator.sendDraft(collection, operator.newRevocationDraft(c)), 0)
		z.InjectSubmission(collection, payment.Encoded)
		c.awaitNotExecuted(payment, 1, wire.Reason_REASON_UNAUTHORIZED)
		// Neither does the client's own retry, nor another use of the key, get a refusal.
		for _, shard := range []int{0, 1} {
			c.awaitNotExecuted(c.sendDraft(collection, c.newDraft("payment", newPayment(c.findKey(shard)))), 0, wire.Reason_REASON_UNAUTHORIZED)
		}
		operator.requireValue(collection, c.findKey(0), "1")
	})
}

func TestRevocationPassesFloodedCollection(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newFloodTopology("a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		revokedClient, operator := s.newRawClient(1, 0), s.newRawClientWithKey(1, 1, 0)
		var revocation *submission.Sealed
		s.Network.Schedule(600*time.Millisecond, func() { revocation = operator.sendDraft(collection, operator.newRevocationDraft(revokedClient)) })
		s.runFlood(1, collection)
		s.requireTrue(len(operator.listReceipts(revocation.ID)) > 0, "the revocation has no receipt while the flood lasts; rejections: %v", operator.rejections)
		operator.awaitApplied(revocation, 0)
	})
}

// A client pays on two shards, singly and together, while its revocation races with leader changes, restarts and
// state copies. Exactly the payments before one position apply. World.Finish compares all executors' states.
func TestRevocationRacesWithRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		collection := s.FindCollection("a+b")
		s.startNodes()
		revokedClient, operator := s.newRawClient(1, 0), s.newRawClientWithKey(1, 1, 0)
		sendDraft := func(c *rawClient, draft *submission.Draft) *submission.Sealed {
			draft.ClockEra = s.getTip(collection).ClockEra
			return c.sendDraft(collection, draft)
		}
		s.collectOmittedBodies(revokedClient, operator)
		var payments, revocations []*submission.Sealed
		sendPayments := func() {
			first, second := newPayment(revokedClient.findKey(0)), newPayment(revokedClient.findKey(1))
			for _, operations := range [][]*wire.Operation{{first}, {second}, {first, second}} {
				payments = append(payments, sendDraft(revokedClient, revokedClient.newDraft(fmt.Sprint(len(payments)), operations...)))
			}
		}
		sendPayments()
		revokedClient.awaitApplied(payments[0], 0)
		stopLoad, stopFaults := s.StartLoad(300*time.Millisecond), s.StartFaults()
		for step := range 30 {
			if sendPayments(); step >= 15 {
				revocations = append(revocations, sendDraft(operator, operator.newRevocationDraft(revokedClient)))
			}
			if step == 15 {
				leader := s.GetNode(s.getLeader(collection, s.getTip(collection).Term))
				leader.Crash(sim.KillProcess)
				leader.Restart()
			}
			s.runFor(200 * time.Millisecond)
		}
		stopLoad()
		stopFaults()
		s.requireNoError(s.AwaitReceipts())
		s.requireNoError(s.AwaitConvergence())
		// A lost submission is repeated, as the command would.
		for len(operator.listOutcomes(revocations)) == 0 {
			revocations = append(revocations, sendDraft(operator, operator.newRevocationDraft(revokedClient)))
			s.runFor(time.Second)
		}
		if erased := s.GetNode(firstCluster.Executor(0)); erased.EraseDisk() {
			erased.Restart()
		}
		sendPayments()
		s.runFor(time.Second)
		s.requireNoError(s.AwaitConvergence())

		revokedAt, refusedCount := ^uint64(0), 0
		for _, copied := range operator.listOutcomes(revocations) {
			s.requireTrue(copied.verdict == wire.Verdict_VERDICT_APPLIED, "a revocation has %v", copied.verdict)
			revokedAt = min(revokedAt, copied.position)
		}
		for _, copied := range revokedClient.listOutcomes(payments) {
			isApplied := copied.verdict == wire.Verdict_VERDICT_APPLIED
			s.requireTrue(isApplied == (copied.position < revokedAt), "position %d has %v, and the revocation is at %d", copied.position, copied.verdict, revokedAt)
			if !isApplied {
				refusedCount++
			}
		}
		s.requireTrue(refusedCount > 0, "no payment followed the revocation")
	})
}

// collectOmittedBodies also gives clients the bundles that leave a firewall without a body, because their
// orderer has restarted and awaits none. It takes each body from an honest executor's copy.
func (s *scenario) collectOmittedBodies(clients ...*rawClient) {
	bodiesByStatement := map[string][]byte{}
	s.SendObservers = append(s.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		release := message.GetRelease()
		if release == nil || s.GetNode(from).IsByzantine() {
			return
		}
		if from.Role() == ledger.RoleExecutor && len(release.Body) > 0 {
			bodiesByStatement[string(release.Statement)] = slices.Clone(release.Body)
		}
		if body := bodiesByStatement[string(release.Statement)]; to.Role() == ledger.RoleOrderer && len(release.Body) == 0 && body != nil {
			delete(bodiesByStatement, string(release.Statement))
			completed := byzantine.CloneMessage(message).GetRelease()
			completed.Body = body
			for _, c := range clients {
				c.bundles = append(c.bundles, completed)
			}
		}
	})
}

// copyOutcome is the verdict of the copy of a submission at position.
type copyOutcome struct {
	position uint64
	verdict  wire.Verdict
}

// isCausedByClock reports whether the time of a verified statement's block explains reason: the
// submission has expired, or the block is stamped so far from now that the credential may be invalid.
func (c *rawClient) isCausedByClock(reason wire.Reason, sealed *submission.Sealed, encodedStatement []byte) bool {
	var statement wire.Statement
	c.requireNoError(statement.UnmarshalVT(encodedStatement))
	header := c.delivered[ledger.CollectionID(statement.Collection)][statement.Height]
	if reason == wire.Reason_REASON_EXPIRED {
		collection := c.GetDirectory(c.company).FindCollection(ledger.CollectionID(statement.Collection))
		envelope := &require.Value(ledger.ParseSubmission(collection, sealed.Encoded)).Envelope
		return envelope.ClockEra != header.ClockEra || time.Unix(0, header.TimestampNs).Unix() > envelope.Expiry
	}
	return reason == wire.Reason_REASON_UNAUTHORIZED && header.GetClockOffset(c.Network.Now()).Abs() > time.Hour
}

// listOutcomes skips the bundles that a faulty filter forged, and the copies that a clock fault has expired.
func (c *rawClient) listOutcomes(submissions []*submission.Sealed) (outcomes []copyOutcome) {
	for _, sealed := range submissions {
		for _, message := range c.listReceipts(sealed.ID) {
			var reply wire.Reply
			if receipts, err := sealed.VerifyReceipts(c.GetDirectory(c.company), message); err == nil && reply.UnmarshalVT(message.Replies[0]) == nil {
				if !c.isCausedByClock(receipts[0].Result.Reason, sealed, message.Statement) {
					outcomes = append(outcomes, copyOutcome{reply.Position, receipts[0].Result.Verdict})
				}
			}
		}
	}
	return outcomes
}
