package client

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func (s *supplyChain) requireDelivery(shipment *Receipt, expected MessageStatus, expectedErr error) {
	s.t.Helper()
	if status, err := s.deliverLot(shipment, time.Minute); status != expected || !errors.Is(err, expectedErr) {
		s.t.Fatalf("the message is %s with the error %v, expected %s and %v", status, err, expected, expectedErr)
	}
}

func TestRemovedSignerDeliversNoRefundedMessage(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 0, func(s *supplyChain) {
			settled, open := s.shipLot("settled"), s.shipLot("open")
			s.requireDelivery(settled, MessageAccepted, nil)
			s.removeSigner(sourceName)
			s.installContract(sourceName, s.lotsSource+refundSource)
			s.callSource("refund", "open")
			s.closeCollection(sourceName, signerID)
			errorCount := s.runRelay(30 * time.Second)
			s.requireLot(makerID, "open", "here absent")
			if errorCount != 1 {
				s.t.Errorf("the relay reported %d errors in 30 s, expected 1", errorCount)
			}
			s.requireDelivery(open, MessagePending, ErrMinorityClosure)
			s.requireDelivery(settled, MessageAccepted, nil)
		})
	})
}

func TestRemovedSignerConfirmsNoDroppedDelivery(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		// The number of submissions before the one that takes effect is an internal of the client.
		hasDiverged := false
		for submissionCount := 1; submissionCount <= 4 && !hasDiverged; submissionCount++ {
			runSupplyChain(t, format, 0, func(s *supplyChain) {
				s.cutSignerAfter(destinationName, math.MaxInt)
				s.requireDelivery(s.shipLot("first"), MessageAccepted, nil)
				shipment, heal := s.shipLot("dropped"), s.cutSignerAfter(destinationName, submissionCount)
				_, _ = s.deliverLot(shipment, 2*time.Second)
				s.removeSigner(destinationName)
				heal()
				s.closeCollection(destinationName, signerID)
				hasDiverged = s.getLotStatus(signerID, destinationName, "dropped") != s.getLotStatus(hospitalID, destinationName, "dropped")
				if hasDiverged {
					// The closure has committed the delivery in the signer's copy, so a client that waited for it has its receipt.
					for message, err := range s.companyClients[signerID].ListOpenMessages(s.newContext(time.Minute), sourceName) {
						require.NoError(s.t, err)
						waiting := &transfer{Message: message, owner: s.companyClients[signerID], deliveredAt: time.Now()}
						err = waiting.advance(s.newContext(time.Minute))
						s.requireLot(makerID, "dropped", "in_transit absent")
						require.ErrorIs(s.t, err, ErrMinorityClosure)
					}
					s.requireDelivery(shipment, MessagePending, ErrMinorityClosure)
				}
			})
		}
		if !hasDiverged {
			t.Error("the copies of the destination never differed")
		}
	})
}

func TestClosedDestinationRejectsWithoutItsDependency(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 1, func(s *supplyChain) {
			s.extendDestinationSource("def receive_keys(message):\n    return [", `read("recall", "`+sharedName+`"), `)
			s.closeCollection(sharedName, s.members[sharedName]...)
			shipment := s.shipLot("lot")
			if status, err := s.deliverLot(shipment, time.Minute); status != MessagePending || !strings.Contains(err.Error(), string(ReasonDependencyClosed)) {
				s.t.Fatalf("at an open destination, the message is %s with the error %v", status, err)
			}
			s.closeCollection(destinationName, s.members[destinationName]...)
			s.requireDelivery(shipment, MessageRejected, nil)
			s.requireLot(makerID, "lot", "here absent")
		})
	})
}

func TestSettledMessageKeepsItsStatusWithoutItsChannel(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 1, func(s *supplyChain) {
			s.rejectLots()
			// The name of the open message extends that of a settled one.
			accepted, rejected, open := s.shipLot("good"), s.shipLot("bad"), s.shipLot("goods")
			for _, collection := range []string{"", destinationName, sourceName} {
				if collection != "" {
					s.installContract(collection, s.lotsSource)
					s.reopenClients(signerID, makerID)
					s.requireDelivery(open, MessagePending, ErrUnknownChannel)
				}
				s.requireDelivery(accepted, MessageAccepted, nil)
				s.requireDelivery(rejected, MessageRejected, nil)
				if messages := require.Value(s.companyClients[makerID].DeliverMessages(s.newContext(time.Minute), accepted)); messages[0].Status != MessageSent {
					s.t.Errorf("for a company that is no signer, the message is %s", messages[0].Status)
				}
			}
			// No listed version has this address, as after the expiry of the last version with the line.
			forgotten := Message{Collection: sourceName, Name: "good", ID: strings.Repeat("1", 64), address: strings.Repeat("2", 64)}
			if message := require.Value(s.companyClients[signerID].DeliverMessage(s.newContext(time.Minute), forgotten)); message.Status != MessageSettled {
				s.t.Errorf("the message of a forgotten channel is %s", message.Status)
			}
		})
	})
}

func TestOnlyTheEventOfSendIsAMessage(t *testing.T) {
	hash := strings.Repeat("ab", 32)
	for data, expected := range map[string]bool{
		`{"channel":"c","name":"n","id":"` + hash + `","address":"` + hash + `"}`:       true,
		`{"channel":"c","name":"n","id":"` + hash + `","address":"` + hash + `","x":1}`: false,
		`{"channel":"c","name":"n","id":"17","address":"` + hash + `"}`:                 false,
		`{"channel":"c","name":"n","id":"` + hash + `","address":"1 Main St"}`:          false,
		`{"address":"1 Main St"}`: false,
	} {
		if actual := (Event{Name: "@sent", Data: []byte(data)}).IsSentMessage(); actual != expected {
			t.Errorf("IsSentMessage is %t for %s", actual, data)
		}
	}
}

func TestClosedSourceRefunds(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 1, func(s *supplyChain) {
			s.rejectLots()
			accepted, rejected := s.shipLot("good"), s.shipLot("bad")
			s.closeCollection(sourceName, s.members[sourceName]...)
			s.requireDelivery(accepted, MessageAccepted, nil)
			if format == ledger.Format3 {
				s.requireDelivery(rejected, MessagePending, ErrRefundNeedsUpgrade)
				// The signer upgrades its own copy without any other member.
				s.runLocked(s.world.GetOperator(signerID).ApproveFormat)
				s.waitForNodes([]ledger.CompanyID{signerID}, func(n *sim.Node) bool { return n.GetStatus().Ready })
			}
			s.runRelay(10 * time.Second)
			s.requireLot(signerID, "good", "gone here")
			s.requireLot(signerID, "bad", "here absent")
		})
	})
}

// The executors enforce the rule, so it also binds a modified client and one of v0.3.0.
func TestMinorityCopyAttestsNothingFromFormat4(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		runSupplyChain(t, format, 0, func(s *supplyChain) {
			sent := s.shipLot("lot").Events[0].parseSentMessage()
			s.removeSigner(sourceName)
			s.closeCollection(sourceName, signerID)
			c := s.companyClients[signerID]
			found, err := c.readMessageRecord(s.newContext(time.Minute), require.Value(c.findTarget(t.Context(), sourceName)), channel.FormatOutboxKey(sent.Address, sent.Name))
			if isAttested := found.attestation != nil; isAttested != (format == ledger.Format3) || !isAttested && !errors.Is(err, ErrMinorityClosure) {
				t.Errorf("the record is attested: %t, with the error %v", isAttested, err)
			}
		})
	})
}

func TestFirstBlockOfTermAttestsNothing(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.Format4, 0, func(s *supplyChain) {
		sent, c := s.shipLot("lot").Events[0].parseSentMessage(), s.companyClients[signerID]
		collection, target := s.world.FindCollection(sourceName), require.Value(c.findTarget(t.Context(), sourceName))
		isFirstInTerm := false
		// Each round drops the leader's proposals, so that the next leader's first block may have the query.
		for round := 0; round < 8 && !isFirstInTerm; round++ {
			s.runLocked(func() {
				var leader *simnet.Host
				s.world.Network.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
					if message.Collection != uint64(collection.ID) || message.GetProposal() == nil {
						return true
					}
					leader = cmp.Or(leader, from)
					return from != leader
				}
			})
			answer := require.Value(c.queryMessageRecords(s.newContext(time.Minute), target, 0, channel.FormatOutboxKey(sent.Address, sent.Name)))
			s.runLocked(func() {
				headers := s.world.ListHeaders(collection)
				height := slices.IndexFunc(headers, func(header *ledger.Header) bool { return header.GetLastPosition() >= answer.LogPosition })
				isFirstInTerm = headers[height].Term != headers[height-1].Term
			})
			if isAttested := len(answer.Page.MessagePaths) > 0; isAttested == isFirstInTerm {
				t.Fatalf("the record is attested: %t, in the first block of a term: %t", isAttested, isFirstInTerm)
			}
		}
		if !isFirstInTerm {
			t.Error("no query was in the first block of a term")
		}
	})
}

func TestMessageIsSentIfTheProfileMayNotWriteItsDestination(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		shipment, reader := s.shipLot("lot"), s.openCompanyProfile(signerID, provision.ClientSpec{Name: "reader", ReadOnly: true})
		if messages, err := reader.DeliverMessages(s.newContext(time.Minute), shipment); err != nil || messages[0].Status != MessageSent {
			t.Errorf("the message is %s with the error %v, expected sent", messages[0].Status, err)
		}
		s.requireDelivery(shipment, MessageAccepted, nil)
	})
}
