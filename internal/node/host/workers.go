package host

// maxIdleWorkerCount bounds the goroutines that are kept, with their grown stacks, for later jobs.
const maxIdleWorkerCount = 32

// worker is a goroutine that runs one job at a time.
type worker struct {
	work chan func()
	// done belongs to the event loop.
	done func()
}

// RunAsync implements node.Env. It starts a goroutine if none is idle, so no job waits for another.
func (h *host) RunAsync(work, done func()) {
	if h.isStopping {
		return
	}
	var w *worker
	if last := len(h.idleWorkers) - 1; last >= 0 {
		w, h.idleWorkers = h.idleWorkers[last], h.idleWorkers[:last]
	} else {
		w = &worker{work: make(chan func(), 1)}
		h.workerGroup.Go(func() { h.runWorker(w) })
	}
	w.done = done
	w.work <- work
}

func (h *host) runWorker(w *worker) {
	finish := func() { h.finishJob(w) }
	for {
		select {
		case work, isOpen := <-w.work:
			if !isOpen {
				return
			}
			restoreTimerSlack()
			work()
			h.network.Post(finish)
		case <-h.stopped:
			return
		}
	}
}

func (h *host) finishJob(w *worker) {
	done := w.done
	w.done = nil
	if len(h.idleWorkers) < maxIdleWorkerCount {
		h.idleWorkers = append(h.idleWorkers, w)
	} else {
		close(w.work)
	}
	if done != nil && !h.isStopping {
		done()
	}
}
