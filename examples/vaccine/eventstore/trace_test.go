package eventstore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

const (
	testPack = "https://id.gs1.org/01/09521234000174/21/1"
	testLot  = "urn:epc:class:lgtin:9521234.000017.L%2F1"
)

// newEntry returns an event at hour, with name as its business step.
func newEntry(t *testing.T, company string, hour int, name, eventType, fields string) Entry {
	t.Helper()
	fields = strings.NewReplacer("PACK", testPack, "LOT", testLot, "'", `"`).Replace(fields)
	event, err := epcis.ParseEvent(epcis.Original{Format: epcis.FormatJSON, Text: fmt.Sprintf(
		`{"type":"%sEvent","eventTime":"2026-03-01T%02d:00:00Z","eventTimeZoneOffset":"+00:00","bizStep":%q,%s}`, eventType, hour, name, fields)})
	if err != nil {
		t.Fatal(err)
	}
	return Entry{Event: &event, Company: company}
}

func checkTrace(t *testing.T, entries []Entry, expected string) {
	t.Helper()
	tracer := newTracer(testPack, func(identifier string) ([]Entry, error) {
		return slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return !slices.Contains(entry.ListIdentifiers(), identifier) }), nil
	})
	err := errors.Join(tracer.followPack(), tracer.followMaterials())
	var names []string
	for _, entry := range tracer.listEvents() {
		names = append(names, entry.BusinessStep)
	}
	if actual := strings.Join(names, " "); actual != expected || err != nil {
		t.Errorf("trace is %q with error %v, expected %q", actual, err, expected)
	}
}

func TestTraceFollowsContainersOnlyWhileTheyHoldThePack(t *testing.T) {
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "empty_case_moves", "Object", `'action':'OBSERVE','epcList':['urn:case']`),
		newEntry(t, "a", 2, "into_case", "Aggregation", `'action':'ADD','parentID':'urn:case','childEPCs':['PACK']`),
		newEntry(t, "a", 3, "other_into_case", "Aggregation", `'action':'ADD','parentID':'urn:case','childEPCs':['urn:other']`),
		newEntry(t, "a", 4, "other_out_of_case", "Aggregation", `'action':'DELETE','parentID':'urn:case','childEPCs':['urn:other']`),
		newEntry(t, "a", 5, "onto_pallet", "Aggregation", `'action':'ADD','parentID':'urn:pallet','childEPCs':['urn:case']`),
		newEntry(t, "a", 6, "pallet_moves", "Object", `'action':'OBSERVE','epcList':['urn:pallet']`),
		newEntry(t, "b", 6, "pallet_moves", "Object", `'action':'OBSERVE','epcList':['urn:pallet']`),
		newEntry(t, "a", 7, "case_emptied", "Aggregation", `'action':'DELETE','parentID':'urn:case'`),
		newEntry(t, "a", 8, "pallet_returns", "Object", `'action':'OBSERVE','epcList':['urn:pallet','urn:case']`),
	}, "into_case onto_pallet pallet_moves case_emptied")
}

func TestTraceFollowsLotAndRawMaterials(t *testing.T) {
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "delivered", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'urn:raw','quantity':5}]`),
		newEntry(t, "a", 2, "made", "Transformation", `'inputQuantityList':[{'epcClass':'urn:raw'}],'outputQuantityList':[{'epcClass':'LOT','quantity':9}]`),
		newEntry(t, "a", 3, "delivered_later", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'urn:raw','quantity':5}]`),
		newEntry(t, "a", 4, "commissioned", "Object", `'action':'ADD','epcList':['PACK'],'ilmd':{'cbvmda:lotNumber':'L/1'}`),
		newEntry(t, "a", 5, "part_of_lot_moves", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'LOT','quantity':2}]`),
		newEntry(t, "a", 6, "recalled", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'LOT'}]`),
	}, "delivered made commissioned recalled")
}

func TestOnlyTheAuthorRetractsAnEvent(t *testing.T) {
	const fields = `'action':'OBSERVE','epcList':['PACK']`
	const declaration = fields + `,'errorDeclaration':{'declarationTime':'2026-03-02T00:00:00Z'}`
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "retracted", "Object", fields),
		newEntry(t, "a", 1, "retracted", "Object", declaration),
		newEntry(t, "a", 2, "disputed", "Object", fields),
		newEntry(t, "b", 2, "disputed", "Object", declaration),
	}, "disputed")
}

func TestTraceEndsOnACycle(t *testing.T) {
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "inward", "Aggregation", `'action':'ADD','parentID':'urn:case','childEPCs':['PACK']`),
		newEntry(t, "a", 2, "outward", "Aggregation", `'action':'ADD','parentID':'PACK','childEPCs':['urn:case']`),
	}, "inward outward")
}

func TestLegacyRetractionIgnoresLinkAttributes(t *testing.T) {
	const declaration = `,'errorDeclaration':{'declarationTime':'2026-03-02T00:00:00Z'}`
	const otherLot, withLot = `'action':'ADD','epcList':['PACK?10=L3']`, `'action':'ADD','epcList':['PACK?10=L2']`
	entries := []Entry{
		newEntry(t, "a", 1, "first", "Object", otherLot), newEntry(t, "a", 1, "first", "Object", withLot+declaration),
		newEntry(t, "a", 2, "second", "Object", withLot), newEntry(t, "a", 2, "second", "Object", otherLot+declaration),
	}
	checkTrace(t, entries, "first second")
	for _, index := range []int{0, 1, 2} {
		entries[index].legacyID, _ = epcis.ComputeLegacyID(entries[index].Original)
	}
	checkTrace(t, entries, "")
}
