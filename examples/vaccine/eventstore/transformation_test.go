package eventstore

import "testing"

func TestTraceFollowsAllInputsOfOneTransformation(t *testing.T) {
	const batch = `'transformationID':'urn:batch',`
	const retracted = batch + `'inputEPCList':['urn:unused']`
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "received", "Object", `'action':'OBSERVE','epcList':['urn:antigen']`),
		newEntry(t, "a", 1, "unused_received", "Object", `'action':'OBSERVE','epcList':['urn:unused']`),
		newEntry(t, "a", 2, "first_input", "Transformation", batch+`'inputEPCList':['urn:antigen']`),
		newEntry(t, "a", 2, "retracted_input", "Transformation", retracted),
		newEntry(t, "a", 2, "retracted_input", "Transformation", retracted+`,'errorDeclaration':{'declarationTime':'2026-03-02T00:00:00Z'}`),
		newEntry(t, "a", 3, "other_batch", "Transformation", `'transformationID':'urn:other','inputEPCList':['urn:unused']`),
		newEntry(t, "a", 4, "other_output", "Transformation", batch+`'outputEPCList':['urn:other-pack']`),
		newEntry(t, "a", 5, "output", "Transformation", batch+`'outputEPCList':['PACK']`),
		newEntry(t, "a", 6, "delivered", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'urn:raw','quantity':5}]`),
		newEntry(t, "a", 7, "second_input", "Transformation", batch+`'inputQuantityList':[{'epcClass':'urn:raw'}]`),
	}, "received first_input output delivered second_input")
}
