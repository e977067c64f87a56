package load

import (
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
)

const (
	// One queue for all goroutines limited the generator to about 200,000 arrivals per second.
	recorderQueueCount = 32
	// recorderQueueLength absorbs a slow write. Past it, recordEntry blocks.
	recorderQueueLength = 1 << 15
	flushInterval       = 50 * time.Millisecond
	entriesPerWrite     = 2048
)

type entryQueue struct {
	mutex   sync.Mutex
	entries []*history.Entry
	_       cpu.CacheLinePad
}

// addEntry returns false if the queue is full.
func (q *entryQueue) addEntry(entry *history.Entry) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.entries) == recorderQueueLength {
		return false
	}
	q.entries = append(q.entries, entry)
	return true
}

func (q *entryQueue) takeEntries() []*history.Entry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.entries
	q.entries = nil
	return taken
}

// recorder writes the history and samples the written keys. It drains its
// queues on a timer, so that an entry costs no wake-up and no system call.
type recorder struct {
	writer    *history.Writer
	onError   func(error)
	queues    [recorderQueueCount]entryQueue
	isStopped chan struct{}
	loop      sync.WaitGroup

	flushMutex sync.Mutex
	sample     *keySample
}

func startRecorder(w *workload.Workload, output io.Writer, onError func(error)) *recorder {
	r := &recorder{
		writer: history.NewWriter(output), onError: onError, sample: newKeySample(w, workload.MaxReadbackKeys),
		isStopped: make(chan struct{}),
	}
	r.loop.Go(func() {
		ticker := time.NewTicker(flushInterval)
		defer ticker.Stop()
		for {
			select {
			case <-r.isStopped:
				return
			case <-ticker.C:
				r.flushQueue()
			}
		}
	})
	return r
}

func (r *recorder) recordEntry(entry *history.Entry) {
	for !r.queues[rand.N(recorderQueueCount)].addEntry(entry) {
		time.Sleep(pollInterval)
	}
}

func (r *recorder) flushQueue() {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	var entries []*history.Entry
	for index := range r.queues {
		entries = append(entries, r.queues[index].takeEntries()...)
	}
	var writers sync.WaitGroup
	for part := range slices.Chunk(entries, entriesPerWrite) {
		writers.Go(func() {
			if err := r.writer.WriteEntries(part); err != nil {
				r.onError(err)
			}
		})
	}
	for _, entry := range entries {
		r.sample.addEntry(entry)
	}
	writers.Wait()
}

// listWrittenKeys returns the sample of the entries recorded so far, in random order.
func (r *recorder) listWrittenKeys() []writtenKey {
	r.flushQueue()
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	return r.sample.trimKeys()
}

func (r *recorder) stopRecording() {
	close(r.isStopped)
	r.loop.Wait()
	r.flushQueue()
}
