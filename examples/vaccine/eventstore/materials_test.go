package eventstore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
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
