package node

import "time"

// maxShortJobDuration is about twice the CPU time of the two thread wake-ups that Env.RunAsync causes.
const maxShortJobDuration = 150 * time.Microsecond

// RunJob is Env.RunAsync for work that never blocks, and takes about expectedDuration. Short work runs on the event loop,
// after the events of the current round and before their output is written.
func RunJob(env Env, expectedDuration time.Duration, work, done func()) {
	runCharged := func() {
		ChargeCPU(env, expectedDuration)
		work()
	}
	if expectedDuration > maxShortJobDuration {
		env.RunAsync(runCharged, done)
		return
	}
	env.NewTimer(func() {
		runCharged()
		done()
	}).Reset(0)
}

// CPUCharger is an Env of the simulator, in which computation takes no time unless it is declared.
type CPUCharger interface {
	ChargeCPU(duration time.Duration)
}

// ChargeCPU declares that the current event or job computes for about duration. A job's work may call it.
func ChargeCPU(env Env, duration time.Duration) {
	if charger, isSimulated := env.(CPUCharger); isSimulated {
		charger.ChargeCPU(duration)
	}
}
