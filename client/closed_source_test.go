package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

const settleKeysHeader, settleHeader = "def settle_keys(verdict):\n    return [", "def settle(ctx, verdict):\n"

func TestOwnerOfClosedCopyReplacesUnusableVerdictHandler(t *testing.T) {
	runWithOneAndTwoShards(t, func(s *supplyChain) {
		s.rejectLots()
		approve := func(name, source string) error {
			_, err := s.companyClients[signerID].ApproveContract(s.newContext(time.Minute), sourceName, Contract{Name: name, Source: []byte(source)})
			return err
		}
		line := s.lines[sourceName]
		s.installContract(sourceName, strings.Replace(s.lotsSource, settleKeysHeader, settleKeysHeader+`read("recall", "`+sharedName+`"), `, 1)+line)
		shipment := s.shipLot("bad")
		s.closeCollection(sharedName, s.members[sharedName]...)
		s.closeCollection(sourceName, s.members[sourceName]...)
		failing := strings.Replace(s.lotsSource, settleHeader, settleHeader+"    refuse(\"not yet\")\n", 1)
		for _, test := range []struct{ cause, nextSource string }{{string(ReasonDependencyClosed), failing}, {"not yet", s.lotsSource}} {
			if status, err := s.deliverLot(shipment, time.Minute); status != MessagePending || !strings.Contains(err.Error(), test.cause) {
				s.t.Fatalf("the message is %s with the error %v, expected pending with %q", status, err, test.cause)
			}
			require.NoError(s.t, approve("lots", test.nextSource+line))
		}
		s.requireDelivery(shipment, MessageRejected, nil)
		s.requireLot(signerID, "bad", "here absent")
		s.requireLot(makerID, "bad", "in_transit absent")
		for _, err := range []error{approve("lots", s.lotsSource), approve("other", "# no channel\n")} {
			if getRefusalReason(err) != ReasonCollectionClosed {
				s.t.Errorf("an approval that settles no message has the error %v", err)
			}
		}
	})
}

// The source would return a rejected lot to the maker's private collection, through a channel that only the maker signs.
func TestClosedSourceKeepsGoodsThatItsHandlerWouldReturn(t *testing.T) {
	checkReturnThroughAnotherSigner(t, false)
}

func TestClosedSourceKeepsGoodsAfterItsSignersDeparture(t *testing.T) {
	checkReturnThroughAnotherSigner(t, true)
}

func checkReturnThroughAnotherSigner(t *testing.T, departs bool) {
	const upstreamName = "maker"
	runWithOneAndTwoShards(t, func(s *supplyChain) {
		s.rejectLots()
		lines := require.Value(s.companyClients[makerID].CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{upstreamName, "lots"}))
		s.members[upstreamName] = s.members[sourceName][:1]
		s.installContract(upstreamName, s.lotsSource+lines[1])
		s.installContract(sourceName, strings.NewReplacer(
			settleKeysHeader, settleKeysHeader+`send("return", verdict["name"]), `,
			settleHeader, settleHeader+`    if not verdict["accepted"] and verdict["channel"] == "resale":
        ctx.send("return", verdict["name"], verdict["data"])
        return
`).Replace(s.lotsSource)+s.lines[sourceName]+lines[0])
		// The destination has not decided this message, and a departure cannot refund it, so no export may have it.
		sent, signer := s.shipLot("attested").Events[0].parseSentMessage(), s.companyClients[signerID]
		require.Value(signer.readMessageRecord(s.newContext(time.Minute), require.Value(signer.findTarget(t.Context(), sourceName)), channel.FormatOutboxKey(sent.Address, sent.Name)))
		rejected := s.shipLot("bad")
		if departs {
			s.removeSigner(destinationName)
			s.closeCollection(destinationName, signerID)
		}
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.requireDelivery(rejected, MessagePending, ErrClosedSourceSends)

		maker, importedCount := s.companyClients[makerID], 0
		for verdict, err := range s.companyClients[signerID].ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
			_, err := maker.ImportVerdict(s.newContext(time.Minute), verdict)
			require.ErrorIs(s.t, err, ErrClosedSourceSends)
			keeping := Contract{Name: "lots", Source: []byte(s.lotsSource + s.lines[sourceName] + lines[0])}
			require.Value(maker.ApproveContract(s.newContext(time.Minute), sourceName, keeping))
			for range 2 {
				if message := require.Value(maker.ImportVerdict(s.newContext(time.Minute), verdict)); message.Name != "bad" || message.Status != MessageRejected {
					s.t.Errorf("the imported message is %+v", message)
				}
			}
			verdict.Delivery, importedCount = nil, importedCount+1
			if _, err := maker.ImportVerdict(s.newContext(time.Minute), verdict); !errors.Is(err, ErrInvalid) {
				s.t.Errorf("an empty verdict has the error %v", err)
			}
		}
		maker.Relay(s.newContext(5*time.Second), func(Message, error) {})
		s.requireLot(makerID, "bad", "here absent")
		if status := s.getLotStatus(makerID, upstreamName, "bad"); status != "absent" || importedCount != 1 {
			s.t.Errorf("after %d verdicts, the lot is %s upstream", importedCount, status)
		}
	}, upstreamName)
}

// Executors of format 4 let the handler send the rejected lot again.
func TestClientCarriesNoMessageThatAClosedCopyHasSent(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.Format4, 0, func(s *supplyChain) {
		s.rejectLots()
		s.installContract(sourceName, strings.NewReplacer(
			settleKeysHeader, settleKeysHeader+`send("resale", "again"), `,
			settleHeader, settleHeader+"    ctx.send(\"resale\", \"again\", {\"lot\": \"again\", \"doses\": 1})\n    return\n",
		).Replace(s.lotsSource)+s.lines[sourceName])
		shipment, openCount := s.shipLot("bad"), 0
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.requireDelivery(shipment, MessageRejected, nil)
		signer := s.companyClients[signerID]
		for message, err := range signer.ListOpenMessages(s.newContext(time.Minute), sourceName) {
			require.NoError(s.t, err)
			openCount++
			_, err = signer.DeliverMessage(s.newContext(time.Minute), message)
			if failure, _ := errors.AsType[*DeliveryError](err); !errors.Is(err, ErrSentAfterClosure) || !failure.NeedsOperator() {
				s.t.Errorf("the delivery has the error %v, expected ErrSentAfterClosure", err)
			}
		}
		if status := s.getLotStatus(hospitalID, destinationName, "again"); status != "absent" || openCount != 1 {
			s.t.Errorf("%d messages are open, and the lot is %s at the destination", openCount, status)
		}
	})
}

// The other half could close a history in which the lot has gone elsewhere.
func TestNoMessageLeavesCopyThatHalfOfTheMembersHaveClosed(t *testing.T) {
	const pairName = "maker+signer"
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		for _, approvers := range [][]ledger.CompanyID{{signerID}, {makerID, signerID}} {
			runSupplyChain(t, format, 1, func(s *supplyChain) {
				s.members[pairName] = []ledger.CompanyID{makerID, signerID}
				lines := require.Value(s.companyClients[signerID].CreateChannel("resale", ChannelEnd{pairName, "lots"}, ChannelEnd{destinationName, "lots"}))
				s.installContract(pairName, s.lotsSource+lines[0])
				s.installContract(destinationName, s.lotsSource+lines[1])
				shipLot := func(lot string) (receipt *Receipt) {
					for _, function := range []string{"produce", "ship"} {
						call := Call("lots", function, map[string]any{"lot": lot, "doses": 1, "channel": "resale"})
						receipt = require.Value(s.companyClients[makerID].Submit(s.newContext(time.Minute), Transaction{Collection: pairName, Operations: []Operation{call}}))
					}
					return receipt
				}
				s.requireDelivery(shipLot("earlier"), MessageAccepted, nil)
				shipment := shipLot("open")
				if s.closeCollection(pairName, approvers...); len(approvers) == 2 {
					s.requireDelivery(shipment, MessageAccepted, nil)
					return
				}
				s.requireDelivery(shipment, MessagePending, ErrMinorityClosure)
				if status := s.getLotStatus(hospitalID, destinationName, "open"); status != "absent" {
					t.Errorf("the lot is %s at the destination", status)
				}
				if format.GetRules().SendsOnlyFromMajority {
					// The executors refuse the attestation, which also binds a modified client.
					c, sent := s.companyClients[signerID], shipment.Events[0].parseSentMessage()
					_, err := c.readMessageRecord(s.newContext(time.Minute), require.Value(c.findTarget(t.Context(), pairName)), channel.FormatOutboxKey(sent.Address, sent.Name))
					require.ErrorIs(t, err, ErrMinorityClosure)
				}
			}, pairName)
		}
	})
}

func TestTimeoutOfExportAppliesToEachMessage(t *testing.T) {
	const timeout = 5 * time.Second
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.shipLot("first")
		s.shipLot("second")
		s.removeSigner(destinationName)
		s.closeCollection(destinationName, signerID)
		verdictCount := 0
		for _, err := range s.companyClients[signerID].ExportVerdicts(s.t.Context(), sourceName, timeout) {
			require.NoError(s.t, err)
			verdictCount++
			time.Sleep(timeout)
		}
		if verdictCount != 2 {
			s.t.Errorf("the export has %d verdicts, expected 2", verdictCount)
		}
	})
}
