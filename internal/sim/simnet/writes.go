package simnet

import "time"

const (
	// maxFlushDelay is how long a busy event loop holds back its output, as in package host.
	maxFlushDelay = 500 * time.Microsecond
	// kernelQuantum is the time of the kernel that occupies a core at once.
	kernelQuantum = 300 * time.Microsecond
)

// output holds the messages of a host with a CPU.WriteCost until its event loop is idle.
type output struct {
	// unflushed holds the directions with buffered messages, of which the first was sent at bufferedAt.
	unflushed  []*direction
	bufferedAt time.Duration
	// kernelTime is what the kernel has been charged and has not run yet.
	kernelTime time.Duration
	writeCount int
}

// CountWrites returns the socket writes of the host while it had a CPU.WriteCost.
func (h *Host) CountWrites() int { return h.output.writeCount }

func (d *direction) bufferMessage(encoded []byte) {
	h := d.source
	if len(h.output.unflushed) == 0 {
		h.output.bufferedAt = h.network.elapsed
		h.env.schedule(0, h.flushOutput)
	}
	if len(d.buffered) == 0 {
		h.output.unflushed = append(h.output.unflushed, d)
	}
	d.buffered = append(d.buffered, encoded)
}

func (h *Host) flushOutput() {
	if len(h.processor.loopQueue) > 0 && h.network.elapsed-h.output.bufferedAt < maxFlushDelay {
		h.env.schedule(0, h.flushOutput)
		return
	}
	for _, d := range h.output.unflushed {
		h.output.writeCount++
		if h.network.OnWrite != nil {
			h.network.OnWrite(h, d.target, d.buffered)
		}
		h.processor.chargedTime += h.processor.WriteCost
		h.chargeKernel()
		d.writeBuffered(h.processor.chargedTime)
	}
	h.discardOutput()
}

func (h *Host) discardOutput() {
	for _, d := range h.output.unflushed {
		d.buffered = nil
	}
	h.output.unflushed = h.output.unflushed[:0]
}

// writeBuffered delivers the buffered messages in one event. The write ends after writeDelay.
func (d *direction) writeBuffered(writeDelay time.Duration) {
	n, connection, messages := d.source.network, d.connection, d.buffered
	if !d.isCarrying(connection) {
		return
	}
	d.lastArrival = max(d.lastArrival, n.elapsed+writeDelay+d.drawDelay())
	n.scheduleEvent(d.target, d.lastArrival, func() {
		env := d.target.env
		d.target.processor.chargedTime += d.target.processor.ReadCost
		d.target.chargeKernel()
		for _, encoded := range messages {
			if !env.isStopped() {
				d.deliver(connection, encoded)
			}
		}
	})
}

// chargeKernel accounts for one write at either of its ends.
func (h *Host) chargeKernel() {
	if h.output.kernelTime += h.processor.KernelCost; h.output.kernelTime >= kernelQuantum {
		duration := h.output.kernelTime
		h.output.kernelTime = 0
		h.env.schedule(0, func() { h.processor.chargedTime += duration }).isJob = true
	}
}
