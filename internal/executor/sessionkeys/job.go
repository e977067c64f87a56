package sessionkeys

import "slices"

// maxInlineSessions is the number of sessions whose values take about as long as the two handoffs of a job.
const maxInlineSessions = 4

// runJob is Env.RunAsync for work on sessions. If a committed block waits for a few sessions that need no proof, the event
// loop does the work after the current event, since the slowest handoffs take milliseconds on a busy machine.
// Uncommitted sessions always get a job, so that a faulty filter cannot occupy the loop.
func (x *Exchange) runJob(sessions []*pendingSession, involvesProof bool, work, done func()) {
	if involvesProof || len(sessions) > maxInlineSessions {
		x.env.RunAsync(work, done)
		return
	}
	x.env.NewTimer(func() {
		isCommitted := slices.ContainsFunc(sessions, func(p *pendingSession) bool { return p.findRequester() != nil })
		if !isCommitted {
			x.env.RunAsync(work, done)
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
