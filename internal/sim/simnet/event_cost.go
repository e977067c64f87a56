package simnet

import "time"

// SetEventCost makes each message, timer and job of the host occupy it for cost. Later events wait in order of arrival.
func (h *Host) SetEventCost(cost time.Duration) { h.eventCost = cost }

// queueEvent appends a due event to the host's run queue. It returns false if the event can run at once.
func (h *Host) queueEvent(due *event) bool {
	if h.eventCost == 0 && len(h.runQueue) == 0 {
		return false
	}
	if h.runQueue = append(h.runQueue, due); len(h.runQueue) == 1 {
		h.network.Schedule(h.eventCost, h.runQueuedEvent)
	}
	return true
}

func (h *Host) runQueuedEvent() {
	switch next := h.runQueue[0]; {
	case next.run == nil:
	case h.isPaused:
		h.deferred = append(h.deferred, next)
	default:
		h.network.runEvent(next)
	}
	if h.runQueue = h.runQueue[1:]; len(h.runQueue) > 0 {
		h.network.Schedule(h.eventCost, h.runQueuedEvent)
	}
}
