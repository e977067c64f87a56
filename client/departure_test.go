package client

import (
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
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

// With one shard, the departure reads its markers before the section that has the query.
func TestAttestationInTheBlockOfTheDeparturePreventsRefund(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		// One query attests only a message that the signer has sent itself.
		shipment := s.shipLotAsSigner("lot")
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		c, ctx, sent := s.companyClients[signerID], s.newContext(time.Minute), shipment.Events[0].parseSentMessage()
		source, destination, err := (&transfer{owner: c, Message: Message{Collection: sourceName, address: sent.Address}}).findEnds(ctx)
		require.NoError(s.t, err)
		key := channel.FormatOutboxKey(sent.Address, sent.Name)
		argument := wire.Encode(&wire.MessageDelivery{Address: source.GetAddress(), Attestation: require.Value(c.readDeparture(ctx, source, destination, key))})
		departure := Transaction{Collection: sourceName, Operations: []Operation{Call("lots", contract.DepartureFunction, argument)}}
		// Each refused attempt doubles the client's hint of the steps, so that the next one executes in its first block.
		for range 6 {
			require.Value(c.Submit(ctx, Transaction{Collection: sourceName, Operations: append(departure.Operations, RequireExists("absent"))}))
		}

		release, attestations := s.holdSubmissionsAfter(c, 0, 0), make(chan *wire.MessageAttestation, 1)
		// An idle leader proposes the first submission alone.
		submitAsync(ctx, c, Transaction{Collection: sourceName, Operations: []Operation{Put("first", nil)}})
		time.Sleep(50 * time.Millisecond)
		go func() {
			found, _ := c.readMessageRecord(ctx, source.target, key)
			attestations <- found.attestation
		}()
		time.Sleep(50 * time.Millisecond)
		recorded := submitAsync(ctx, c, departure)
		time.Sleep(50 * time.Millisecond)
		release()
		if s.requireStatus(<-recorded, StatusApplied); <-attestations == nil {
			s.t.Fatal("the query has not preceded the departure")
		}
		s.requireDelivery(shipment, MessagePending, ErrMinorityClosure)
	})
}

// The signer's copy lacks this verdict, as it does that of an accepted message after a restore.
func TestSettledMessageFromBeforeTheLastAttestationIsNotReportedAsRefunded(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		accepted := require.Value(s.companyClients[signerID].DeliverMessages(s.newContext(time.Minute), s.shipLot("lot")))[0]
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		s.runRelay(5 * time.Second)
		accepted.ID = strings.Repeat("1", len(accepted.ID))
		if message := require.Value(s.companyClients[signerID].DeliverMessage(s.newContext(time.Minute), accepted)); message.Status != MessageSettled {
			s.t.Errorf("the message is %s, expected settled", message.Status)
		}
	})
}
