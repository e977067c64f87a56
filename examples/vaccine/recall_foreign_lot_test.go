package main

import (
	"strings"
	"testing"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

func TestKnownBugEventAttachesRecallOfAnotherLot(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()
	shipment, recalledLot := s.commissionCase(t, 1, 2), s.commissionCase(t, 2, 2).Lot
	requireNoError(t, s.maker.PackCase(ctx, shipment))
	requireNoError(t, s.quality.RecallLot(ctx, recalledLot, "particles"))
	pack := shipment.Lot.GetPackID("1-0")
	getTrace := func() string {
		trace, _, err := runVaccine("trace", pack, "--as", "maker", "--dir", s.directory)
		requireNoError(t, err)
		return trace
	}
	if trace := getTrace(); strings.Contains(trace, "recall") {
		t.Fatalf("the trace is %q before the false event, expected no recall", trace)
	}
	_, lotNumber, _ := epcis.SplitGTIN(recalledLot.GetID())
	event := `{"eventTime":"2026-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00","action":"OBSERVE",` +
		`"type":"ObjectEvent","epcList":["` + pack + `?10=` + lotNumber + `"]}`
	_, _, err := runVaccine("capture", "all", writeFile(t, event), "--as", "supplier-a", "--dir", s.directory)
	requireNoError(t, err)
	// The example may import no internal package, so this stands for require.ExpectFailure.
	trace := getTrace()
	if !strings.Contains(trace, "(recalled)") {
		t.Fatal("the known bug no longer shows: assert the correct behavior, and update the README's known issues")
	}
	t.Logf("expected failure: a pack of a released lot has the trace %q", trace)
}
