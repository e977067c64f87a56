package mempool

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A cluster gets no further copy while copyWindowBytes are on their way to its relays that have no backlog.
	copyWindowBytes = 256 << 10
	// A copy times out once its link has sent nothing for linkStallTimeout, or after
	// that time plus what all awaited copies take at minUploadBytesPerSecond.
	linkStallTimeout        = 500 * time.Millisecond
	minUploadBytesPerSecond = 125_000
	// A link counts as congested if a copy has not crossed it after congestionThreshold.
	congestionThreshold = time.Second
	// Both timeouts are congestedTimeoutFactor times as long if f+1 links to the cluster were congested within
	// congestionMemory. One of those leads to an honest orderer, so another source would be no faster.
	congestedTimeoutFactor = 10
	congestionMemory       = 4 * time.Second

	minUploadPollPeriod, maxUploadPollPeriod = time.Millisecond, 10 * time.Millisecond
)

// transfer is a batch on its way to one cluster.
type transfer struct {
	stage                  *uploadStage
	startOffset, copyCount int
	isAwaited              bool
}

// relayCopy is a copy of a batch that a link has taken.
type relayCopy struct {
	*transfer
	relay       ledger.NodeID
	getProgress node.TransmissionTracker
	sentAt      time.Time
	timeout     time.Duration
	// isReplaced means that the copy has timed out, and that another relay was sent one.
	isReplaced bool
}

type linkProgress struct {
	sentBytes uint64
	changedAt time.Time
}

// copyQueue sends this origin's batches of all collections to one cluster of another member, at the rate of the
// links. A backlog therefore waits here, where no timeout runs and a redundant upload can be canceled.
type copyQueue struct {
	env        node.Env
	faultBound int
	cluster    ledger.ClusterID
	// waiting is in the order of startOffset, which gives each collection an equal share of the bytes.
	waiting []*transfer
	// sentOffset is the highest startOffset of a sent transfer.
	sentOffset            int
	endOffsetByCollection map[ledger.CollectionID]int
	sent                  []*relayCopy
	progressByRelay       map[ledger.NodeID]linkProgress
	timer                 node.Timer
	// congestedAt holds, by relay index, the last time at which a copy was slow to cross its link.
	congestedAt []time.Time
}

func (m *member) getCopyQueue(cluster ledger.ClusterID) *copyQueue {
	return getOrCreate(&m.uplinks.copyQueues, cluster, func() *copyQueue {
		q := &copyQueue{
			env: m.env, faultBound: m.Directory.OrdererFaults, congestedAt: make([]time.Time, m.Directory.OrdererCount()), cluster: cluster,
			endOffsetByCollection: map[ledger.CollectionID]int{}, progressByRelay: map[ledger.NodeID]linkProgress{},
		}
		q.timer = m.env.NewTimer(q.pollCopies)
		return q
	})
}

func (q *copyQueue) addCopy(stage *uploadStage) {
	collection := stage.outbox.Collection.ID
	added := &transfer{stage: stage, startOffset: max(q.sentOffset, q.endOffsetByCollection[collection]), isAwaited: true}
	q.endOffsetByCollection[collection] = added.startOffset + stage.batch.ByteCount
	if !stage.batch.isWaiting {
		// Other members hold early copies, so this one precedes the collection's uploads that have not started.
		for _, each := range q.waiting {
			if each.stage.outbox == stage.outbox && each.stage.batch.isWaiting {
				each.stage, added.stage = added.stage, each.stage
			}
		}
	}
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].startOffset > added.startOffset })
	q.waiting = slices.Insert(q.waiting, index, added)
	q.pollCopies()
}

func (q *copyQueue) pollCopies() {
	now := q.env.Now()
	finished := q.removeFinished()
	isSaturated := q.isSaturated()
	isWindowFull := isSaturated || q.isWindowFull()
	q.waiting = slices.DeleteFunc(q.waiting, func(next *transfer) bool {
		stage := next.stage
		if stage.isCanceled() || isWindowFull && !stage.hasTimedOut(stage.startedAt) || !stage.outbox.startUpload(stage) {
			return stage.isCanceled()
		}
		if isSaturated {
			// A queued copy would arrive after the member has fetched the batch with its block.
			stage.failedCount, finished = stage.failedCount+1, append(finished, stage)
			return true
		}
		if !isWindowFull {
			q.sentOffset = max(q.sentOffset, next.startOffset)
		}
		q.sendCopy(next)
		finished = append(finished, q.removeFinished()...)
		isWindowFull = q.isWindowFull()
		return true
	})
	if len(q.sent) > 0 {
		q.timer.Reset(min(max(now.Sub(q.sent[len(q.sent)-1].sentAt)/8, minUploadPollPeriod), maxUploadPollPeriod))
	} else if len(q.waiting) > 0 {
		q.timer.Reset(maxUploadPollPeriod)
	}
	for _, stage := range finished {
		stage.finishCopy()
	}
}

func (q *copyQueue) sendCopy(t *transfer) {
	t.copyCount++
	stage, o := t.stage, t.stage.outbox
	relay := o.selectUploadRelay(stage.batch, q.cluster, func(relay ledger.NodeID) bool { return q.findBackloggedRelays()&(1<<relay.Index()) != 0 })
	message := &wire.Batches{Batches: [][]byte{stage.batch.Encoded}, Fanout: wire.Fanout_FANOUT_TO_RELAY, EarlyCopy: stage.isEarly}
	message.InLane = stage.batch.isInLane
	o.sendBatches(message, relay)
	awaitedBytes := o.uplinks.countAwaitedBytes() + stage.batch.ByteCount*stage.unfinishedCount
	q.sent = append(q.sent, &relayCopy{
		transfer: t, relay: relay, getProgress: q.env.TrackTransmission(o.Collection.ID, relay),
		sentAt: q.env.Now(), timeout: linkStallTimeout + time.Duration(awaitedBytes)*time.Second/minUploadBytesPerSecond,
	})
}

func (q *copyQueue) isSlow(sent *relayCopy) bool {
	return sent.isReplaced || timing.GetRemaining(congestionThreshold, sent.sentAt, q.env.Now()) == 0
}

// findBackloggedRelays returns a bit for the index of each relay with a slow copy.
func (q *copyQueue) findBackloggedRelays() (relayBits uint32) {
	for _, each := range q.sent {
		if q.isSlow(each) {
			relayBits |= 1 << each.relay.Index()
		}
	}
	return relayBits
}

// isSaturated reports whether a copy that a quorum did not wait for is still in transit after linkStallTimeout.
// The member then gets no further copy that a quorum does not need.
func (q *copyQueue) isSaturated() bool {
	return slices.ContainsFunc(q.sent, func(each *relayCopy) bool {
		return !each.isAwaited && !each.isReplaced && each.stage.optionalCount > 0 && timing.GetRemaining(linkStallTimeout, each.sentAt, q.env.Now()) == 0
	})
}

// isWindowFull ignores up to f relays with a backlog, so that one that reads slowly delays later batches only by congestionThreshold.
func (q *copyQueue) isWindowFull() bool {
	relayBits, byteCount := q.findBackloggedRelays(), 0
	for _, each := range q.sent {
		if each.isAwaited && relayBits&(1<<each.relay.Index()) == 0 {
			byteCount += each.stage.batch.ByteCount
		}
	}
	return byteCount >= copyWindowBytes || bits.OnesCount32(relayBits) > q.faultBound
}

// wasCongested reports whether f+1 links to the cluster were congested within period. A faulty relay can congest its own.
func (q *copyQueue) wasCongested(period time.Duration) bool {
	linkCount := 0
	for _, congestedAt := range q.congestedAt {
		if timing.GetRemaining(period, congestedAt, q.env.Now()) > 0 {
			linkCount++
		}
	}
	return linkCount > q.faultBound
}

// removeFinished returns the stage of each transfer that has now ended.
func (q *copyQueue) removeFinished() (finished []*uploadStage) {
	var repeated []*transfer
	q.sent = slices.DeleteFunc(q.sent, func(each *relayCopy) bool {
		isPending := q.recordProgress(each)
		if isPending && (q.isSlow(each) || q.hasTimedOut(each, 1)) {
			q.congestedAt[each.relay.Index()] = q.env.Now()
		}
		isCongested := q.wasCongested(congestionMemory)
		hasTimedOut := isPending && q.hasTimedOut(each, 1) && (!isCongested || q.hasTimedOut(each, congestedTimeoutFactor))
		hasFailed := hasTimedOut && !each.isReplaced
		canRepeat := !isCongested && each.copyCount <= q.faultBound
		switch {
		case !each.isAwaited:
		case !isPending || each.stage.hasTimedOut(each.sentAt) || hasFailed && !canRepeat:
			each.isAwaited, finished = false, append(finished, each.stage)
			if isPending {
				each.stage.failedCount++
			}
		case hasFailed:
			// Either the next relay takes the batch, or its link confirms the congestion.
			each.isReplaced, repeated = true, append(repeated, each.transfer)
		}
		return !isPending || hasTimedOut && !each.isAwaited
	})
	for _, each := range repeated {
		q.sendCopy(each)
	}
	return finished
}

func (q *copyQueue) recordProgress(sent *relayCopy) (isPending bool) {
	sentBytes, isPending := sent.getProgress()
	if last, isKnown := q.progressByRelay[sent.relay]; !isPending {
		delete(q.progressByRelay, sent.relay)
	} else if !isKnown || sentBytes != last.sentBytes {
		q.progressByRelay[sent.relay] = linkProgress{sentBytes, q.env.Now()}
	}
	return isPending
}

func (q *copyQueue) hasTimedOut(sent *relayCopy, factor time.Duration) bool {
	now := q.env.Now()
	return timing.GetRemaining(factor*sent.timeout, sent.sentAt, now) == 0 ||
		timing.GetRemaining(factor*linkStallTimeout, q.progressByRelay[sent.relay].changedAt, now) == 0
}
