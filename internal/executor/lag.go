package executor

import (
	"time"

	"pinegate.example/cordon/internal/node"
)

// lagTimeout is how long an executor may take to reach a stable checkpoint. Its peers have signed that checkpoint, so a
// load that slows all of them makes none lag.
const lagTimeout = 10 * time.Second

// lagMonitor detects an executor that stays behind its peers, and therefore could not replace one that fails.
type lagMonitor struct {
	timer node.Timer
	// timedHeight is the stable checkpoint at the start of timer.
	timedHeight uint64
	// isLagging lasts from the timeout until the executor has reached timedHeight and then, in time, a later checkpoint.
	isLagging bool
}

func newLagMonitor(env node.Env) *lagMonitor {
	m := &lagMonitor{}
	m.timer = env.NewTimer(func() { m.isLagging = true })
	return m
}

// noteHeights takes the last stored block, and the stable checkpoint.
func (m *lagMonitor) noteHeights(height, checkpointHeight uint64) {
	switch {
	case height >= checkpointHeight:
		m.timer.Stop()
		m.isLagging = false
	case height >= m.timedHeight:
		m.isLagging = m.isLagging && !m.timer.IsRunning()
		m.timedHeight = checkpointHeight
		m.timer.Reset(lagTimeout)
	}
}

// isLagging is false while the executor awaits the update that the checkpoint needs, since readiness must not delay that update.
func (p *pipeline) isLagging() bool {
	return p.lag.isLagging && p.worker.keys.HasEpoch(p.inbox.checkpoint.KeyEpoch)
}

// prefersTransfer reports whether a lagging executor should fetch the results of the blocks through the stable checkpoint.
// It then decrypts, executes and signs none of them.
func (p *pipeline) prefersTransfer() bool {
	return p.isLagging() && p.inbox.checkpoint.Height > p.executed.height
}
