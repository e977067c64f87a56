package eventstore

import "testing"

const testProduct = "https://id.gs1.org/01/09521234000174"

func TestTraceSelectsQuantitiesOfTheLot(t *testing.T) {
	const part, whole = `'quantityList':[{'epcClass':'LOT','quantity':2}]`, `'quantityList':[{'epcClass':'LOT','quantity':10}]`
	entries := []Entry{
		newEntry(t, "a", 1, "made", "Object", `'action':'ADD',`+whole),
		newEntry(t, "a", 2, "commissioned", "Object", `'action':'ADD','epcList':['PACK'],'ilmd':{'cbvmda:lotNumber':'L/1'}`),
		newEntry(t, "a", 3, "part_moves", "Object", `'action':'OBSERVE','disposition':'in_transit',`+part),
		newEntry(t, "a", 4, "lot_moves", "Object", `'action':'OBSERVE','disposition':'in_transit',`+whole),
		newEntry(t, "a", 5, "holding", "Object", `'action':'OBSERVE',`+part),
		newEntry(t, "a", 6, "recalled", "Object", `'action':'OBSERVE','disposition':'recalled',`+whole),
		newEntry(t, "a", 7, "part_deleted", "Object", `'action':'DELETE',`+part),
	}
	checkTrace(t, entries, "made commissioned lot_moves holding recalled part_deleted")
	checkTrace(t, entries[1:], "commissioned holding recalled part_deleted")
}

func TestTraceFollowsTheCorrectedLotOfADigitalLink(t *testing.T) {
	const erroneous = `'action':'ADD','epcList':['` + testProduct + `/10/WRONG/21/1']`
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "commissioned", "Object", erroneous),
		newEntry(t, "a", 1, "commissioned", "Object", erroneous+`,'errorDeclaration':{'declarationTime':'2026-03-02T00:00:00Z'}`),
		newObjectEntry(t, 1, "commissioned", "ADD", testProduct+"/10/L%2F1/21/1"),
		newEntry(t, "a", 2, "recalled", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'LOT'}]`),
		newEntry(t, "a", 3, "other_lot", "Object", `'action':'OBSERVE','quantityList':[{'epcClass':'`+testProduct+`/10/WRONG'}]`),
	}, "commissioned recalled")
}

func TestTraceFollowsTheLotOfASerializedMaterialUntilItsUse(t *testing.T) {
	const drum, lot = testProduct + "/21/drum", `'action':'OBSERVE','quantityList':[{'epcClass':'LOT'}]`
	checkTrace(t, []Entry{
		newEntry(t, "a", 1, "filled", "Object", `'action':'ADD','epcList':['`+drum+`'],'ilmd':{'cbvmda:lotNumber':'L/1'}`),
		newEntry(t, "a", 2, "before_use", "Object", lot),
		newEntry(t, "a", 3, "used", "Transformation", `'inputEPCList':['`+drum+`'],'outputEPCList':['PACK']`),
		newEntry(t, "a", 4, "after_use", "Object", lot),
	}, "filled before_use used")
}
