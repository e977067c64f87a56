package executor

import "time"

// lagTimeout is how long an executor may take to reach a stable checkpoint. Its peers have signed that checkpoint, so a
// load that slows all of them makes none lag.
const lagTimeout = 10 * time.Second

// isLagging is false while the executor awaits the update that the checkpoint needs, since readiness must not delay that update.
func (p *pipeline) isLagging() bool {
	return p.lag.IsLagging() && p.worker.keys.HasEpoch(p.inbox.checkpoint.KeyEpoch)
}

// prefersTransfer reports whether a lagging executor should fetch the results of the blocks through the stable checkpoint.
// It then decrypts, executes and signs none of them.
func (p *pipeline) prefersTransfer() bool {
	return p.isLagging() && p.inbox.checkpoint.Height > p.executed.height
}

// isBehindReleases reports whether the executor has not stored what its filters have released. Under a light load, that shows a lag long before a checkpoint.
// Like isLagging, it is false while the executor awaits an update.
func (p *pipeline) isBehindReleases() bool {
	return p.outbox.IsLagging() && p.worker.keys.HasEpoch(p.inbox.checkpoint.KeyEpoch) && p.inbox.unsupportedHeight <= p.progress.height
}
