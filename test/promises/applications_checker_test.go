package promises

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"
)

const (
	promiseEvaluation = "evaluation at one position"
	promiseWholeFile  = "whole file"
	promiseLoad       = "load writes each record once"
)

// completedWrite lasts from the first attempt to the first success.
type completedWrite struct {
	start, end time.Duration
	position   uint64
}

// completedRead must see every write that ended before start, if isLatest is set.
type completedRead struct {
	start    time.Duration
	position uint64
	isLatest bool
}

type queueCall struct {
	completedWrite
	function string
	value    int
	// results has an element for each receipt.
	results []string
}

type popEvaluation struct {
	completedRead
	result string
}

// The content of a deleted or absent file is empty.
type fileChange struct {
	completedWrite
	content []byte
}

type fileRead struct {
	completedRead
	content []byte
}

type rowLoad struct {
	completedWrite
	value int
}

type recordScan struct {
	completedRead
	items, rows map[string]string
}

// applicationRecord has the file changes and the loads in their order, since each has one worker.
type applicationRecord struct {
	calls       []queueCall
	evaluations []popEvaluation
	fileChanges []fileChange
	fileReads   []fileRead
	loads       []rowLoad
	scans       []recordScan
	violations  []violation
}

func (r *applicationRecord) addViolation(promise, format string, arguments ...any) {
	r.violations = append(r.violations, violation{promise, fmt.Sprintf(format, arguments...)})
}

// queueState is the model of queueSource after the call at position.
type queueState struct {
	position uint64
	head     int
	// values has the popped values too.
	values []int
}

func (s queueState) getPopResult() string {
	if s.head == len(s.values) {
		return "-1"
	}
	return strconv.Itoa(s.values[s.head])
}

func (r *applicationRecord) replayQueue() (states []queueState) {
	slices.SortFunc(r.calls, func(a, b queueCall) int { return cmp.Compare(a.position, b.position) })
	states = []queueState{{}}
	for _, call := range r.calls {
		state := states[len(states)-1]
		expected := state.getPopResult()
		if state.position = call.position; call.function == "push" {
			expected, state.values = strconv.Itoa(len(state.values)), append(state.values, call.value)
		} else {
			state.head = min(state.head+1, len(state.values))
		}
		if states = append(states, state); slices.ContainsFunc(call.results, func(result string) bool { return result != expected }) {
			r.addViolation(promiseReplay, "the queue call %+v should return %s", call, expected)
		}
	}
	return states
}

// findLastAt returns the last of the ordered elements whose position is at most position, or the zero value.
func findLastAt[T any](elements []T, position uint64, getPosition func(T) uint64) (last T) {
	for _, each := range elements {
		if getPosition(each) <= position {
			last = each
		}
	}
	return last
}

func (r *applicationRecord) checkFreshness(read completedRead) {
	checkWrite := func(write completedWrite) {
		if read.isLatest && write.end < read.start && read.position < write.position {
			r.addViolation(promiseQueryFresh, "the read %+v misses the write %+v", read, write)
		}
	}
	for _, each := range r.calls {
		checkWrite(each.completedWrite)
	}
	for _, each := range r.fileChanges {
		checkWrite(each.completedWrite)
	}
	for _, each := range r.loads {
		checkWrite(each.completedWrite)
	}
}

func (r *applicationRecord) findViolations() []violation {
	states := r.replayQueue()
	findState := func(read completedRead) queueState {
		r.checkFreshness(read)
		return findLastAt(states, read.position, func(s queueState) uint64 { return s.position })
	}
	for _, each := range r.evaluations {
		if expected := findState(each.completedRead).getPopResult(); each.result != expected {
			r.addViolation(promiseEvaluation, "%+v should return %s", each, expected)
		}
	}
	for _, each := range r.fileReads {
		r.checkFreshness(each.completedRead)
		if expected := findLastAt(r.fileChanges, each.position, func(c fileChange) uint64 { return c.position }); !bytes.Equal(each.content, expected.content) {
			r.addViolation(promiseWholeFile, "the read %+v has %d bytes, and differs from the %d of %+v", each.completedRead, len(each.content), len(expected.content), expected.completedWrite)
		}
	}
	for _, each := range r.scans {
		state, expected := findState(each.completedRead), map[string]string{}
		for index := state.head; index < len(state.values); index++ {
			expected[fmt.Sprint(queueItemPrefix, index)] = strconv.Itoa(state.values[index])
		}
		if !maps.Equal(each.items, expected) {
			r.addViolation(promiseQueryContent, "the queue has %v at position %d, expected %v", each.items, each.position, expected)
		}
		r.checkRows(each)
	}
	return r.violations
}

// checkRows allows the values of the last load that was complete at the scan's position, and of the next one.
func (r *applicationRecord) checkRows(scan recordScan) {
	allowed := []string{""}
	for _, each := range r.loads {
		if each.position > scan.position {
			allowed = append(allowed, strconv.Itoa(each.value))
			break
		}
		allowed[0] = strconv.Itoa(each.value)
	}
	for index := range loadedRowCount {
		if value := scan.rows[fmt.Sprint(loadedPrefix, index)]; !slices.Contains(allowed, value) {
			r.addViolation(promiseLoad, "row %d is %q at position %d, expected one of %q", index, value, scan.position, allowed)
			return
		}
	}
}

func buildApplicationRecord() *applicationRecord {
	write := func(position uint64) completedWrite {
		return completedWrite{time.Duration(position), time.Duration(position) + 1, position}
	}
	read, rows := completedRead{100, 90, true}, map[string]string{}
	for index := range loadedRowCount {
		rows[fmt.Sprint(loadedPrefix, index)] = "2"
	}
	return &applicationRecord{
		calls:       []queueCall{{write(10), "push", 7, []string{"0", "0"}}, {write(30), "pop", 0, []string{"7"}}, {write(20), "push", 8, []string{"1"}}},
		evaluations: []popEvaluation{{read, "8"}, {completedRead{100, 15, false}, "7"}},
		fileChanges: []fileChange{{write(40), []byte("old")}, {write(50), []byte("new")}},
		fileReads:   []fileRead{{read, []byte("new")}},
		loads:       []rowLoad{{write(60), 1}, {write(70), 2}},
		scans:       []recordScan{{read, map[string]string{queueItemPrefix + "1": "8"}, rows}},
	}
}

func TestCheckerFindsPlantedViolationsOfApplications(t *testing.T) {
	if violations := buildApplicationRecord().findViolations(); len(violations) > 0 {
		t.Fatalf("the valid record has the violations %v", violations)
	}
	for promise, plant := range map[string]func(*applicationRecord){
		promiseReplay:       func(r *applicationRecord) { r.calls[0].results[1] = "1" },
		promiseEvaluation:   func(r *applicationRecord) { r.evaluations[1].result = "8" },
		promiseQueryFresh:   func(r *applicationRecord) { r.evaluations[1].isLatest = true },
		promiseWholeFile:    func(r *applicationRecord) { r.fileReads[0].content = []byte("old") },
		promiseLoad:         func(r *applicationRecord) { r.scans[0].rows[loadedPrefix+"5"] = "1" },
		promiseQueryContent: func(r *applicationRecord) { r.scans[0].items[queueItemPrefix+"2"] = "8" },
	} {
		record := buildApplicationRecord()
		plant(record)
		if violations := record.findViolations(); len(violations) == 0 || violations[0].promise != promise {
			t.Errorf("the violations are %v, expected one of %q", violations, promise)
		}
	}
}
