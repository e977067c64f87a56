package check

import (
	"strings"
	"testing"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

func TestChecksInsertedDocuments(t *testing.T) {
	key := workload.NewDocumentKey(workload.MaxRecordCount)
	digest := workload.ComputeDigest(workload.AppendDocument(nil, key.GetIndex(), 50)).String()
	for expected, change := range map[string]func(entries []history.Entry){
		"":                           func([]history.Entry) {},
		"line 3: b:3: the get":       func(entries []history.Entry) { entries[2].Values[0] = nil },
		"line 1: b:1: the get":       func(entries []history.Entry) { entries[0].Values[0] = &digest },
		"the get returned " + digest: func(entries []history.Entry) { entries[1].ValueBytes = 49 },
		"value_bytes 0 is outside":   func(entries []history.Entry) { entries[1].ValueBytes = 0 },
		"cannot write document/{7}":  func(entries []history.Entry) { entries[1].Keys[0] = workload.NewDocumentKey(7) },
		"the readback covers 0":      func(entries []history.Entry) { entries[2].Phase = "peak" },
	} {
		// Collection b has preloaded documents, but none in the range of inserts.
		entries := []history.Entry{
			{Operation: workload.Get, Values: []*string{nil}},
			{Operation: workload.Insert, ValueBytes: 50},
			{Operation: workload.Get, Values: []*string{&digest}, Phase: workload.ReadbackPhase},
		}
		for index := range entries {
			entry := &entries[index]
			entry.Client, entry.Collection, entry.Keys, entry.Status, entry.Position = "b/0", "b", []workload.Key{key}, history.Applied, uint64(index+1)
		}
		change(entries)
		_, err := verifyEntries(testWorkload, entries, Options{})
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}
