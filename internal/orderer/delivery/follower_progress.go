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
	// isLagging is true if ownHeight is below the source's previous claim.
	isLagging bool
}

// checkProgress distrusts a primary source that meets the timeout of every single block, but lets the follower fall
// behind. The follower must reach the height that source claimed before, or advance twice as fast as source.
func (f *follower) checkProgress(source ledger.NodeID, sourceHeight uint64) {
	previous := f.progressSamples[source.Index()]
	ownHeight := f.getLastAttested().Height
	current := progressSample{f.env.Now(), sourceHeight, ownHeight, ownHeight < previous.sourceHeight}
	if timing.GetRemaining(progressPeriod, previous.takenAt, current.takenAt) > 0 {
		return
	}
	f.progressSamples[source.Index()] = current
	isSlow := current.isLagging && current.sourceHeight > previous.sourceHeight &&
		(current.ownHeight-previous.ownHeight)/2 < current.sourceHeight-previous.sourceHeight
	// A full queue waits for bodies, which do not come from the primary source.
	if isSlow && f.attested.hasRoom() {
		f.handleLagTimeout()
	}
}

// isLagConfirmed reports whether the follower lags behind f sources other than excluded. If excluded is faulty, one of them is honest.
func (f *follower) isLagConfirmed(excluded ledger.NodeID) bool {
	sourceCount := 0
	for index, sample := range f.progressSamples {
		if index != excluded.Index() && sample.isLagging && sample.sourceHeight > f.getLastAttested().Height {
			sourceCount++
		}
	}
	return sourceCount >= f.Directory.OrdererFaults
}

// probeLaggingFollower tells a follower that has paused this voter how far it lags. A stream is
// silent while its receiver makes any progress, and a busy shared collection sends no separate attestations.
func (d *Deliverer) probeLaggingFollower(follower ledger.NodeID, ack *wire.Ack) {
	if height := d.log.GetDelivered().Height; ack.Paused && !ack.Rewind && ack.Next < height && height-ack.Next >= maxUnreportedLag {
		d.senders.SendProbe(follower)
	}
}
