package client

import (
	"slices"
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
		require.Value(c.readMessageRecord(s.newContext(time.Minute), require.Value(c.findTarget(t.Context(), sourceName)), channel.FormatOutboxKey(sent.Address, sent.Name)))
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

// With one shard, a refund loads its marker before the section that has the query, and the query of a refund reads the parent block.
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
		record := require.Value(c.scanMessageRecord(ctx, source.target, key))
		rejection := &wire.MessageDelivery{Address: source.GetAddress(), Nonce: record.Nonce, Data: record.Data, Name: sent.Name, Verdict: wire.MessageVerdict_MESSAGE_VERDICT_REJECTED}
		refund := buildDeliveryCall(source, rejection, &wire.DeliveryOptions{MarkingCompanies: []uint32{uint32(signerID)}, ShardCount: 1})
		// Each refused attempt doubles the client's hint of the steps, so that the next one executes in its first block.
		for _, operation := range slices.Repeat([]Operation{departure.Operations[0], refund}, 6) {
			require.Value(c.Submit(ctx, Transaction{Collection: sourceName, Operations: []Operation{operation, RequireExists("absent")}}))
		}

		release, attestations := s.holdSubmissionsAfter(c, 0, 0), make(chan *wire.MessageAttestation, 1)
		// An idle leader proposes the first submissions without the others.
		for range 2 {
			submitAsync(ctx, c, Transaction{Collection: sourceName, Operations: []Operation{Put("first", nil)}})
			time.Sleep(50 * time.Millisecond)
		}
		go func() {
			found, _ := c.readMessageRecord(ctx, source.target, key)
			attestations <- found.attestation
		}()
		time.Sleep(50 * time.Millisecond)
		recorded := submitAsync(ctx, c, departure)
		time.Sleep(50 * time.Millisecond)
		refunded, refundPages := submitAsync(ctx, c, Transaction{Collection: sourceName, Operations: []Operation{refund}}), make(chan *wire.QueryPage, 1)
		go func() {
			answer, _ := c.queryMessageRecords(ctx, source.target, 0, source.BuildDepartureKey(), key)
			refundPages <- answer.Page
		}()
		time.Sleep(50 * time.Millisecond)
		release()
		if s.requireStatus(<-recorded, StatusApplied); <-attestations == nil {
			s.t.Fatal("the query has not preceded the departure")
		}
		s.requireStatus(<-refunded, StatusApplied)
		if page := <-refundPages; page == nil || len(slices.Concat(page.MessagePaths...)) > 0 {
			s.t.Error("the query of the refund has failed or has a path, expected a page without one")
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

// Neither the delivery of a later message nor the retry of a settled one marks another message.
func TestLaterDeliveryPreventsNoRefundAfterDeparture(t *testing.T) {
	for _, collection := range []string{destinationName, sourceName} {
		t.Run(collection, func(t *testing.T) {
			runWithOneAndTwoShards(t, func(s *supplyChain) {
				shipments := []*Receipt{s.shipLot("{tag} undelivered"), s.shipLot("{tag} later")}
				for range 2 {
					s.requireDelivery(shipments[1], MessageAccepted, nil)
				}
				s.removeSigner(collection)
				c := s.companyClients[makerID]
				if collection == destinationName {
					s.closeCollection(destinationName, signerID)
					c = s.companyClients[signerID]
				}
				for range 2 { // The second round finds the refund of the first.
					if messages := require.Value(c.DeliverMessages(s.newContext(time.Minute), shipments[0])); messages[0].Status != MessageRejected {
						s.t.Errorf("the message is %s, expected rejected", messages[0].Status)
					}
				}
				s.requireLot(makerID, "{tag} undelivered", "here absent")
				s.requireLot(makerID, "{tag} later", "gone here")
			})
		})
	}
}

// The second message has the marker's key of the first, which was rejected.
func TestMarkerOfReusedNameCountsOnlyForItsMessage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		for _, lot := range []string{"bad unattested", "bad attested"} {
			s.requireDelivery(s.shipLot(lot), MessageRejected, nil)
		}
		unattested, attested := s.callSource("ship", "bad unattested"), s.callSource("ship", "bad attested")
		if s.queryAttestation(attested) || !s.queryAttestation(attested) {
			s.t.Error("expected an attestation from the second query alone")
		}
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		s.requireDelivery(unattested, MessageRejected, nil)
		s.requireDelivery(attested, MessagePending, ErrMinorityClosure)
	})
}

// A modified client can ask for the attestation without checking the destination first.
func TestAttestationAfterDepartureLeavesMessageOpen(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		shipment := s.shipLot("lot")
		s.queryAttestation(shipment)
		s.requireDelivery(shipment, MessagePending, ErrMinorityClosure)
	})
}

func TestRetryOfSettledShipmentPreventsNoRefundOfReusedName(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		s.callSource("produce", "bad")
		shipment := Transaction{Collection: sourceName, IdempotencyKey: "first", Operations: []Operation{Call("lots", "ship", map[string]any{"lot": "bad", "channel": "resale"})}}
		submitShipment := func(isRetry bool) {
			receipt := require.Value(s.companyClients[signerID].Submit(s.newContext(time.Minute), shipment))
			if receipt.reply.IsReplayed() != isRetry {
				s.t.Errorf("IsReplayed is %t, expected %t", !isRetry, isRetry)
			}
			s.requireDelivery(receipt, MessageRejected, nil)
		}
		submitShipment(false)
		later := s.callSource("ship", "bad")
		submitShipment(true)
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		s.requireDelivery(later, MessageRejected, nil)
	})
}

// A delivery reserves two keys, and a refund needs two more.
func TestKnownBugHandlerAtTheKeyLimitPreventsRefundAfterDeparture(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		wideHeader := settleKeysHeader + `write("held/pack%d" % index) for index in range(2045)] + [`
		s.installContract(sourceName, strings.Replace(s.lotsSource, settleKeysHeader, wideHeader, 1)+s.lines[sourceName])
		s.requireDelivery(s.shipLot("bad"), MessageRejected, nil)
		shipment := s.shipLot("lot")
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		_, err := s.deliverLot(shipment, time.Minute)
		require.ExpectFailure(s.t, err, "more than 2048 distinct keys")
	})
}
