package client

import (
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// runWithOneAndTwoShards runs test in the current format.
func runWithOneAndTwoShards(t *testing.T, test func(*supplyChain), otherCollections ...string) {
	require.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(2) {
		runSupplyChain(t, ledger.CurrentFormat, seed, test, otherCollections...)
	}
}

func (s *supplyChain) requireDeadChannel() {
	s.t.Helper()
	if refusal := s.shipLot("later"); refusal.Status != StatusRefused || !strings.Contains(refusal.Message, "has left the other end") {
		s.t.Errorf("a later shipment is %s with the message %q", refusal.Status, refusal.Message)
	}
	s.requireLot(makerID, "later", "here absent")
}

func TestSourceRefusesGoodsOnAChannelThatItsSignerHasLeft(t *testing.T) {
	runWithOneAndTwoShards(t, func(s *supplyChain) {
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		s.runRelay(5 * time.Second)
		s.requireDeadChannel()
	})
}

// The signer's copy cannot rule out a delivery that only the other members have, so an attested message stays open.
func TestSourceRefundsOnlyUnattestedMessagesAfterDeparture(t *testing.T) {
	runWithOneAndTwoShards(t, func(s *supplyChain) {
		c, settled := s.companyClients[signerID], s.shipLot("settled")
		s.requireDelivery(settled, MessageAccepted, nil)
		attested := s.shipLot("attested")
		sent := attested.Events[0].parseSentMessage()
		require.Value(c.readMessageRecord(s.newContext(time.Minute), require.Value(c.findTarget(sourceName)), channel.FormatOutboxKey(sent.Address, sent.Name)))
		beforeRemoval := s.shipLot("before the removal")
		s.removeSigner(destinationName)
		s.shipLot("before the closure")
		s.runRelay(2 * time.Second)
		s.closeCollection(destinationName, signerID)
		s.requireDelivery(s.shipLot("after the closure"), MessageRejected, nil)
		s.runRelay(5 * time.Second)
		for _, lot := range []string{"before the removal", "before the closure", "after the closure"} {
			s.requireLot(makerID, lot, "here absent")
		}
		s.requireLot(makerID, "attested", "in_transit absent")
		s.reopenClients(signerID)
		s.requireDelivery(attested, MessagePending, ErrMinorityClosure)
		s.requireDelivery(beforeRemoval, MessageRejected, nil)
		s.requireDelivery(settled, MessageAccepted, nil)
		s.requireDeadChannel()
	})
}
