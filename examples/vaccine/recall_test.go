package main

import (
	"strings"
	"testing"

	"pinegate.example/cordon/client"
)

func TestTraceTakesRecallsFromTheContract(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()
	runAs := func(company string, arguments ...string) string {
		t.Helper()
		stdout, _, err := runVaccine(append(arguments, "--as", company, "--dir", s.directory)...)
		requireNoError(t, err)
		return stdout
	}
	checkTrace := func(company, pack string, recallCount, claimCount int) {
		t.Helper()
		trace := runAs(company, "trace", pack)
		if strings.Count(trace, "(recalled)") != recallCount || strings.Count(trace, "unconfirmed recall") != claimCount {
			t.Errorf("the trace is %q, expected %d recalls and %d unconfirmed ones", trace, recallCount, claimCount)
		}
	}
	retractEvents := func(identifier string) {
		for _, text := range listTexts(t, writeFile(t, runAs("maker", "events", identifier))) {
			runAs("maker", "capture", "all", writeFile(t, `{"errorDeclaration":{"declarationTime":"2026-03-02T00:00:00Z"},`+text[1:]))
		}
	}

	shipment := s.commissionCase(t, 1, 2)
	pack := shipment.Lot.GetPackID("1-0")
	requireNoError(t, s.maker.PackCase(ctx, shipment))
	requireNoError(t, s.maker.ShipCase(ctx, shipment, overrideReason))
	requireNoError(t, s.quality.RecallLot(ctx, shipment.Lot, "particles"))
	checkTrace("distributor-a", pack, 1, 0)
	// The second retraction removes every event that states the pack's lot.
	for _, identifier := range []string{shipment.Lot.GetID(), pack} {
		retractEvents(identifier)
		checkTrace("distributor-a", pack, 1, 0)
		checkTrace("maker", pack, 1, 0)
	}

	// A recall through the contract alone captures no event.
	lot := s.commissionCase(t, 2, 2).Lot
	recall := client.Call("lots", "recall", map[string]any{"lot": lot.GetID(), "reason": "particles"})
	_, err := s.quality.Submit(ctx, client.Transaction{Collection: "all", Operations: []client.Operation{recall}})
	requireNoError(t, err)
	checkTrace("maker", lot.GetPackID("2-0"), 1, 0)

	lot = s.commissionCase(t, 3, 2).Lot
	const header = `{"eventTime":"2026-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00","action":"OBSERVE",`
	runAs("supplier-a", "capture", "all", writeFile(t,
		header+`"type":"ObjectEvent","disposition":"recalled","quantityList":[{"epcClass":"`+lot.GetID()+`"}]}`))
	// Identifiers that exceed the size of a key must not make the trace fail.
	longName := strings.Repeat("x", 2000)
	runAs("supplier-a", "capture", "all", writeFile(t,
		header+`"type":"AggregationEvent","parentID":"urn:`+longName+`","childEPCs":["`+lot.GetPackID("3-0")+`?10=`+longName+`"]}`))
	checkTrace("maker", lot.GetPackID("3-0"), 0, 1)
}
