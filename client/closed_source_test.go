package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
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

// The source returns a rejected lot to the maker's private collection, through a channel that only the maker signs.
func TestClosedSourceReturnsGoodsThroughAnotherSigner(t *testing.T) {
	checkReturnThroughAnotherSigner(t, false)
}

func TestClosedSourceReturnsGoodsAfterItsSignersDeparture(t *testing.T) {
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
		require.Value(signer.readMessageRecord(s.newContext(time.Minute), require.Value(signer.findTarget(sourceName)), channel.FormatOutboxKey(sent.Address, sent.Name)))
		rejected := s.shipLot("bad")
		if departs {
			s.removeSigner(destinationName)
			s.closeCollection(destinationName, signerID)
		}
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.requireDelivery(rejected, MessagePending, ErrVerdictNeedsPartner)

		maker, importedCount := s.companyClients[makerID], 0
		for verdict, err := range s.companyClients[signerID].ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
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
		s.requireLot(makerID, "bad", "gone absent")
		if status := s.getLotStatus(makerID, upstreamName, "bad"); status != "here" || importedCount != 1 {
			s.t.Errorf("after %d verdicts, the lot is %s upstream", importedCount, status)
		}
	}, upstreamName)
}

// Each signer of the return has approved another version in its copy. Their handlers agree only on the second attempt.
func TestClosedSourceReturnsGoodsAfterItsCopiesHaveSentDifferentData(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 1, func(s *supplyChain) {
		s.rejectLots()
		signers := s.members[sourceName]
		var keyFiles [][]byte
		for _, company := range signers[1:] {
			keyFiles = append(keyFiles, require.Value(protojson.Marshal(s.companyClients[company].engine.profile.Directory)))
		}
		lines := require.Value(s.companyClients[makerID].CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{sharedName, "lots"}, keyFiles...))
		s.installContract(sharedName, s.lotsSource+lines[1])
		s.installContract(sourceName, s.lotsSource+s.lines[sourceName]+lines[0])
		shipment := s.shipLot("bad")
		s.closeCollection(sourceName, signers...)
		for _, company := range signers {
			source := strings.NewReplacer(
				settleKeysHeader, settleKeysHeader+`send("return", verdict["name"]), `,
				settleHeader, fmt.Sprintf(settleHeader+`    if not verdict["accepted"] and ctx.get("held/" + verdict["name"]):
        ctx.send("return", verdict["name"], {"lot": verdict["name"], "doses": %d if verdict["channel"] == "resale" else 1})
        return
`, company)).Replace(s.lotsSource) + s.lines[sourceName] + lines[0]
			require.Value(s.companyClients[company].ApproveContract(s.newContext(time.Minute), sourceName, Contract{Name: "lots", Source: []byte(source)}))
		}
		s.requireDelivery(shipment, MessagePending, ErrVerdictNeedsPartner)
		// The handler reads a record, so both rejections must be forwarded. Each signer can export only its own variant's.
		for round := range 2 {
			var verdicts []ForwardedVerdict
			for _, company := range signers {
				for verdict, err := range s.companyClients[company].ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
					require.NoError(s.t, err)
					verdicts = append(verdicts, verdict)
				}
			}
			for _, company := range signers {
				if round == 1 {
					s.requireFollowUpNotOpen(company, verdicts[0])
				}
				for _, verdict := range verdicts {
					require.Value(s.companyClients[company].ImportVerdict(s.newContext(time.Minute), verdict))
				}
			}
			// The second round takes the verdict to the signers that came before the last.
			for _, company := range slices.Repeat(signers, 2) {
				s.companyClients[company].Relay(s.newContext(2*time.Second), func(Message, error) {})
			}
		}
		for _, company := range signers {
			s.requireLot(company, "bad", "gone absent")
		}
		if status := s.getLotStatus(hospitalID, sharedName, "bad"); status != "here" {
			s.t.Errorf("the returned lot is %s", status)
		}
	})
}

// requireFollowUpNotOpen imports verdict under a name that the copy of company has not sent, as if an earlier file were missing.
func (s *supplyChain) requireFollowUpNotOpen(company ledger.CompanyID, verdict ForwardedVerdict) {
	s.t.Helper()
	delivery := &wire.MessageDelivery{}
	require.NoError(s.t, delivery.UnmarshalVT(verdict.Delivery))
	delivery.Name = "unsent"
	verdict.Delivery = wire.Encode(delivery)
	if message := require.Value(s.companyClients[company].ImportVerdict(s.newContext(time.Minute), verdict)); message.Status != MessageNotOpen {
		s.t.Errorf("the follow-up that the copy has not sent is %s", message.Status)
	}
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

// The maker's copy cannot tell whether the signer's has the upgrade, without which that copy may send the lot again.
func TestClosedCopyAppliesNoVerdictWhoseRouteAnUpgradeHasChanged(t *testing.T) {
	const upstreamName = "maker"
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		lines := require.Value(s.companyClients[makerID].CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{upstreamName, "lots"}))
		keeping := s.lotsSource + s.lines[sourceName] + lines[0]
		s.installContract(sourceName, keeping)
		settledWhileOpen, earlier := s.shipLot("bad while open"), s.shipLot("bad earlier")
		s.installContract(sourceName, strings.NewReplacer(
			settleKeysHeader, settleKeysHeader+`send("return", verdict["name"]), `,
			settleHeader, settleHeader+"    ctx.send(\"return\", verdict[\"name\"], verdict[\"data\"])\n    return\n",
		).Replace(keeping))
		s.requireDelivery(settledWhileOpen, MessageRejected, nil)
		later := s.shipLot("bad later")
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.requireDelivery(earlier, MessagePending, ErrRouteInDoubt)
		s.requireDelivery(later, MessagePending, ErrVerdictNeedsPartner)

		maker, results := s.companyClients[makerID], map[string]string{}
		for verdict, err := range s.companyClients[signerID].ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
			message, err := maker.ImportVerdict(s.newContext(time.Minute), verdict)
			results[message.Name] = fmt.Sprint(message.Status, " ", errors.Is(err, ErrRouteInDoubt))
		}
		if expected := "map[bad earlier:pending true bad later:rejected false]"; fmt.Sprint(results) != expected {
			s.t.Errorf("the imports have the results %v, expected %s", results, expected)
		}
		require.Value(s.companyClients[signerID].ApproveContract(s.newContext(time.Minute), sourceName, Contract{Name: "lots", Source: []byte(keeping)}))
		s.requireDelivery(earlier, MessageRejected, nil)
		s.requireLot(signerID, "bad earlier", "here absent")
	}, upstreamName)
}
