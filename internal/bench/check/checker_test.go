package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

var testWorkload = &workload.Workload{
	InitialBalance: 10,
	Collections: []workload.Collection{
		{Name: "a", Members: []string{"a"}},
		{Name: "a+b", Members: []string{"a", "b"}},
		{Name: "all", Members: []string{"a", "b", "c"}},
		{Name: "b", Members: []string{"b"}, DocumentBytes: 40},
	},
}

// Lines of validHistory.
const (
	putLine = iota + 1
	transferLine
	refusalLine
	getLine
	firstAddLine
	secondAddLine
	sharedCopyLine
	indirectCopyLine
	firstCopyLine
	secondCopyLine
	preloadedGetLine
	firstReadbackLine
)

// The preloaded document's digest is sha256((sha256("7:0") + sha256("7:1"))[:40]), computed with Python's hashlib.
const validHistory = `{"client":"a/0","operation":"put","collection":"a","keys":["document/{1}"],"value":"00000000000000ab","position":1}
{"client":"a/0","operation":"transfer","collection":"a","keys":["balance/{0}","balance/{1}","balance/{2}"],"amount":4,"position":4,"values":["2","14","14"]}
{"client":"a/1","operation":"transfer","collection":"a","keys":["balance/{0}","balance/{1}"],"amount":3,"position":5,"status":"refused"}
{"client":"a/1","operation":"get","collection":"a","keys":["document/{1}","document/{2}","balance/{1}"],"position":9,"values":["00000000000000ab",null,"14"]}
{"client":"a/0","operation":"add","collection":"all","keys":["balance/{3}"],"amount":1,"position":10,"values":["11"]}
{"client":"b/0","operation":"add","collection":"all","keys":["balance/{3}"],"amount":1,"position":20,"values":["12"]}
{"client":"a/1","operation":"copy","collection":"a+b","keys":["balance/{4}"],"reads_from":"all","source_key":"balance/{3}","source_position":12,"position":2,"values":["11"]}
{"client":"a/1","operation":"copy","collection":"a","keys":["balance/{5}"],"reads_from":"a+b","source_key":"balance/{4}","source_position":2,"position":10,"values":["11"]}
{"client":"a/0","operation":"copy","collection":"a","keys":["balance/{5}"],"reads_from":"all","source_key":"balance/{3}","source_position":19,"position":11,"values":["11"]}
{"client":"a/1","operation":"copy","collection":"a","keys":["balance/{5}"],"reads_from":"all","source_key":"balance/{3}","source_position":20,"position":12,"values":["12"]}
{"client":"b/0","operation":"get","collection":"b","keys":["document/{7}"],"position":1,"values":["07307ebe34f665a4"]}
{"client":"a/0","operation":"get","collection":"a","keys":["document/{1}","balance/{0}","balance/{1}","balance/{2}","balance/{5}"],"position":20,"values":["00000000000000ab","2","14","14","12"]}
{"client":"a/0","operation":"get","collection":"a+b","keys":["balance/{4}"],"position":3,"values":["11"]}
{"client":"b/0","operation":"get","collection":"a+b","keys":["balance/{4}"],"position":4,"values":["11"]}
{"client":"a/0","operation":"get","collection":"all","keys":["balance/{3}"],"position":21,"values":["12"]}
{"client":"b/0","operation":"get","collection":"all","keys":["balance/{3}"],"position":22,"values":["12"]}
{"client":"c/0","operation":"get","collection":"all","keys":["balance/{3}"],"position":23,"values":["12"]}
`

type entryList []history.Entry

func (l entryList) getLine(line int) *history.Entry { return &l[line-1] }

// buildValidHistory gives line n the interval from 100n to 100n+50.
func buildValidHistory(t *testing.T) (entries entryList) {
	t.Helper()
	if err := history.Read(t.Context(), strings.NewReader(validHistory), func(line int, entry *history.Entry) error {
		entry.SentNs, entry.CompletedNs = int64(100*line), int64(100*line+50)
		if entry.Status == "" {
			entry.Status = history.Applied
		}
		if line >= firstReadbackLine {
			entry.Phase = workload.ReadbackPhase
		}
		entries = append(entries, *entry)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return entries
}

// verifyEntries checks an in-memory history. Line numbers are indexes plus one.
func verifyEntries(w *workload.Workload, entries []history.Entry, options Options) (Result, error) {
	checker := NewChecker(w, options)
	for index := range entries {
		if err := checker.AddEntry(index+1, &entries[index]); err != nil {
			return checker.result, err
		}
	}
	return checker.CheckHistory()
}

func TestAcceptsValidHistoryInAnyOrder(t *testing.T) {
	entries, random := buildValidHistory(t), rand.New(rand.NewPCG(1, 1))
	expected := Result{EntryCount: 17, AppliedCount: 16, RefusedCount: 1, DependencyReadCount: 4, WrittenKeyCount: 7, ReadbackKeyCount: 7}
	for range 20 {
		if result, err := verifyEntries(testWorkload, entries, Options{}); err != nil || result != expected {
			t.Fatalf("result %+v, error %v; expected %+v", result, err, expected)
		}
		random.Shuffle(len(entries), func(a, b int) { entries[a], entries[b] = entries[b], entries[a] })
	}
}

func requireViolation(t *testing.T, entries entryList, options Options, expected string) {
	t.Helper()
	if _, err := verifyEntries(testWorkload, entries, options); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}

func TestRejectsChangedEntry(t *testing.T) {
	readSource := func(position uint64, value string) func(*history.Entry) {
		return func(e *history.Entry) { e.SourcePosition, e.Values[0] = &position, &value }
	}
	for _, test := range []struct {
		name     string
		line     int
		change   func(*history.Entry)
		expected string
	}{
		{"lost write", firstReadbackLine, func(e *history.Entry) { e.Values[0] = nil },
			"line 12: a:20: the get returned null for document/{1}, but the serial replay gives 00000000000000ab (last written at position 1, line 1)"},
		{"half-applied transfer", firstReadbackLine, func(e *history.Entry) { e.Values[3] = new("10") },
			"line 12: a:20: the get returned 10 for balance/{2}, but the serial replay gives 14"},
		{"double application", secondAddLine, func(e *history.Entry) { e.Values[0] = new("13") },
			"line 6: all:20: the add returned 13 for balance/{3}, but the serial replay gives 12"},
		{"source debited once", transferLine, func(e *history.Entry) { e.Values[0] = new("6") }, "line 2: a:4: the transfer returned 6"},
		{"stale read", getLine, func(e *history.Entry) { e.Values[2] = new("10") }, "line 4: a:9: the get returned 10 for balance/{1}"},
		{"stale read at an old position", getLine, func(e *history.Entry) { e.Position, e.Values[2] = 2, new("10") },
			"line 4: real-time order: a:2 was sent after the receipt of the higher position 4 (line 2)"},
		{"absent record returned", getLine, func(e *history.Entry) { e.Values[1] = new("0000000000000000") }, "the serial replay gives null"},
		{"wrong preloaded document", preloadedGetLine, func(e *history.Entry) { e.Values[0] = nil }, "line 11: b:1: the get returned null"},
		{"reused position", refusalLine, func(e *history.Entry) { e.Position = 4 }, "line 3: position a:4 is reused: line 2 has it too"},
		{"unjustified refusal", refusalLine, func(e *history.Entry) { e.Amount = 2 }, "line 3: a:5: the transfer of 2 in total was refused, but balance/{0} holds 2"},
		{"overdraft", refusalLine, func(e *history.Entry) { e.Status, e.Values = history.Applied, []*string{new("-1"), new("17")} },
			"line 3: a:5: the transfer of 3 in total was applied"},
		{"contention abort", firstAddLine, func(e *history.Entry) { e.Status, e.Values = history.Refused, nil }, "line 5: the add was refused"},
		{"dependency read above its position", firstCopyLine, readSource(19, "12"), "line 9: the dependency read of balance/{3} at all:19 returned 12"},
		{"dependency read below its position", firstCopyLine, readSource(20, "11"), "line 9: the dependency read of balance/{3} at all:20 returned 11"},
		{"dependency read of a later transaction", secondCopyLine, readSource(21, "12"), "line 10: real-time order: source_position all:21"},
		{"source position decreases", secondCopyLine, readSource(18, "11"), "line 10: source positions are not monotonic"},
		{"snapshot not closed", firstCopyLine, readSource(11, "11"), "line 9: the snapshot is not causally consistent"},
		{"own write omitted", sharedCopyLine, func(e *history.Entry) { e.Client = "b/0" },
			"line 7: source_position all:12 omits the client's own earlier write at position 20 (line 6)"},
		{"read of a smaller collection", sharedCopyLine, func(e *history.Entry) { e.ReadsFrom = "a" }, `line 7: reads_from "a" is not a dependency`},
		{"copy without source_position", sharedCopyLine, func(e *history.Entry) { e.SourcePosition = nil }, "line 7: a copy needs"},
		{"receipt for a non-member", getLine, func(e *history.Entry) { e.Client = "b/0" }, "line 4: client \"b/0\" has a receipt"},
		{"unknown status", putLine, func(e *history.Entry) { e.Status = history.Unknown }, "line 1: the status is unknown"},
		{"dropped", getLine, func(e *history.Entry) { e.Status, e.Position = history.Dropped, 0 }, "line 4: the transaction was dropped"},
		{"invalid status", putLine, func(e *history.Entry) { e.Status = "ok" }, `line 1: status "ok"`},
		{"position 0", putLine, func(e *history.Entry) { e.Position = 0 }, "line 1: the receipt has position 0"},
		{"receipt before the send", putLine, func(e *history.Entry) { e.CompletedNs = 1 }, "line 1: scheduled_ns"},
		{"missing value", getLine, func(e *history.Entry) { e.Values = e.Values[:2] }, "line 4: the applied get returned 2 values, expected 3"},
		{"malformed balance", getLine, func(e *history.Entry) { e.Values[2] = new("+14") }, `line 4: "+14" is not a valid value`},
		{"unknown collection", putLine, func(e *history.Entry) { e.Collection = "z" }, `line 1: collection "z"`},
		{"member not read back", firstReadbackLine + 2, func(e *history.Entry) { e.Client = "a/1" },
			`line 13: the readback does not read balance/{4} of "a+b" through member "b"`},
	} {
		t.Run(test.name, func(t *testing.T) {
			entries := buildValidHistory(t)
			test.change(entries.getLine(test.line))
			requireViolation(t, entries, Options{}, test.expected)
		})
	}
}

func TestRejectsEveryTruncation(t *testing.T) {
	entries := buildValidHistory(t)
	requireViolation(t, nil, Options{}, "the history is empty")
	for count := 1; count < len(entries); count++ {
		requireViolation(t, entries[:count], Options{AllowDropped: true}, "it is missing or the history is truncated")
	}
}

func TestOptions(t *testing.T) {
	entries := append(buildValidHistory(t), history.Entry{Status: history.Dropped})
	if _, err := verifyEntries(testWorkload, entries, Options{AllowDropped: true}); err != nil {
		t.Error(err)
	}
	if _, err := verifyEntries(testWorkload, entries[:firstReadbackLine-1], Options{AllowMissingReadback: true}); err != nil {
		t.Error(err)
	}
	requireViolation(t, entries[len(entries)-1:], Options{AllowDropped: true}, "all 1 transactions were dropped")

	entries = slices.Clone(entries)
	entries[putLine-1] = history.Entry{Status: history.Dropped}
	requireViolation(t, entries, Options{AllowDropped: true}, "line 4: a:9: the get returned 00000000000000ab for document/{1}, but the serial replay gives null")
}

func TestAcceptsConcurrentTransactionsInEitherOrder(t *testing.T) {
	entries := buildValidHistory(t)
	entries.getLine(transferLine).CompletedNs = entries.getLine(getLine).SentNs
	entries.getLine(refusalLine).CompletedNs = entries.getLine(getLine).SentNs
	entries.getLine(getLine).Position, entries.getLine(getLine).Values[2] = 2, new("10")
	if _, err := verifyEntries(testWorkload, entries, Options{}); err != nil {
		t.Error(err)
	}
}

func TestReplaysOrders(t *testing.T) {
	entries := buildValidHistory(t)
	order, refusal := entries.getLine(transferLine), entries.getLine(refusalLine)
	order.Operation, refusal.Operation = workload.Order, workload.Order
	if _, err := verifyEntries(testWorkload, entries, Options{}); err != nil {
		t.Fatal(err)
	}
	refusal.Amount = 2
	requireViolation(t, entries, Options{}, "the order of 2 in total was refused")
	order.Values[1] = new("18")
	requireViolation(t, entries, Options{}, "the order returned 18 for balance/{1}")
}
