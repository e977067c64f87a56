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
	// Drawing and submitting this many keys, or bytes of a value, takes about as long as a small arrival.
	keysPerArrivalCost       = 8
	valueBytesPerArrivalCost = 4 << 10
)

var errPhasesEnded = errors.New("the phases ended early")

func (r *runner) offerPhases(ctx context.Context, schedules []*workload.Schedule) {
	r.startTime = time.Now()
	phaseStartNs := cmp.Or(r.options.StartTime, r.startTime).UnixNano()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var offerers sync.WaitGroup
	defer offerers.Wait()
	for _, schedule := range schedules {
		if r.sleepUntil(ctx, timer, phaseStartNs) != nil {
			return
		}
		rate, startNs := schedule.ComputeRate(r.partition), phaseStartNs
		streams := make([]*workload.Stream, streamCount)
		for index := range streams {
			streams[index] = schedule.NewStream(r.options.Part.Index*streamCount+index, streamCount, r.partition)
		}
		goroutineCount := min(max(int(math.Ceil(rate*estimateArrivalCost(schedule.Phase)/ratePerGoroutine)), 1), streamCount)
		for group := range slices.Chunk(streams, streamCount/goroutineCount) {
			offerers.Go(func() {
				if err := r.offerStreams(ctx, group, schedule.Phase.Name, startNs); err != nil && !errors.Is(err, errPhasesEnded) {
					r.abort(err)
				}
			})
		}
		r.monitor.startStage(schedule.Phase.Name, int64(rate*schedule.Phase.DurationSeconds))
		phaseStartNs += int64(schedule.Phase.GetDuration())
	}
	_ = r.sleepUntil(ctx, timer, phaseStartNs) // The offerers report the error.
}

// estimateArrivalCost returns the average time to offer an arrival of phase, as a multiple of that of a small one.
func estimateArrivalCost(phase *workload.Phase) float64 {
	var weightedCost, totalWeight float64
	for _, entry := range phase.Mix {
		weightedCost += entry.Weight * float64(1+entry.KeyCount/keysPerArrivalCost+entry.ValueBytes/valueBytesPerArrivalCost)
		totalWeight += entry.Weight
	}
	return weightedCost / totalWeight
}

// offerStreams submits the arrivals of streams in the order of their times.
func (r *runner) offerStreams(ctx context.Context, streams []*workload.Stream, phase string, phaseStartNs int64) (err error) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	// arrivals holds each stream's next arrival, or nil after its last.
	arrivals := make([]*workload.Arrival, len(streams))
	for index, stream := range streams {
		if arrivals[index], err = stream.DrawArrival(); err != nil {
			return err
		}
	}
	for err == nil {
		firstIndex := 0
		for index, arrival := range arrivals {
			if arrival != nil && (arrivals[firstIndex] == nil || arrival.Offset < arrivals[firstIndex].Offset) {
				firstIndex = index
			}
		}
		if arrivals[firstIndex] == nil {
			return nil
		}
		scheduledNs := phaseStartNs + int64(arrivals[firstIndex].Offset)
		if err := r.sleepUntil(ctx, timer, scheduledNs); err != nil {
			return err
		}
		r.submitArrival(ctx, phase, arrivals[firstIndex], scheduledNs, nil)
		arrivals[firstIndex], err = streams[firstIndex].DrawArrival()
	}
	return err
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
