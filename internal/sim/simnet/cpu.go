package simnet

import (
	"slices"
	"time"
)

// CPU is a host's processor. With the zero value, events take no virtual time.
type CPU struct {
	// CoreCount bounds the events and jobs that run at once. The event loop uses at most one core. Zero means one.
	CoreCount int
	// EventCost precedes each message, timer, job and completion of a job.
	EventCost time.Duration
	// SendCost follows each message to each destination, and KiBCost each KiB that the host sends or receives.
	SendCost, KiBCost time.Duration
	// WriteCost, if set, makes the messages of one round of the event loop share a write on each link without a bottleneck or loss.
	// A write costs the sender's loop WriteCost, the receiver's ReadCost, and any core of each KernelCost.
	WriteCost, ReadCost, KernelCost time.Duration
	// WorkFactor multiplies the time that the machine declares with node.ChargeCPU for signatures and transactions.
	WorkFactor float64
}

// NewCPU returns a processor of coreCount cores, each slowdown times slower than that of a virtual machine.
// A slowdown of 100 saturates a node at a hundredth of the real load, which keeps a test cheap.
func NewCPU(coreCount int, slowdown float64) CPU {
	return CPU{
		CoreCount: coreCount, EventCost: 20 * time.Microsecond, SendCost: 40 * time.Microsecond,
		KiBCost: time.Duration(slowdown * float64(time.Microsecond)), WorkFactor: slowdown,
	}
}

// processor runs the due events of one host on its cores.
type processor struct {
	CPU
	// loopQueue and jobQueue hold the events that wait for a core, in order of arrival. A single core uses only loopQueue.
	loopQueue, jobQueue []*event
	// running holds the events that occupy a core.
	running    []*event
	isLoopBusy bool
	// chargedTime is what the current event has cost beyond EventCost, and busyTime the total of all events.
	chargedTime, busyTime time.Duration
}

// SetCPU applies to the events that start from now on.
func (h *Host) SetCPU(cpu CPU) { h.processor.CPU = cpu }

// GetCPUTime returns the time for which the host's events have occupied its cores.
func (h *Host) GetCPUTime() time.Duration { return h.processor.busyTime }

// ChargeCPU implements node.CPUCharger.
func (e *hostEnv) ChargeCPU(duration time.Duration) { e.host.processor.chargeWork(duration) }

func (p *processor) chargeWork(duration time.Duration) {
	p.chargedTime += time.Duration(p.WorkFactor * float64(duration))
}

// ChargeCPU is node.ChargeCPU for the host of the running event, if it has one.
func (n *Network) ChargeCPU(duration time.Duration) {
	if n.runningHost != nil {
		n.runningHost.processor.chargeWork(duration)
	}
}

// BlockJob delays the completion of the running job by duration, without the use of a core.
func (n *Network) BlockJob(duration time.Duration) { n.blockedTime += duration }

func (p *processor) chargeBytes(byteCount int) {
	p.chargedTime += p.KiBCost * time.Duration(byteCount) / 1024
}

// queueEvent makes a due event wait for a core. It returns false if the event can run at once.
func (h *Host) queueEvent(due *event) bool {
	p := &h.processor
	switch {
	case p.CPU == CPU{} && len(p.running) == 0:
		return false
	case due.isJob && p.CoreCount > 1:
		p.jobQueue = append(p.jobQueue, due)
	default:
		p.loopQueue = append(p.loopQueue, due)
	}
	h.dispatchEvents()
	return true
}

// dispatchEvents gives each idle core an event. The event loop has priority.
func (h *Host) dispatchEvents() {
	p := &h.processor
	for !h.isPaused && len(p.running) < max(p.CoreCount, 1) {
		queue := &p.jobQueue
		if !p.isLoopBusy && len(p.loopQueue) > 0 {
			queue, p.isLoopBusy = &p.loopQueue, true
		} else if len(p.jobQueue) == 0 {
			return
		}
		next := (*queue)[0]
		*queue, p.running = (*queue)[1:], append(p.running, next)
		p.busyTime += p.EventCost
		h.network.Schedule(p.EventCost, func() { h.runOnCore(next, queue) })
	}
}

// runOnCore runs an event, and releases its core after the time that the event has charged.
func (h *Host) runOnCore(next *event, queue *[]*event) {
	p := &h.processor
	p.chargedTime = 0
	switch {
	case next.run == nil:
	case h.isPaused:
		*queue = slices.Insert(*queue, 0, next)
	default:
		h.network.runEvent(next)
	}
	releaseCore := func() {
		p.running = slices.DeleteFunc(p.running, func(other *event) bool { return other == next })
		p.isLoopBusy = p.isLoopBusy && queue != &p.loopQueue
		h.dispatchEvents()
	}
	if p.busyTime += p.chargedTime; p.chargedTime == 0 {
		releaseCore()
	} else {
		h.network.Schedule(p.chargedTime, releaseCore)
	}
}

// StallRandomly pauses the host for minDuration to maxDuration at a time, and for stalledShare of the time in all,
// as other tenants of its machine would. It continues through restarts, until the returned function is called.
func (h *Host) StallRandomly(minDuration, maxDuration time.Duration, stalledShare float64) (stop func()) {
	n, isStopped := h.network, false
	meanPeriod := float64(minDuration+maxDuration) / 2 * (1 - stalledShare) / stalledShare
	var scheduleStall func()
	scheduleStall = func() {
		n.Schedule(time.Duration(n.random.ExpFloat64()*meanPeriod), func() {
			if isStopped {
				return
			}
			h.Pause()
			n.Schedule(n.drawDuration(minDuration, maxDuration), func() {
				h.Resume()
				scheduleStall()
			})
		})
	}
	scheduleStall()
	return func() { isStopped = true }
}
