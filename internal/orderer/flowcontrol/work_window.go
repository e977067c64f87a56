package flowcontrol

import (
	"math"
	"time"
)

const (
	// A header omits keys and free steps, so a block can take 16 times its declared work. minWindowWork is then
	// about 6 s on a quarter of a core. Executors that are late may also be pausing for a snapshot, and get less.
	minWindowWork, maxWindowWork = 100 * time.Millisecond, 3 * time.Second
	minLateWindowWork            = 40 * time.Millisecond
	// Under a constant load, the decayed sum of the answered work is what the executors answer in answerPeriod.
	answerHalfLife = time.Second
	answerPeriod   = float64(answerHalfLife/time.Second) / math.Ln2
	// drainFactor makes ordering slower than execution, so that a backlog beyond the window shrinks.
	drainFactor = 2
)

// workWindow bounds the unanswered work by the work that the executors have recently answered. Both are declared
// work, so the bound holds in execution time whatever the headers omit. It takes effect before the first late
// release, which may come only with a checkpoint, after a faster member has ordered a minute of work.
type workWindow struct {
	// answeredWork is the delivered work through the last answered block, and recentSeconds its decayed increase.
	answeredWork  time.Duration
	recentSeconds decayingValue
}

func newWorkWindow() workWindow {
	return workWindow{recentSeconds: decayingValue{halfLife: answerHalfLife}}
}

// noteAnswered takes the delivered work through a block that a release has reached.
func (w *workWindow) noteAnswered(answeredWork time.Duration, now time.Time) {
	w.recentSeconds.setValue(w.recentSeconds.getValue(now)+(answeredWork-w.answeredWork).Seconds(), now)
	w.answeredWork = answeredWork
}

// selectStep returns zero if backlogWork is within the window, which is at least minWork. Otherwise it returns the lowest
// step that limits ordering to the executors' recent rate, divided by drainFactor.
func (w *workWindow) selectStep(backlogWork, minWork time.Duration, now time.Time) step {
	recentSeconds := w.recentSeconds.getValue(now)
	if backlogWork.Seconds() < min(max(recentSeconds, minWork.Seconds()), maxWindowWork.Seconds()) {
		return 0
	}
	selected := step(1)
	for selected < maxByteSlowdownStep && recentSeconds*float64(int(minSlowdown)<<(selected-1)) < drainFactor*answerPeriod {
		selected++
	}
	return selected
}
