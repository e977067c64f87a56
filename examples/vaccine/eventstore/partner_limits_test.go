package eventstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestPartnersStatementsDisplaceNoRecallOfTheMaker(t *testing.T) {
	const product = "https://id.gs1.org/01/09521234000174"
	const caseID, packLot, caseLot, materialLot = product + "/21/CASE", product + "/10/X1", product + "/10/X2", "urn:raw:bulk"
	buildRecall := func(name string, hour int, lot string) Entry {
		return newEntry(t, makerCompany, hour, name, "Object", `'action':'OBSERVE','disposition':'recalled','quantityList':[{'epcClass':'`+lot+`'}]`)
	}
	buildPacking := func(company string, hour int, parent, child string) Entry {
		return newEntry(t, company, hour, "packing", "Aggregation", fmt.Sprintf(`'action':'ADD','parentID':'%s','childEPCs':['%s']`, parent, child))
	}
	makerEntries := []Entry{
		buildRecall("material_recall", 1, materialLot),
		newEntry(t, makerCompany, 2, "filling", "Transformation", `'inputQuantityList':[{'epcClass':'`+materialLot+`'}],'outputQuantityList':[{'epcClass':'`+packLot+`'}]`),
		newEntry(t, makerCompany, 2, "commissioning", "Object", `'action':'ADD','epcList':['PACK?10=X1']`),
		buildPacking(makerCompany, 3, caseID, "PACK"),
		newEntry(t, makerCompany, 4, "labeling", "Object", `'action':'OBSERVE','epcList':['`+caseID+`?10=X2']`),
		buildRecall("lot_recall", 5, packLot),
		buildRecall("case_recall", 5, caseLot),
	}
	var chain []Entry
	for index, child := 0, "PACK"; index < maxLookupRounds+10; index++ {
		parent := fmt.Sprint("urn:container:", index)
		chain, child = append(chain, buildPacking("hospital", 10, parent, child)), parent
	}
	var links []string
	for index := range maxTraceIdentifiers {
		links = append(links, fmt.Sprintf("'PACK?10=A%d'", index))
	}
	inspection := newEntry(t, "hospital", 10, "inspecting", "Object", `'action':'OBSERVE','epcList':[`+strings.Join(links, ",")+`]`)
	for limit, partnerEntries := range map[string][]Entry{"maxLookupRounds": chain, "maxTraceIdentifiers": {inspection}} {
		entriesByIdentifier := map[string][]Entry{}
		for _, entry := range slices.Concat(makerEntries, partnerEntries, []Entry{buildPacking("hospital", 11, "urn:shelf", "PACK")}) {
			for _, identifier := range entry.ListIdentifiers() {
				entriesByIdentifier[identifier] = append(entriesByIdentifier[identifier], entry)
			}
		}
		tracer := newTracer(testPack, func(identifier string) ([]Entry, error) { return slices.Clone(entriesByIdentifier[identifier]), nil })
		err := tracer.followMakerFirst([]string{packLot}, nil)
		var recalls []string
		for _, event := range tracer.listEvents() {
			if isRecall(event.Event) {
				recalls = append(recalls, event.BusinessStep)
			}
		}
		if slices.Sort(recalls); err != nil || !tracer.isIncomplete || strings.Join(recalls, " ") != "case_recall lot_recall material_recall" {
			t.Errorf("past %s, the trace has the recalls %q, isIncomplete %t and the error %v, expected all three recalls in an incomplete trace",
				limit, recalls, tracer.isIncomplete, err)
		}
	}
}
