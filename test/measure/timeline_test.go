package measure

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/bench/history"
)

// timelineStep is the resolution of a timeline.
const timelineStep = 500 * time.Millisecond

func newWindow(startTime time.Time, duration time.Duration) window {
	return window{startTime.UnixNano(), startTime.Add(duration).UnixNano()}
}

// recordFaultFreeWindow lets the load settle, and then waits for one window.
func (e *experiment) recordFaultFreeWindow() window {
	time.Sleep(settleDuration)
	faultFree := newWindow(time.Now(), *windowDuration)
	time.Sleep(*windowDuration)
	return faultFree
}

// listSlidingP99s returns the p99 of each window of the given width within w. They start timelineStep apart.
func listSlidingP99s(entries []*history.Entry, w window, width time.Duration) (p99sMs []float64) {
	for startNs := w.startNs; startNs+int64(width) <= w.endNs; startNs += int64(timelineStep) {
		p99sMs = append(p99sMs, computeP99(entries, window{startNs, startNs + int64(width)}, selectAll))
	}
	return p99sMs
}

func formatTimeline(entries []*history.Entry, w window) string {
	return fmt.Sprintf("%.0f ms in steps of %s", listSlidingP99s(entries, w, timelineStep), timelineStep)
}
