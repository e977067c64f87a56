package load

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/report"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// fakeLedger executes each transaction at once, and answers after getDelay.
type fakeLedger struct {
	initialBalance int64
	getDelay       func(*workload.Arrival) (delay time.Duration, isAnswered bool)
	mutex          sync.Mutex
	records        map[writtenKey][]byte
	positions      map[*workload.Collection]uint64
}

func (l *fakeLedger) readRecord(collection *workload.Collection, key workload.Key) *wire.Value {
	data, exists := l.records[writtenKey{collection, key}]
	if !exists && !key.IsDocument() {
		data, exists = strconv.AppendInt(nil, l.initialBalance, 10), true
	}
	return &wire.Value{Exists: exists, Data: data}
}

func (l *fakeLedger) Submit(ctx context.Context, arrival *workload.Arrival, onDone func(Outcome)) {
	outcome := l.executeArrival(arrival)
	outcome.SentAt = time.Now()
	if delay, isAnswered := l.getDelay(arrival); isAnswered {
		time.AfterFunc(delay, func() { onDone(outcome) })
	} else {
		withholdReceipt(ctx, arrival, onDone)
	}
}

func withholdReceipt(ctx context.Context, _ *workload.Arrival, onDone func(Outcome)) {
	outcome := Outcome{Status: history.Unknown, SentAt: time.Now()}
	context.AfterFunc(ctx, func() { onDone(outcome) })
}

func (l *fakeLedger) executeArrival(arrival *workload.Arrival) Outcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.positions[arrival.Collection] += 2
	outcome := Outcome{Status: history.Applied, Position: l.positions[arrival.Collection], SourcePosition: l.positions[arrival.Source]}
	for index, key := range arrival.Keys {
		written := writtenKey{arrival.Collection, key}
		switch arrival.Operation {
		case workload.Put:
			l.records[written] = arrival.Document
			continue
		case workload.Insert:
			l.records[written] = workload.AppendDocument(nil, key.GetIndex(), arrival.ValueBytes)
			continue
		case workload.Copy:
			outcome.Values = []*wire.Value{l.readRecord(arrival.Source, arrival.SourceKey)}
			l.records[written] = outcome.Values[0].Data
			continue
		case workload.Add, workload.Transfer:
			balance, _ := strconv.ParseInt(string(l.readRecord(arrival.Collection, key).Data), 10, 64)
			if balance += arrival.Amount; arrival.Operation == workload.Transfer && index == 0 {
				balance -= arrival.Amount * int64(len(arrival.Keys))
			}
			if balance < 0 {
				outcome.Status = history.Refused
				return outcome
			}
			l.records[written] = strconv.AppendInt(nil, balance, 10)
		case workload.Get:
		}
		outcome.Values = append(outcome.Values, l.readRecord(arrival.Collection, key))
	}
	return outcome
}

func loadSmoke(t *testing.T) *workload.Workload {
	t.Helper()
	w, err := workload.Load("../../../workloads/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	w.InitialBalance = 20
	return w
}

// runSmoke runs the smoke workload in virtual time, and returns the summary and the check's result.
func runSmoke(t *testing.T, options Options, getDelay func(*workload.Arrival) (time.Duration, bool)) (peak *report.Phase, checkErr error) {
	t.Helper()
	w := loadSmoke(t)
	var output bytes.Buffer
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeLedger{initialBalance: w.InitialBalance, getDelay: getDelay, records: map[writtenKey][]byte{}, positions: map[*workload.Collection]uint64{}}
		if err := Run(t.Context(), w, fake, &output, options); err != nil {
			t.Error(err)
		}
	})
	checker, collector := check.NewChecker(w, check.Options{AllowDropped: options.MaxOpenCount > 0}), report.NewCollector(w)
	if err := history.Read(t.Context(), &output, func(line int, entry *history.Entry) error {
		return errors.Join(checker.AddEntry(line, entry), collector.AddEntry(line, entry))
	}); err != nil {
		t.Fatal(err)
	}
	_, checkErr = checker.CheckHistory()
	return collector.BuildSummary().FindPhase("peak"), checkErr
}

func TestSlowLedgerDoesNotReduceTheOfferedRate(t *testing.T) {
	peak, err := runSmoke(t, Options{}, func(*workload.Arrival) (time.Duration, bool) { return 30 * time.Second, true })
	if err != nil {
		t.Error(err)
	}
	if peak.OfferedRate < 970 || peak.OfferedRate > 1030 || peak.Local.P50 != 30_000 || peak.RefusedCount == 0 {
		t.Errorf("phase is %+v", peak)
	}
}

func TestStalledCollectionDoesNotStarveOthers(t *testing.T) {
	peak, err := runSmoke(t, Options{MaxOpenCount: 120}, func(arrival *workload.Arrival) (time.Duration, bool) {
		if arrival.Collection.Name == "all" {
			return time.Minute, true
		}
		return time.Millisecond, true
	})
	if err != nil {
		t.Error(err)
	}
	if peak.DroppedCount == 0 || peak.Private.Max != 1 {
		t.Errorf("phase is %+v", peak)
	}
}

func TestMissingReceiptsAreUnknown(t *testing.T) {
	peak, err := runSmoke(t, Options{}, func(arrival *workload.Arrival) (time.Duration, bool) { return 0, arrival.Collection.Name != "all" })
	if err == nil || !strings.Contains(err.Error(), "the status is unknown") || peak.UnknownCount == 0 {
		t.Errorf("error %v, phase %+v", err, peak)
	}
}

type submitterFunc func(context.Context, *workload.Arrival, func(Outcome))

func (f submitterFunc) Submit(ctx context.Context, arrival *workload.Arrival, onDone func(Outcome)) {
	f(ctx, arrival, onDone)
}

func TestRunStopsAtAnErrorAndKeepsTheHistory(t *testing.T) {
	errInvalid := errors.New("invalid transaction")
	for expected, submitter := range map[error]submitterFunc{
		errInvalid: func(_ context.Context, _ *workload.Arrival, onDone func(Outcome)) {
			onDone(Outcome{Status: history.Unknown, SentAt: time.Now(), Err: errInvalid})
		},
		context.DeadlineExceeded: withholdReceipt,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var output bytes.Buffer
			if err := Run(ctx, loadSmoke(t), submitter, &output, Options{}); !errors.Is(err, expected) || !strings.Contains(output.String(), `"unknown"`) {
				t.Errorf("error %v and %d bytes of history, expected %v", err, output.Len(), expected)
			}
		})
	}
}

func TestKeySampleIgnoresWriteFrequency(t *testing.T) {
	w := loadSmoke(t)
	sample := newKeySample(w, 1000)
	for index := range uint64(100_000) {
		keys := []workload.Key{workload.NewBalanceKey(index), workload.NewBalanceKey(index % 10_000)}
		sample.addEntry(&history.Entry{Collection: "all", Operation: workload.Add, Status: history.Applied, Keys: keys})
	}
	keys, frequentCount := sample.trimKeys(), 0
	for _, key := range keys {
		if key.key.GetIndex() < 10_000 {
			frequentCount++
		}
	}
	if len(keys) != 1000 || frequentCount < 40 || frequentCount > 170 {
		t.Errorf("%d keys, %d of them frequent; expected 1000 and about 100", len(keys), frequentCount)
	}
}

// Each submission blocks its goroutine for 5 ms, so the generator can offer only a fifth of the peak's 1,000 arrivals per second.
func TestLateGeneratorEndsOnlyOverloadedPhaseOnTime(t *testing.T) {
	w := loadSmoke(t)
	var scheduledDuration time.Duration
	for _, phase := range w.Phases {
		scheduledDuration += phase.GetDuration()
	}
	var arrivalCounts []int
	for _, maxOpenCount := range []int{0, 24} {
		var output bytes.Buffer
		var startNs, lastSentNs int64
		synctest.Test(t, func(t *testing.T) {
			startNs = time.Now().UnixNano()
			submit := func(_ context.Context, _ *workload.Arrival, onDone func(Outcome)) {
				time.Sleep(5 * time.Millisecond)
				outcome := Outcome{Status: history.Refused, SentAt: time.Now(), Position: 1}
				time.AfterFunc(time.Second, func() { onDone(outcome) })
			}
			require.NoError(t, Run(t.Context(), w, submitterFunc(submit), &output, Options{MaxOpenCount: maxOpenCount}))
		})
		arrivalCount, hasDropped := 0, false
		require.NoError(t, history.Read(t.Context(), &output, func(_ int, entry *history.Entry) error {
			arrivalCount, lastSentNs = arrivalCount+1, max(lastSentNs, entry.SentNs)
			hasDropped = hasDropped || entry.Status == history.Dropped
			return nil
		}))
		arrivalCounts = append(arrivalCounts, arrivalCount)
		lateness, isOverloaded := time.Duration(lastSentNs-startNs)-scheduledDuration, maxOpenCount > 0
		if hasDropped != isOverloaded || (lateness < time.Second) != isOverloaded {
			t.Errorf("with MaxOpenCount %d, hasDropped is %t and the last send is %s after the phases", maxOpenCount, hasDropped, lateness)
		}
	}
	if arrivalCounts[0] != arrivalCounts[1] {
		t.Errorf("the histories have %v arrivals, expected equal counts", arrivalCounts)
	}
}
