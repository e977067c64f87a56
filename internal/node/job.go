package node

import "time"

// maxShortJobDuration is about twice the CPU time of the two thread wake-ups that Env.RunAsync causes.
const maxShortJobDuration = 150 * time.Microsecond

// RunJob is Env.RunAsync for work that never blocks, and takes about expectedDuration. Short work runs on the event loop,
// after the events of the current round and before their output is written.
func RunJob(env Env, expectedDuration time.Duration, work, done func()) {
	if expectedDuration > maxShortJobDuration {
		env.RunAsync(work, done)
		return
	}
	env.NewTimer(func() {
		work()
		done()
	}).Reset(0)
}
