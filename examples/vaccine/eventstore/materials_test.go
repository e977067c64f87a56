package eventstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRawMaterialsPastTheLimitHideNoOtherEvent(t *testing.T) {
	var inputs []string
	for index := range maxTraceIdentifiers + 1 {
		inputs = append(inputs, fmt.Sprintf("'urn:raw:%d'", index))
	}
	entriesByIdentifier := map[string][]Entry{}
	for _, entry := range []Entry{
		newEntry(t, "a", 1, "made", "Transformation", `'inputEPCList':[`+strings.Join(inputs, ",")+`],'outputEPCList':['PACK']`),
		newEntry(t, "a", 2, "into_case", "Aggregation", `'action':'ADD','parentID':'urn:case','childEPCs':['PACK']`),
		newEntry(t, "a", 3, "case_moves", "Object", `'action':'OBSERVE','epcList':['urn:case']`),
	} {
		for _, identifier := range entry.ListIdentifiers() {
			entriesByIdentifier[identifier] = append(entriesByIdentifier[identifier], entry)
		}
	}
	tracer := newTracer(testPack, func(identifier string) ([]Entry, error) { return slices.Clone(entriesByIdentifier[identifier]), nil })
	err := tracer.followPack()
	if err == nil {
		err = tracer.followMaterials()
	}
	if events := tracer.listEvents(); err != nil || len(events) != 3 || !tracer.isIncomplete {
		t.Errorf("the trace has %d events and the error %v, expected 3 in an incomplete one", len(events), err)
	}
}

func TestStatedLotsAreLookedUpConcurrently(t *testing.T) {
	const lotCount, lookupDuration = 1000, time.Second
	var links []string
	for index := range lotCount {
		links = append(links, fmt.Sprintf("'PACK?10=X%d'", index))
	}
	entry := newEntry(t, "a", 1, "inspected", "Object", `'action':'OBSERVE','epcList':[`+strings.Join(links, ",")+`]`)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		tracer := newTracer(testPack, func(identifier string) ([]Entry, error) {
			if time.Sleep(lookupDuration); identifier == testPack {
				return []Entry{entry}, nil
			}
			return nil, nil
		})
		err := tracer.followPack()
		if roundCount := int(time.Since(start) / lookupDuration); err != nil || len(tracer.packLots) != lotCount || roundCount > 2+lotCount/maxConcurrentLookups {
			t.Errorf("%d lots took %d rounds of lookups, with the error %v", len(tracer.packLots), roundCount, err)
		}
	})
}

func TestPartnersContainersTakeFewRoundsOfLookups(t *testing.T) {
	const containerCount, lookupDuration = 2 * maxLookupRounds, time.Second
	for isNested, maxRoundCount := range map[bool]int{true: maxLookupRounds, false: 2 + containerCount/maxConcurrentLookups} {
		entriesByIdentifier, child := map[string][]Entry{}, "PACK"
		for index := range containerCount {
			parent := fmt.Sprint("urn:case:", index)
			entry := newEntry(t, "b", 1, parent, "Aggregation", fmt.Sprintf(`'action':'ADD','parentID':'%s','childEPCs':['%s']`, parent, child))
			if entry.Time = entry.Time.Add(time.Duration(index)); isNested {
				child = parent
			}
			for _, identifier := range entry.ListIdentifiers() {
				entriesByIdentifier[identifier] = append(entriesByIdentifier[identifier], entry)
			}
		}
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			tracer := newTracer(testPack, func(identifier string) ([]Entry, error) {
				time.Sleep(lookupDuration)
				return slices.Clone(entriesByIdentifier[identifier]), nil
			})
			err := tracer.followPack()
			if roundCount := int(time.Since(start) / lookupDuration); err != nil || roundCount > maxRoundCount || tracer.isIncomplete != isNested {
				t.Errorf("with isNested %t, the trace took %d rounds, with isIncomplete %t and the error %v", isNested, roundCount, tracer.isIncomplete, err)
			}
		})
	}
}

func TestTraceShowsRecallOfRawMaterialAfterItsUse(t *testing.T) {
	const recall = `'action':'OBSERVE','disposition':'recalled',`
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "into_drum", "Aggregation", `'action':'ADD','parentID':'urn:drum','childEPCs':['urn:vial']`),
		newEntry(t, "a", 2, "made", "Transformation", `'inputEPCList':['urn:vial'],'inputQuantityList':[{'epcClass':'urn:raw'}],'outputEPCList':['PACK']`),
		newEntry(t, "a", 3, "delivered_later", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'urn:raw'}]`),
		newEntry(t, "a", 4, "material_recalled", "Object", recall+`'quantityList':[{'epcClass':'urn:raw'}]`),
		newEntry(t, "a", 5, "drum_recalled", "Object", recall+`'epcList':['urn:drum']`),
	}, "into_drum made material_recalled")
}
