package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func (s *scenario) setOrdererClocks(offset time.Duration) {
	for _, n := range s.Nodes {
		if n.ID.Role() == ledger.RoleOrderer {
			n.Host.SetClockOffset(offset)
		}
	}
}

// commitBlockWithClockError orders one submission while the clocks of all orderers are wrong by offset.
func (c *rawClient) commitBlockWithClockError(collection *ledger.Collection, offset time.Duration) {
	c.setOrdererClocks(offset)
	draft := c.newDraft("read", newRead(0, c.findKey(0)))
	draft.Expiry = draft.Expiry.Add(offset)
	sealed := c.sendDraft(collection, draft)
	c.runUntil("the reply", func() bool { return len(c.listReceipts(sealed.ID)) > 0 })
	c.setOrdererClocks(0)
}

func TestServiceResumesOnceClocksAreCorrected(t *testing.T) {
	const decade = 10 * 365 * 24 * time.Hour
	for _, offset := range []time.Duration{45 * time.Second, time.Hour, decade, -decade} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
				collection := s.FindCollection("a+b")
				s.startNodes()
				s.commitBlocks(collection, 1)
				s.newRawClient(1, 0).commitBlockWithClockError(collection, offset)
				latency := s.awaitReceipt(s.submitAdd(2, collection, 0, 1))
				s.requireTrue(latency < 5*time.Second, "the first receipt after the correction took %v", latency)
				lead := time.Unix(0, s.getTip(collection).TimestampNs).Sub(s.Network.Now())
				s.requireTrue(lead.Abs() < time.Minute && s.getTip(collection).Term == 1,
					"the block time is %v ahead in term %d", lead, s.getTip(collection).Term)
			})
		})
	}
}

func TestClockErrorIsReportedAndPaysAtMostOnce(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		const offset = 100 * time.Hour
		collection := s.FindCollection("a")
		s.startNodes()
		c, orderer := s.newRawClient(1, 0), collection.Committee[0].Orderer(1)
		key := c.findKey(0)
		draft := c.newDraft("payment", newPayment(key))
		payment := c.sendDraft(collection, draft)
		original := c.awaitApplied(payment, 0)
		// Its client may conclude from the wrong block time that this payment never executes.
		delayed := c.sealDraft(collection, c.newDraft("delayed", newPayment(key)))

		// Enough blocks for several checkpoints, at which a store may discard expired outcomes.
		for range 200 {
			c.commitBlockWithClockError(collection, offset)
		}
		skew := time.Duration(s.getStatus(orderer, collection).ClockSkewSeconds) * time.Second
		s.requireTrue(skew.Round(time.Minute) == offset, "the status has a skew of %v, expected %v", skew, offset)

		for _, encoded := range [][]byte{payment.Encoded, delayed.Encoded} {
			message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: encoded}}
			c.script.Env.Send(message, orderer)
		}
		c.awaitNotExecuted(delayed, 0, wire.Reason_REASON_EXPIRED)
		replayed := c.awaitOutcome(payment, 1, wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_EXPIRED)
		draft.ClockEra = replayed.Result.ClockEra
		retry := c.awaitApplied(c.sendDraft(collection, draft), 0)
		s.requireTrue(retry.Position == original.Position, "the retry has position %d, expected %d", retry.Position, original.Position)
		s.requireTrue(s.getStatus(orderer, collection).ClockSkewSeconds == 0, "the status still has a skew")
	})
}

func TestOnlyRepeatedlyLateProposalsAreReportedAsClockSkew(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		n := s.GetNode(s.GetCommittee(collection).GetLeader(3))
		n.Host.Pause()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.runFor(40 * time.Second)
		n.Host.Resume()
		s.runFor(15 * time.Second)
		s.requireTrue(s.getStatus(n.ID, collection).ClockSkewSeconds == 0, "a pause is reported as clock skew")

		n.Host.SetClockOffset(40 * time.Second)
		for range 2 {
			s.awaitReceipt(s.submitAdd(1, collection, 0))
			s.runFor(10 * time.Second)
		}
		s.requireTrue(s.getStatus(n.ID, collection).ClockSkewSeconds < -30, "a clock that is 40 s ahead is not reported")
		n.Host.SetClockOffset(0)
	})
}

func TestRepeatedPausesAreNotReportedAsClockSkew(t *testing.T) {
	runSeed(t, 0, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		s.startNodes()
		s.awaitReceipt(s.submitAdd(1, collection, 0))
		n := s.GetNode(s.GetCommittee(collection).GetLeader(3))
		// A pause counts only if the orderer then reads the proposal before its certificate.
		for pauseCount := 1; pauseCount <= 20; pauseCount++ {
			n.Host.Pause()
			s.awaitReceipt(s.submitAdd(1, collection, 0))
			s.runFor(40 * time.Second)
			n.Host.Resume()
			s.runFor(15 * time.Second)
			skew := s.getStatus(n.ID, collection).ClockSkewSeconds
			s.requireTrue(skew == 0, "a skew of %d s is reported after %d pauses", skew, pauseCount)
		}
	})
}
