package flowcontrol

import (
	"cmp"
	"math"
	"time"

	"pinegate.example/cordon/internal/timing"
)

const (
	// TargetLatency is the time from a delivery to its release at which saturated executors run.
	TargetLatency = timing.MaxUsualReleaseDelay + 300*time.Millisecond
	// An unused window halves in unusedHalfLife. After a decrease, a window is not probed for that time.
	unusedHalfLife = 10 * time.Second
	// probeGain multiplies a window that may be too small for a latency between TargetLatency and maxProbedLatency.
	probeGain        = 1.5
	maxProbedLatency = 3 * TargetLatency
)

// window is how much delivered work may be unanswered. See journal/flow-control.md.
//
// It grows to what the executors answer in TargetLatency at their best recent rate. A longer latency alone does not
// shrink it, since a pure delay needs a larger window. Only a latency that keeps rising does: the executors then answer
// more slowly than blocks arrive, so a larger window cannot raise their rate. If the latency is long but constant, the
// window is probed upward, which raises either the rate or the latency.
type window struct {
	backlog
	size, minSize float64
	// recentWork is the decayed sum of the answered work. At a constant rate, it is the work of one TargetLatency.
	recentWork               decayingValue
	updatedAt, releasedAt    time.Time
	increasedAt, decreasedAt time.Time
	late                     latePeriods
}

// latePeriods divides consecutive releases that took over TargetLatency into periods of TargetLatency.
type latePeriods struct {
	// elapsed is the length of the current period, and latency its lowest. baseLatency is the lowest of the earlier periods.
	elapsed, latency, baseLatency time.Duration
}

func newWindow(minSize float64) window {
	return window{size: minSize, minSize: minSize, recentWork: decayingValue{halfLife: time.Duration(math.Round(math.Ln2 * float64(TargetLatency)))}}
}

func (w *window) isUsed() bool { return len(w.owed) > 0 && w.getWork() >= w.size/2 }

// getSize decays the window over the time in which it was not used. It must precede each change of the backlog.
func (w *window) getSize(now time.Time) float64 {
	if elapsed := now.Sub(w.updatedAt); elapsed != 0 && w.size > w.minSize && !w.isUsed() {
		w.size = max(w.size*math.Exp2(-elapsed.Abs().Seconds()/unusedHalfLife.Seconds()), w.minSize)
	}
	w.updatedAt = now
	return w.size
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
	w.getSize(now)
	previousWork, isUsed := w.answeredWork, w.isUsed()
	if last, found = w.removeThrough(height); found {
		w.recentWork.addValue(w.answeredWork-previousWork, now)
		w.size = max(w.size, last.measureRate(now)*TargetLatency.Seconds())
		w.noteLatency(last.deliveredAt, isUsed, now)
		w.releasedAt = now
	}
	return last, found
}

func (w *window) noteLatency(deliveredAt time.Time, isUsed bool, now time.Time) {
	late, latency := &w.late, now.Sub(deliveredAt)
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
	case late.latency > baseLatency+TargetLatency/4:
		w.size, w.decreasedAt, baseLatency = max(min(w.size, w.recentWork.value), w.minSize), now, late.latency
	case late.baseLatency == 0 || late.latency >= maxProbedLatency || now.Sub(w.decreasedAt).Abs() < unusedHalfLife:
	case isUsed && deliveredAt.Sub(w.increasedAt) > 3*TargetLatency/2:
		// Every block of this period has found the last increase in effect.
		w.size, w.increasedAt = probeGain*w.size, now
	}
	*late = latePeriods{baseLatency: baseLatency}
}
