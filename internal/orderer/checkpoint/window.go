package checkpoint

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// StallTimeout is how long after it last moved a full window counts as draining.
const StallTimeout = 2 * time.Second

// Window is the range of delivered blocks that may enter the firewall.
type Window struct {
	parameters ledger.Parameters
	log        Log
	// The window holds the heights first..end-1.
	first, end uint64
	// movedAt is when the window last had room for a block, or a new checkpoint.
	movedAt time.Time
}

// NewWindow returns a window that is empty until the first call of Extend.
func NewWindow(parameters ledger.Parameters, log Log) *Window {
	return &Window{parameters: parameters, log: log}
}

// Extend moves the window past stable, adds the delivered blocks that fit, and returns the heights first..end-1.
func (w *Window) Extend(stable ledger.Checkpoint, now time.Time) (first, end uint64) {
	hasNewCheckpoint := w.first != stable.Height+1
	w.first, w.end = stable.Height+1, max(w.end, stable.Height+1)
	for w.IsFull() && w.end >= w.log.GetFirstHeight() && w.parameters.IsInWindow(w.log.GetHeader(w.end), stable.LogBytes) {
		w.end++
	}
	if hasNewCheckpoint || !w.IsFull() {
		w.movedAt = now
	}
	return w.first, w.end
}

// IsFull reports whether a delivered block waits outside the window.
func (w *Window) IsFull() bool { return w.end <= w.log.GetDelivered().Height }

// IsStalled reports whether the window is full and no checkpoint moves it.
func (w *Window) IsStalled(now time.Time) bool {
	return w.IsFull() && timing.GetRemaining(StallTimeout, w.movedAt, now) == 0
}
