package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// Copies of up to maxUnawaitedBytes in all are not awaited on idle links.
	maxUnawaitedBytes = 64 << 10
	// A copy is no longer awaited once its link has sent nothing for linkStallTimeout, or after
	// that time plus what all awaited copies take at minUploadBytesPerSecond.
	linkStallTimeout        = 500 * time.Millisecond
	minUploadBytesPerSecond = 125_000
	// maxRelayBacklog is the age of an unsent copy from which later batches prefer another relay.
	maxRelayBacklog = time.Second

	minUploadPollPeriod, maxUploadPollPeriod = time.Millisecond, 10 * time.Millisecond
)

// upload is a batch of this origin whose copies are on their way to the relays of the other members.
type upload struct {
	copies []relayCopy
	// optionalCount is the number of copies that a quorum does not need.
	optionalCount int
	byteCount     int
	startedAt     time.Time
	timeout       time.Duration
	onUploaded    func()
}

type relayCopy struct {
	relay       ledger.NodeID
	getProgress node.TransmissionTracker
}

type linkProgress struct {
	sentBytes uint64
	changedAt time.Time
}

// uploader sends this origin's large shared batches to the relays, and reports when they have left. No voter
// of this company has such a batch earlier, so none proposes, forwards or offers a body that is still in transit.
type uploader struct {
	*member
	uploads         []*upload
	progressByRelay map[ledger.NodeID]linkProgress
	timer           node.Timer
}

func newUploader(m *member) *uploader {
	u := &uploader{member: m, progressByRelay: map[ledger.NodeID]linkProgress{}}
	u.timer = m.env.NewTimer(u.pollUploads)
	return u
}

// uploadBatch calls onUploaded now or later. The leader's member gets its copy last, since the voters
// that lack a proposed body would all ask the leader for it.
func (u *uploader) uploadBatch(batch *ledger.Batch, onUploaded func()) {
	relays := u.selectRelays(u.isBacklogged)
	if batch.ByteCount*len(relays) <= maxUnawaitedBytes && !slices.ContainsFunc(relays, u.isLinkBusy) {
		u.sendToRelays([]*ledger.Batch{batch}, relays)
		onUploaded()
		return
	}
	leaderSeat := u.log.GetLeader().Cluster()
	relays = slices.DeleteFunc(relays, func(relay ledger.NodeID) bool { return relay.Cluster() == leaderSeat })
	u.sendCopies(batch, relays, func() {
		if leaderSeat.Company == u.Self.Cluster().Company {
			onUploaded()
		} else {
			u.sendCopies(batch, []ledger.NodeID{u.selectRelay(leaderSeat, u.isBacklogged)}, onUploaded)
		}
	})
}

func (u *uploader) sendCopies(batch *ledger.Batch, relays []ledger.NodeID, onUploaded func()) {
	u.sendToRelays([]*ledger.Batch{batch}, relays)
	added := &upload{
		byteCount: batch.ByteCount * len(relays), startedAt: u.env.Now(), timeout: linkStallTimeout, onUploaded: onUploaded,
		optionalCount: min((len(u.Collection.Committee)-1)/3, len(relays)-1),
	}
	for _, relay := range relays {
		added.copies = append(added.copies, relayCopy{relay, u.env.TrackTransmission(u.Collection.ID, relay)})
	}
	if added.copies = slices.DeleteFunc(added.copies, u.isSentOrStalled); len(added.copies) == 0 {
		onUploaded()
		return
	}
	u.uploads = append(u.uploads, added)
	for _, each := range u.uploads {
		added.timeout += time.Duration(each.byteCount) * time.Second / minUploadBytesPerSecond
	}
	node.StartTimer(u.timer, minUploadPollPeriod)
}

func (u *uploader) isLinkBusy(relay ledger.NodeID) bool {
	_, isPending := u.env.TrackTransmission(u.Collection.ID, relay)()
	return isPending
}

// isBacklogged keeps a relay that reads slowly from delaying more than a second's batches at a time.
func (u *uploader) isBacklogged(relay ledger.NodeID) bool {
	return slices.ContainsFunc(u.uploads, func(each *upload) bool {
		return timing.GetRemaining(maxRelayBacklog, each.startedAt, u.env.Now()) == 0 &&
			slices.ContainsFunc(each.copies, func(unsent relayCopy) bool { return unsent.relay == relay })
	})
}

func (u *uploader) isSentOrStalled(awaited relayCopy) bool {
	sentBytes, isPending := awaited.getProgress()
	last, isKnown := u.progressByRelay[awaited.relay]
	switch {
	case !isPending:
		delete(u.progressByRelay, awaited.relay)
		return true
	case !isKnown || sentBytes != last.sentBytes:
		u.progressByRelay[awaited.relay] = linkProgress{sentBytes, u.env.Now()}
		return false
	default:
		return timing.GetRemaining(linkStallTimeout, last.changedAt, u.env.Now()) == 0
	}
}

func (u *uploader) pollUploads() {
	now := u.env.Now()
	var callbacks []func()
	u.uploads = slices.DeleteFunc(u.uploads, func(each *upload) bool {
		// Once a quorum has the batch, slower members get only half as long again.
		if each.copies = slices.DeleteFunc(each.copies, u.isSentOrStalled); len(each.copies) <= each.optionalCount {
			each.timeout = min(each.timeout, now.Sub(each.startedAt)*3/2)
		}
		isFinished := len(each.copies) == 0 || timing.GetRemaining(each.timeout, each.startedAt, now) <= 0
		if isFinished {
			callbacks = append(callbacks, each.onUploaded)
		}
		return isFinished
	})
	if len(u.uploads) > 0 {
		u.timer.Reset(min(max(now.Sub(u.uploads[0].startedAt)/8, minUploadPollPeriod), maxUploadPollPeriod))
	}
	for _, onUploaded := range callbacks {
		onUploaded()
	}
}
