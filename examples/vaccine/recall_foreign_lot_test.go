package main

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/examples/vaccine/supplychain"
	"pinegate.example/cordon/test/harness"
)

func TestEventAttachesRecallOfAnotherLot(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()
	shipment, recalledLot := s.commissionCase(t, 1, 6), s.commissionCase(t, 2, 2).Lot
	requireNoError(t, s.maker.PackCase(ctx, shipment))
	requireNoError(t, s.maker.ShipCase(ctx, shipment, overrideReason))
	requireNoError(t, s.quality.RecallLot(ctx, recalledLot, "particles"))
	captureEvent := func(company, fields string) {
		event := `{"eventTime":"2100-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00",` + fields + `}`
		_, _, err := runVaccine("capture", "all", writeFile(t, event), "--as", company, "--dir", s.directory)
		requireNoError(t, err)
	}
	claimLot := func(company, pack string, lot supplychain.Lot) {
		captureEvent(company, `"type":"ObjectEvent","action":"OBSERVE","epcList":["`+pack+`?10=`+lot.Number+`"]`)
	}
	// checkRecall requires exactly one line about a recall, which contains expected, or none if expected is empty.
	checkRecall := func(pack, expected string, companies ...string) {
		t.Helper()
		for _, company := range companies {
			trace, _, err := runVaccine("trace", pack, "--as", company, "--dir", s.directory)
			requireNoError(t, err)
			if !strings.Contains(trace, expected) || strings.Count(trace, "recall") != strings.Count(expected, "recall") {
				t.Errorf("the trace of %s at %s is\n%sexpected the recall %q", pack, company, trace, expected)
			}
		}
	}
	const confirmed, unconfirmed = "(recalled)", "(lot 2 is recalled; unconfirmed that the pack belongs to it)"

	for index, author := range []string{"supplier-a", "maker"} {
		pack := shipment.Lot.GetPackID(shipment.Serials[index])
		checkRecall(pack, "", "maker")
		claimLot(author, pack, recalledLot)
		checkRecall(pack, unconfirmed, "maker", "distributor-a")
	}
	checkRecall(shipment.Lot.GetPackID("1-0"), unconfirmed, "distributor-b")

	pack := shipment.Lot.GetPackID("1-2")
	captureEvent("supplier-a", fmt.Sprintf(
		`"type":"TransformationEvent","inputQuantityList":[{"epcClass":%q}],"outputEPCList":[%q]`, recalledLot.GetID(), pack))
	checkRecall(pack, "(raw material recalled)", "maker")

	// No contract protects shipment/ in the collection all.
	pack = shipment.Lot.GetPackID("1-3")
	captureEvent("supplier-a", `"type":"AggregationEvent","action":"ADD","parentID":"urn:case","childEPCs":["`+pack+`"]`)
	harness.RunCommand(t, "put", "all", "shipment/urn:case", fmt.Sprintf(`{"lot":%q,"packs":[%q]}`, recalledLot.GetID(), pack),
		"--as", "supplier-a", "--dir", s.directory)
	checkRecall(pack, "", "maker", "distributor-b")

	// A false, released lot hides no recall.
	pack = recalledLot.GetPackID("2-0")
	claimLot("supplier-a", pack, shipment.Lot)
	claimLot("distributor-a", pack, recalledLot)
	checkRecall(pack, unconfirmed, "distributor-b")
	checkRecall(pack+"?10=2", confirmed, "distributor-b")
	claimLot("maker", pack, recalledLot)
	checkRecall(pack, confirmed, "maker", "distributor-b")

	// It does not refute the recall of a lot that only events describe, either.
	pack = recalledLot.GetPackID("external")
	captureEvent("maker", `"type":"ObjectEvent","action":"OBSERVE","disposition":"recalled","epcList":["`+pack+`?10=9"]`)
	claimLot("supplier-a", pack, shipment.Lot)
	checkRecall(pack, confirmed, "distributor-b")

	// A partner's recall is not confirmed by a lot that it invents.
	pack = shipment.Lot.GetPackID("1-4")
	captureEvent("supplier-a", `"type":"ObjectEvent","action":"OBSERVE","disposition":"recalled","epcList":["`+pack+`?10=8"]`)
	checkRecall(pack, "(unconfirmed recall; the lot is released)", "maker", "distributor-a")
	checkRecall(pack, "(recalled; unconfirmed by the maker)", "distributor-b")
	claimLot("distributor-a", pack, shipment.Lot)
	checkRecall(pack, "(recalled; unconfirmed by the maker)", "distributor-b")

	// A partner's released lot does not refute the maker's recall by serial number.
	pack = recalledLot.GetPackID("unlinked")
	captureEvent("maker", `"type":"ObjectEvent","action":"OBSERVE","disposition":"recalled","epcList":["`+pack+`"]`)
	claimLot("supplier-a", pack, shipment.Lot)
	checkRecall(pack, confirmed, "distributor-b")

	// Nor does a partner's recalled lot make it unconfirmed, if the same event recalls that lot too.
	otherLot := s.commissionCase(t, 3, 1).Lot
	requireNoError(t, s.quality.RecallLot(ctx, otherLot, "particles"))
	pack = recalledLot.GetPackID("combined")
	captureEvent("maker", fmt.Sprintf(
		`"type":"ObjectEvent","action":"OBSERVE","disposition":"recalled","epcList":[%q],"quantityList":[{"epcClass":%q}]`, pack, otherLot.GetID()))
	claimLot("supplier-a", pack, otherLot)
	trace, _, err := runVaccine("trace", pack, "--as", "distributor-b", "--dir", s.directory)
	if requireNoError(t, err); strings.Count(trace, confirmed) != 1 || strings.Count(trace, "lot 3 is recalled; unconfirmed") != 1 {
		t.Errorf("the trace is\n%sexpected the pack's recall, and the unconfirmed one of lot 3", trace)
	}

	// The contract still refutes the maker's recall of that released lot itself.
	pack = shipment.Lot.GetPackID("partner-linked")
	claimLot("supplier-a", pack, shipment.Lot)
	captureEvent("maker", fmt.Sprintf(
		`"type":"ObjectEvent","action":"OBSERVE","disposition":"recalled","quantityList":[{"epcClass":%q}]`, shipment.Lot.GetID()))
	checkRecall(pack, "(unconfirmed recall; the lot is released)", "distributor-b")
}
