package delivery

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// progressPeriod is the least time between two samples of one source.
	progressPeriod = 100 * time.Millisecond
	// maxUnreportedLag is the number of blocks by which an acknowledgement of a healthy follower may lag.
	maxUnreportedLag = 8
)

// progressSample holds a height that a source has claimed, and the follower's own height at that time.
type progressSample struct {
	takenAt                 time.Time
	sourceHeight, ownHeight uint64
}

// checkProgress distrusts a primary source that meets the timeout of every single block, but lets the follower fall
// behind. The follower must reach the height that source claimed before, or advance twice as fast as source.
func (f *follower) checkProgress(source ledger.NodeID, sourceHeight uint64) {
	previous := f.progressSamples[source.Index()]
	current := progressSample{f.env.Now(), sourceHeight, f.getLastAttested().Height}
	if timing.GetRemaining(progressPeriod, previous.takenAt, current.takenAt) > 0 {
		return
	}
	f.progressSamples[source.Index()] = current
	isSlow := current.ownHeight < previous.sourceHeight && current.sourceHeight > previous.sourceHeight &&
		(current.ownHeight-previous.ownHeight)/2 < current.sourceHeight-previous.sourceHeight
	// A full queue waits for bodies, which do not come from the primary source.
	if isSlow && f.attested.hasRoom() {
		f.handleLagTimeout()
	}
}

// probeLaggingFollower tells a follower that has paused this voter how far it lags. A stream is
// silent while its receiver makes any progress, and a busy shared collection sends no separate attestations.
func (d *Deliverer) probeLaggingFollower(follower ledger.NodeID, ack *wire.Ack) {
	if height := d.log.GetDelivered().Height; ack.Paused && !ack.Rewind && ack.Next < height && height-ack.Next >= maxUnreportedLag {
		d.senders.SendProbe(follower)
	}
}
