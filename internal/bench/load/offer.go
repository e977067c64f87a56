package load

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/bench/workload"
)

const (
	// streamCount is a constant, so that a seed gives the same arrivals on every machine.
	streamCount = 16
	// ratePerGoroutine is about a fifth of what one goroutine can offer. Each further
	// goroutine costs wake-ups, and splits the arrivals that could share a write.
	ratePerGoroutine = 20_000
	// Drawing and submitting this many keys, or bytes of values, takes about as long as a small arrival.
	keysPerArrivalCost       = 4
	valueBytesPerArrivalCost = 1 << 10
)

var errPhasesEnded = errors.New("the phases ended early")

// offerPhases returns every source of arrivals. That of an overloaded phase may have some left, for dropRemaining.
func (r *runner) offerPhases(ctx context.Context, schedules []*workload.Schedule) (sources []*arrivalSource) {
	r.startTime = time.Now()
	phaseStartNs := cmp.Or(r.options.StartTime, r.startTime).UnixNano()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var offerers sync.WaitGroup
	defer offerers.Wait()
	for _, schedule := range schedules {
		if r.sleepUntil(ctx, timer, phaseStartNs) != nil {
			return sources
		}
		rate := schedule.ComputeRate(r.partition)
		streams := make([]*workload.Stream, streamCount)
		for index := range streams {
			streams[index] = schedule.NewStream(r.options.Part.Index*streamCount+index, streamCount, r.partition)
		}
		goroutineCount := min(max(int(math.Ceil(rate*estimateArrivalCost(schedule.Phase)/ratePerGoroutine)), 1), streamCount)
		for group := range slices.Chunk(streams, streamCount/goroutineCount) {
			source := &arrivalSource{phase: schedule.Phase, startNs: phaseStartNs, streams: group}
			sources = append(sources, source)
			offerers.Go(func() {
				if err := r.offerArrivals(ctx, source); err != nil && !errors.Is(err, errPhasesEnded) {
					r.abort(err)
				}
			})
		}
		r.monitor.startStage(schedule.Phase.Name, int64(rate*schedule.Phase.DurationSeconds))
		phaseStartNs += int64(schedule.Phase.GetDuration())
	}
	_ = r.sleepUntil(ctx, timer, phaseStartNs) // The offerers report the error.
	return sources
}

// estimateArrivalCost returns the average time to offer an arrival of phase, as a multiple of that of a small one.
func estimateArrivalCost(phase *workload.Phase) float64 {
	var weightedCost, totalWeight float64
	for _, entry := range phase.Mix {
		weightedCost += entry.Weight * float64(1+entry.KeyCount/keysPerArrivalCost+entry.KeyCount*entry.ValueBytes/valueBytesPerArrivalCost)
		totalWeight += entry.Weight
	}
	return weightedCost / totalWeight
}

// offerArrivals submits each arrival of source at its time, or as soon as possible after it. A phase that has dropped
// arrivals stops at its end, since a late generator would otherwise prolong the overload into the next phase.
func (r *runner) offerArrivals(ctx context.Context, source *arrivalSource) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	endNs, initialDroppedCount := source.startNs+int64(source.phase.GetDuration()), r.admission.droppedCount.Load()
	for !source.isCutOff {
		arrival, scheduledNs, err := source.takeArrival()
		if arrival == nil {
			return err
		}
		if err := r.sleepUntil(ctx, timer, scheduledNs); err != nil {
			return err
		}
		r.submitArrival(ctx, source.phase.Name, arrival, scheduledNs, nil)
		source.isCutOff = r.admission.droppedCount.Load() > initialDroppedCount && r.getNowNs() > endNs
	}
	return nil
}

// dropRemaining records the arrivals that offerArrivals left. It runs after the drain, where its CPU time delays no transaction.
func (r *runner) dropRemaining(ctx context.Context, sources []*arrivalSource) {
	var recorders sync.WaitGroup
	defer recorders.Wait()
	for _, source := range sources {
		recorders.Go(func() {
			for source.isCutOff && ctx.Err() == nil {
				arrival, scheduledNs, err := source.takeArrival()
				if err != nil {
					r.abort(err)
				}
				if arrival == nil {
					return
				}
				r.recorder.recordEntry(r.buildEntry(source.phase.Name, arrival, scheduledNs))
				r.admission.droppedCount.Add(1)
			}
		})
	}
}

func (r *runner) sleepUntil(ctx context.Context, timer *time.Timer, timeNs int64) error {
	if delay := time.Duration(timeNs - r.getNowNs()); delay > 0 {
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-ctx.Done():
		case <-r.options.EndPhases:
		}
	}
	select {
	case <-r.options.EndPhases:
		return errPhasesEnded
	default:
		return ctx.Err()
	}
}
