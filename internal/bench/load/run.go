package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/wire"
)

// DefaultDrainTimeout is how long open transactions are retried after the last phase.
const DefaultDrainTimeout = 120 * time.Second

// DrainStage is the Progress.Stage between the last phase and the readback.
const DrainStage = "drain"

const (
	pollInterval = 5 * time.Millisecond
	// cancelTimeout bounds the wait for the outcomes of canceled transactions.
	cancelTimeout = 60 * time.Second
)

// Outcome is how a submitted transaction ended.
type Outcome struct {
	Status history.Status
	// SentAt is the first send, with a monotonic clock reading. It is unused if Status is Dropped.
	SentAt                   time.Time
	Position, SourcePosition uint64
	Values                   []*wire.Value
	// Err, such as a transaction that the SDK finds invalid, makes Run fail.
	Err error
}

// Submitter sends transactions to the ledger under test.
type Submitter interface {
	// Submit is called concurrently and does not wait for the ledger. It retries
	// the transaction until ctx ends, and calls onDone once, on any goroutine.
	Submit(ctx context.Context, arrival *workload.Arrival, onDone func(Outcome))
}

// Options are the optional inputs of Run.
type Options struct {
	// MaxOpenCount fixes the limit of open transactions. Zero adapts it to the throughput.
	MaxOpenCount int
	// DrainTimeout of zero means DefaultDrainTimeout.
	DrainTimeout time.Duration
	// Part selects a share of the load. With a part, ExchangePages is required.
	Part          workload.Part
	ExchangePages ExchangeFunc
	// CompaniesByPart is the argument of workload.NewPartition.
	CompaniesByPart [][]string
	// StartTime is when the first phase starts. Zero means at once.
	StartTime time.Time
	// OnProgress is called at the start of each stage and then every second. Calls never overlap.
	OnProgress func(Progress)
	// EndPhases, once closed, skips the remaining arrivals. The drain and the readback still run.
	EndPhases <-chan struct{}
}

// runner is the state of one Run call.
type runner struct {
	workload  *workload.Workload
	submitter Submitter
	options   Options
	partition *workload.Partition
	startTime time.Time
	admission *admission
	recorder  *recorder
	monitor   *monitor
	abort     context.CancelCauseFunc
}

// Run offers every phase, drains, reads the written keys back, and writes the
// history to output. If ctx ends, it records the open transactions as unknown or dropped.
func Run(ctx context.Context, w *workload.Workload, submitter Submitter, output io.Writer, options Options) error {
	schedules, err := w.BuildSchedules()
	if err != nil {
		return err
	}
	partition, err := w.NewPartition(options.Part, options.CompaniesByPart)
	if err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	r := &runner{workload: w, submitter: submitter, options: options, partition: partition, abort: abort}
	r.recorder = startRecorder(w, output, abort)
	r.admission = newAdmission(w, options)
	r.monitor = startMonitor(r.admission, options.OnProgress)

	var sources []*arrivalSource
	r.runAndCancel(ctx, func(ctx context.Context) {
		sources = r.offerPhases(ctx, schedules)
		r.monitor.startStage(DrainStage, int64(r.admission.getCounts().OpenCount))
		r.waitUntilDrained(ctx, options.DrainTimeout)
	})
	if r.dropRemaining(ctx, sources); ctx.Err() == nil {
		r.runAndCancel(ctx, r.readBack)
	}
	r.monitor.stopReporting()
	r.recorder.stopRecording()
	return context.Cause(ctx)
}

// runAndCancel calls submit, then cancels and records the transactions that it left open.
func (r *runner) runAndCancel(ctx context.Context, submit func(context.Context)) {
	submitContext, cancel := context.WithCancel(ctx)
	submit(submitContext)
	cancel()
	r.waitUntilDrained(context.WithoutCancel(ctx), cancelTimeout)
	if openCount := r.admission.getCounts().OpenCount; openCount > 0 {
		r.abort(fmt.Errorf("%d transactions have no outcome %s after they were canceled", openCount, cancelTimeout))
	}
}

func (r *runner) waitUntilDrained(ctx context.Context, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); r.admission.getCounts().OpenCount > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(pollInterval)
	}
}

// convertToNs returns Unix time by the monotonic clock, so that a clock step
// cannot reorder the events of a history.
func (r *runner) convertToNs(instant time.Time) int64 {
	return r.startTime.UnixNano() + int64(instant.Sub(r.startTime))
}

func (r *runner) getNowNs() int64 { return r.convertToNs(time.Now()) }

// buildEntry returns an entry with the status history.Dropped, and maps the client of arrival to one of this part.
func (r *runner) buildEntry(phase string, arrival *workload.Arrival, scheduledNs int64) *history.Entry {
	arrival.Client = r.partition.MapClient(arrival.Client)
	entry := new(history.NewEntry(r.workload, phase, arrival, scheduledNs))
	if r.options.Part.Count > 0 {
		entry.Part = &r.options.Part
	}
	return entry
}

// submitArrival records arrival once it ends, and then calls onDone, if any.
//
// The checker's real-time rules require that sent_ns precedes the SDK's choice of
// minimum positions, and that completed_ns follows its update of them.
func (r *runner) submitArrival(ctx context.Context, phase string, arrival *workload.Arrival, scheduledNs int64, onDone func()) {
	entry := r.buildEntry(phase, arrival, scheduledNs)
	target, documentBytes := r.admission.findDestination(arrival), int64(len(arrival.Document)+len(arrival.Keys)*arrival.ValueBytes)
	// The entry closes after the recorder has it, so that a drained run has recorded everything.
	finishEntry := func() {
		r.recorder.recordEntry(entry)
		r.admission.closeEntry(entry, target, documentBytes)
		if onDone != nil {
			onDone()
		}
	}
	if !r.admission.openEntry(entry, target, documentBytes) {
		finishEntry()
		return
	}
	r.submitter.Submit(ctx, arrival, func(outcome Outcome) {
		r.applyOutcome(entry, outcome)
		finishEntry()
	})
}

func (r *runner) applyOutcome(entry *history.Entry, outcome Outcome) {
	if outcome.Err != nil {
		r.abort(fmt.Errorf("%s of client %s in %q: %w", entry.Operation, entry.Client, entry.Collection, outcome.Err))
	}
	if entry.Status = outcome.Status; entry.Status != history.Dropped {
		entry.SentNs = r.convertToNs(outcome.SentAt)
	}
	if !entry.HasReceipt() {
		return
	}
	entry.CompletedNs, entry.Position = r.getNowNs(), outcome.Position
	if entry.SourcePosition != nil {
		*entry.SourcePosition = outcome.SourcePosition
	}
	for _, value := range outcome.Values {
		entry.AppendValue(value.GetData(), value.GetExists())
	}
}
