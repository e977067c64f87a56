package sessionkeys

import (
	"slices"

	"pinegate.example/cordon/internal/node"
)

// maxInlineSessions is the number of sessions whose values take about as long as the two handoffs of a job.
const maxInlineSessions = 4

// maxRunningSessions is the number of sessions in a collection's running jobs from which its further jobs wait. A backlog
// can have thousands of jobs, and the event loop and other collections' jobs would wait for a processor behind them.
const maxRunningSessions = 8 * maxListLength

type job struct {
	sessionCount int
	work, done   func()
}

// jobQueue starts the jobs of one collection in FIFO order, so combinations that a faulty peer causes starve no other job.
type jobQueue struct {
	env                 node.Env
	waiting             []job
	runningSessionCount int
}

func (q *jobQueue) addJob(added job) {
	q.waiting = append(q.waiting, added)
	q.startJobs()
}

func (q *jobQueue) startJobs() {
	for len(q.waiting) > 0 && q.runningSessionCount < maxRunningSessions {
		next := q.waiting[0]
		q.waiting[0] = job{}
		q.waiting = q.waiting[1:]
		q.runningSessionCount += next.sessionCount
		q.env.RunAsync(next.work, func() {
			q.runningSessionCount -= next.sessionCount
			q.startJobs()
			next.done()
		})
	}
}

// runJob is Env.RunAsync for work on sessions. If a committed block waits for a few sessions that need no proof, the event
// loop does the work after the current event, since the slowest handoffs take milliseconds on a busy machine.
// Uncommitted sessions always get a job, so that a faulty filter cannot occupy the loop.
func (x *Exchange) runJob(sessions []*pendingSession, involvesProof bool, work, done func()) {
	queue := x.jobQueues[sessions[0].id.key.Collection]
	if involvesProof || len(sessions) > maxInlineSessions {
		queue.addJob(job{len(sessions), work, done})
		return
	}
	x.env.NewTimer(func() {
		if !isAnyCommitted(sessions) {
			queue.addJob(job{len(sessions), work, done})
			return
		}
		work()
		done()
	}).Reset(0)
}

// hasProof reports whether a peer's value came with a proof, which a combination may then have to verify.
func (p *pendingSession) hasProof() bool {
	return slices.ContainsFunc(p.values, func(values []*peerValue) bool {
		return slices.ContainsFunc(values, (*peerValue).hasProof)
	})
}
