package stream

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

const stallCheckPeriod = time.Second

// StallWatch acknowledges a stream of releases that has stopped before a declined body. Acknowledgements
// otherwise follow releases, and executors can send a bundle that they have dropped only once its body is declined.
type StallWatch struct {
	timer node.Timer
	// height is the result of the last check.
	height uint64
}

// NewStallWatch returns an idle watch. findDeclined returns the first block without its release, if its body is declined.
func NewStallWatch(env node.Env, receiver *Receiver, findDeclined func() (height uint64, found bool)) *StallWatch {
	w := &StallWatch{}
	w.timer = env.NewTimer(func() {
		switch height, found := findDeclined(); {
		case !found:
		case height == w.height:
			receiver.SendAcks()
		default:
			w.height = height
			w.ScheduleCheck()
		}
	})
	return w
}

// ScheduleCheck runs when the receiver may have declined further bodies.
func (w *StallWatch) ScheduleCheck() { node.StartTimer(w.timer, stallCheckPeriod) }
