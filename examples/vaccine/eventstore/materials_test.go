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
