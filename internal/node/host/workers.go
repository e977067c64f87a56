package host

import "time"

// maxIdleWorkerCount bounds the goroutines that are kept, with their grown stacks, for later jobs.
const maxIdleWorkerCount = 32

// worker is a goroutine that runs one job at a time.
type worker struct {
	work chan func()
	// done belongs to the event loop.
	done func()
	// duration is that of the last job.
	duration time.Duration
}

// RunAsync implements node.Env.
func (h *host) RunAsync(work, done func()) {
	if added := (job{work, done}); !h.isStopping && !h.queueInlineJob(added) {
		h.startWorkerJob(added)
	}
}

// startWorkerJob starts a goroutine if none is idle, so no job waits for another.
func (h *host) startWorkerJob(started job) {
	var w *worker
	if last := len(h.idleWorkers) - 1; last >= 0 {
		w, h.idleWorkers = h.idleWorkers[last], h.idleWorkers[:last]
	} else {
		w = &worker{work: make(chan func(), 1)}
		h.workerGroup.Go(func() { h.runWorker(w) })
	}
	w.done = started.done
	w.work <- started.work
}

func (h *host) runWorker(w *worker) {
	finish := func() { h.releaseWorker(w) }
	for {
		select {
		case work, isOpen := <-w.work:
			if !isOpen {
				return
			}
			restoreTimerSlack()
			startedAt := time.Now()
			work()
			w.duration = time.Since(startedAt)
			h.network.Post(finish)
		case <-h.stopped:
			return
		}
	}
}

func (h *host) releaseWorker(w *worker) {
	done := w.done
	w.done = nil
	if len(h.idleWorkers) < maxIdleWorkerCount {
		h.idleWorkers = append(h.idleWorkers, w)
	} else {
		close(w.work)
	}
	h.finishJob(done, w.duration)
}
