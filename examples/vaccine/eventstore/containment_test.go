package eventstore

import (
	"strings"
	"testing"
	"time"
)

func newAggregation(t *testing.T, hour int, name, action, parent, child string) Entry {
	return newEntry(t, "a", hour, name, "Aggregation", `'action':'`+action+`','parentID':'`+parent+`','childEPCs':['`+child+`']`)
}

func newObjectEntry(t *testing.T, hour int, name, action, identifier string) Entry {
	return newEntry(t, "a", hour, name, "Object", `'action':'`+action+`','epcList':['`+identifier+`']`)
}

func TestTraceReplaysContainment(t *testing.T) {
	for name, test := range map[string]struct {
		entries  []Entry
		expected string
	}{
		"the case is on the pallet first": {nil, "case pallet"},
		"a scan and unpacking at one time": {[]Entry{
			newAggregation(t, 3, "x", "OBSERVE", "urn:case", "PACK"), newAggregation(t, 3, "x", "DELETE", "urn:case", "PACK"),
		}, "x x"},
		"unpacking and repacking at one time": {[]Entry{
			newAggregation(t, 3, "x", "DELETE", "urn:case", "PACK"), newAggregation(t, 3, "x", "ADD", "urn:case", "PACK"),
		}, "x x case pallet"},
		"added to another case":    {[]Entry{newAggregation(t, 3, "x", "ADD", "urn:tote", "PACK")}, "x tote"},
		"observed in another case": {[]Entry{newAggregation(t, 3, "x", "OBSERVE", "urn:tote", "PACK")}, "x tote"},
		"observed on the pallet":   {[]Entry{newAggregation(t, 3, "x", "OBSERVE", "urn:pallet", "PACK")}, "x case pallet"},
		"added to the pallet":      {[]Entry{newAggregation(t, 3, "x", "ADD", "urn:pallet", "PACK")}, "x case pallet"},
		"the pack is deleted":      {[]Entry{newObjectEntry(t, 3, "x", "DELETE", "PACK")}, "x"},
		"the pallet is deleted":    {[]Entry{newObjectEntry(t, 3, "x", "DELETE", "urn:pallet")}, "x case"},
		"added to the pallet, and then unpacked": {[]Entry{
			newAggregation(t, 2, "packed", "ADD", "urn:pallet", "PACK"), newAggregation(t, 3, "x", "DELETE", "urn:case", "PACK"),
		}, "packed x pallet"},
		"added to the pallet and unpacked at one time": {[]Entry{
			newAggregation(t, 3, "x", "ADD", "urn:pallet", "PACK"), newAggregation(t, 3, "x", "DELETE", "urn:case", "PACK"),
		}, "x x pallet"},
		"added to the pallet, and the case is deleted": {[]Entry{
			newAggregation(t, 2, "packed", "ADD", "urn:pallet", "PACK"), newObjectEntry(t, 3, "x", "DELETE", "urn:case"),
		}, "packed x pallet"},
		"a scan of the case lists quantities": {[]Entry{
			newEntry(t, "a", 3, "x", "Aggregation", `'action':'OBSERVE','parentID':'urn:case','childQuantityList':[{'epcClass':'LOT'}]`),
		}, "x case pallet"},
	} {
		t.Run(name, func(t *testing.T) {
			entries := append([]Entry{
				newAggregation(t, 1, "empty_case_loaded", "ADD", "urn:pallet", "urn:case"),
				newAggregation(t, 2, "packed", "ADD", "urn:case", "PACK"),
			}, test.entries...)
			for index, container := range []string{"case", "pallet", "tote"} {
				entries = append(entries, newObjectEntry(t, 4+index, container, "OBSERVE", "urn:"+container))
			}
			checkTrace(t, entries, "packed "+test.expected)
		})
	}
}

func TestLaterEventConfirmsContainment(t *testing.T) {
	for _, palletAction := range []string{"ADD", "OBSERVE"} {
		for caseAction, expected := range map[string]string{
			"DELETE":  "packed loaded pallet unloaded case x",
			"OBSERVE": "packed loaded pallet unloaded case x later_case",
			"ADD":     "packed loaded pallet unloaded x later_case",
		} {
			t.Run(palletAction+" "+caseAction, func(t *testing.T) {
				checkTrace(t, []Entry{
					newAggregation(t, 1, "packed", "ADD", "urn:case", "PACK"),
					newAggregation(t, 2, "loaded", palletAction, "urn:pallet", "PACK"),
					newObjectEntry(t, 3, "pallet", "OBSERVE", "urn:pallet"),
					newEntry(t, "a", 4, "unloaded", "Aggregation", `'action':'DELETE','parentID':'urn:pallet'`),
					newObjectEntry(t, 5, "case", "OBSERVE", "urn:case"),
					newObjectEntry(t, 6, "later_pallet", "OBSERVE", "urn:pallet"),
					newAggregation(t, 7, "x", caseAction, "urn:case", "PACK"),
					newObjectEntry(t, 8, "later_case", "OBSERVE", "urn:case"),
				}, expected)
			})
		}
	}
}

// If each scan opens an interval, this trace exceeds the limit of 10,000 containers.
func TestRepeatedScansAreOneContainment(t *testing.T) {
	const scanCount = 10_002
	entries := make([]Entry, scanCount)
	for index := range entries {
		scan := newAggregation(t, 0, "scan", "OBSERVE", "urn:case", "PACK")
		scan.Time = scan.Time.Add(time.Duration(index) * time.Hour)
		scan.ID, scan.BaseID = scan.Time.String(), scan.Time.String()
		entries[index] = scan
	}
	checkTrace(t, entries, strings.TrimSpace(strings.Repeat("scan ", scanCount)))
}

func TestScanOfPackAndItsCaseConfirmsThePallet(t *testing.T) {
	checkTrace(t, []Entry{
		newAggregation(t, 1, "loaded", "ADD", "urn:pallet", "PACK"),
		newAggregation(t, 2, "case_scan", "OBSERVE", "urn:case", "PACK"),
		newObjectEntry(t, 3, "damaged", "OBSERVE", "urn:pallet"),
		newAggregation(t, 4, "pallet_scan", "OBSERVE", "urn:pallet", "PACK','urn:case"),
	}, "loaded case_scan damaged pallet_scan")
}
