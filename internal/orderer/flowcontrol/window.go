package flowcontrol

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// TargetLatency is the time from a delivery to its release at which saturated executors run.
	TargetLatency = timing.MaxUsualReleaseDelay + 300*time.Millisecond
	// An unused window halves in unusedHalfLife. For that time after a decrease, the executors count as saturated.
	unusedHalfLife = 10 * time.Second
	// A window covers spareGain times TargetLatency at the lower of the usual and the recent rate.
	spareGain = 2.5
	// A full window grows by at least openingGain in each punctual round trip.
	openingGain = 3
	// probeGain multiplies a window that may be too small for a constant latency below maxProbedLatency.
	maxProbedLatency = 3 * TargetLatency
	probeGain        = 1.5
	// usualPeriod is the time over which the usual rate is averaged, so that the start of an overload hardly raises it.
	usualPeriod = 5 * TargetLatency
)

// window is how much delivered work may be unanswered. See journal/flow-control.md.
//
// It grows to what the executors answer in TargetLatency at their best recent rate. While they are punctual, it also has
// room for a sudden latency at their usual rate. A longer latency alone does not shrink it, since a pure delay needs a
// larger window. Only a latency that keeps rising in a full window does: the executors then answer more slowly than blocks
// arrive, so a larger window cannot raise their rate. If the latency is long but constant, the window is probed upward,
// which raises either the rate or the latency.
type window struct {
	backlog
	size, minSize float64
	// spareSize replaces a smaller size, as far as the recent answers allow. It is zero after a decrease.
	spareSize float64
	// recentWork and usualWork are decayed sums of the answered work. At a constant rate, they are that of TargetLatency and of usualPeriod.
	recentWork, usualWork         decayingValue
	updatedAt, releasedAt, fullAt time.Time
	changedAt, decreasedAt        time.Time
	late                          latePeriods
}

// latePeriods divides consecutive releases that took over TargetLatency into periods of TargetLatency.
type latePeriods struct {
	// elapsed is the length of the current period, and latency its lowest. baseLatency is the lowest of the earlier periods.
	elapsed, latency, baseLatency time.Duration
}

func newWindow(minSize float64) window {
	return window{size: minSize, minSize: minSize, recentWork: newDecayingSum(TargetLatency), usualWork: newDecayingSum(usualPeriod)}
}

func (w *window) isUsed() bool { return len(w.owed) > 0 && w.getWork() >= w.size/2 }

// getSize decays the window over the time in which it was not used. It must precede each change of the backlog.
func (w *window) getSize(now time.Time) float64 {
	if elapsed := now.Sub(w.updatedAt); elapsed != 0 && w.size > w.minSize && !w.isUsed() {
		w.size = max(w.size*math.Exp2(-elapsed.Abs().Seconds()/unusedHalfLife.Seconds()), w.minSize)
	}
	w.updatedAt = now
	// Executors that lose most of their speed would take many seconds for all of spareSize. The wait for a release shows no speed.
	if len(w.owed) > 0 {
		now = slices.MaxFunc([]time.Time{w.owed[0].deliveredAt, w.releasedAt}, time.Time.Compare)
	}
	return max(w.size, min(w.spareSize, spareGain*w.recentWork.getValue(now)))
}

// noteDelivered takes the work of each block. hasRelease means that the executors will release something for it.
func (w *window) noteDelivered(height uint64, work float64, hasRelease bool, now time.Time) {
	w.getSize(now)
	if w.addBlock(height, work, hasRelease, now); height <= w.answeredHeight {
		// An orderer that delivers blocks only after their releases measures no latency, and must still open its window.
		w.size = max(w.size, w.recentWork.addValue(work, now))
	}
}

// noteAnswered takes the height of a verified release, and returns the last owed block that it answers.
func (w *window) noteAnswered(height uint64, now time.Time) (last owedBlock, found bool) {
	previousWork, isFull := w.answeredWork, w.getWork() >= w.getSize(now)*7/8
	if isFull {
		w.fullAt = now
	}
	if last, found = w.removeThrough(height); found {
		w.recentWork.addValue(w.answeredWork-previousWork, now)
		covered := TargetLatency
		if latency := now.Sub(last.deliveredAt); latency <= timing.MaxUsualReleaseDelay && !w.fullAt.Before(last.deliveredAt) {
			covered = max(covered, openingGain*latency)
		}
		w.size = max(w.size, last.measureRate(now)*covered.Seconds())
		w.usualWork.addValue(w.answeredWork-previousWork, now)
		w.noteLatency(last.deliveredAt, isFull, now)
		w.releasedAt = now
	}
	return last, found
}

func (w *window) noteLatency(deliveredAt time.Time, isFull bool, now time.Time) {
	late, latency := &w.late, now.Sub(deliveredAt)
	wasSaturated := now.Sub(w.decreasedAt).Abs() < unusedHalfLife
	if latency <= timing.MaxUsualReleaseDelay && !wasSaturated {
		w.spareSize = spareGain * w.usualWork.value * TargetLatency.Seconds() / usualPeriod.Seconds()
	}
	if latency <= TargetLatency {
		*late = latePeriods{}
		return
	}
	// A gap between two releases counts only in part, so that no outage completes a period.
	late.elapsed += min(max(now.Sub(w.releasedAt), 0), TargetLatency/4)
	if late.latency = min(cmp.Or(late.latency, latency), latency); late.elapsed < TargetLatency {
		return
	}
	baseLatency := min(cmp.Or(late.baseLatency, late.latency), late.latency)
	switch {
	case !isFull:
	case late.latency > baseLatency+TargetLatency/4:
		w.size, baseLatency = max(min(w.size, w.recentWork.value), w.minSize), late.latency
		w.spareSize, w.changedAt, w.decreasedAt = 0, now, now
	case late.baseLatency == 0 || late.latency >= maxProbedLatency || wasSaturated && late.latency < 3*TargetLatency/2:
	case deliveredAt.Sub(w.changedAt) > 3*TargetLatency/2:
		// Every block of this period has found the last change in effect.
		w.size, w.changedAt = probeGain*w.getSize(now), now
	}
	*late = latePeriods{baseLatency: baseLatency}
}
