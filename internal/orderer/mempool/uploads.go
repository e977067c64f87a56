package mempool

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// Copies of up to maxUnawaitedBytes in all are not awaited on idle links.
const maxUnawaitedBytes = 64 << 10

// A collection starts no upload while its unfinished ones have reached both values of uploadQuota.
// Otherwise a member with a faster link would hold its copies for longer than uploadGracePeriod.
var uploadQuota = usage{batchCount: 4, byteCount: 1 << 20}

// uploadStage is a set of copies of one batch, for different members, that may travel at the same time.
type uploadStage struct {
	outbox *outbox
	batch  *sentBatch
	// isEarly is false for the copy that completes the upload.
	isEarly bool
	// optionalCount is the number of copies that a quorum does not need.
	unfinishedCount, optionalCount int
	// failedCount is the number of copies that have timed out.
	failedCount int
	// startedAt excludes the time before the upload started.
	startedAt time.Time
	// timeout applies once only optional copies are unfinished: to their time in the queue, and again to that on the link.
	timeout    time.Duration
	onUploaded func()
}

// uploadBatch sends a shared batch that is large or travels in its lane to a relay of each other member, and offers it once the copies have left. No voter
// of this company has it earlier, so none proposes, forwards or offers a body that is still in transit. The
// leader's member gets its copy last, since the voters that lack a proposed body would all ask the leader for it.
func (o *outbox) uploadBatch(sent *sentBatch) {
	var relays []ledger.NodeID
	for _, company := range o.log.GetCommittee().Members {
		// A joining member may not run the collection yet, and fetches the batch if it does.
		if company != o.Self.Cluster().Company && !o.log.GetCommittee().Genesis.IsJoining(company) {
			relays = append(relays, o.selectUploadRelay(sent, o.selectDestination(sent, company), func(ledger.NodeID) bool { return false }))
		}
	}
	if sent.ByteCount*len(relays) <= maxUnawaitedBytes && !slices.ContainsFunc(relays, o.isLinkBusy) {
		o.sendBatches(&wire.Batches{Batches: [][]byte{sent.Encoded}, Fanout: wire.Fanout_FANOUT_TO_RELAY, InLane: sent.isInLane}, relays...)
		o.offerFirst(sent)
		return
	}
	var firstClusters, lastClusters []ledger.ClusterID
	for _, relay := range relays {
		if cluster := relay.Cluster(); cluster.Company == o.log.GetLeader().Cluster().Company {
			lastClusters = append(lastClusters, cluster)
		} else {
			firstClusters = append(firstClusters, cluster)
		}
	}
	if sent.isWaiting = true; o.isEligible(sent.Batch) {
		id := ledger.ComputeSubmissionID(sent.Submissions[0].Encoded)
		sent.submissionID = id[:]
	}
	last := &uploadStage{outbox: o, batch: sent, onUploaded: func() {
		o.uploadUsage = o.uploadUsage.subtract(&sent.BatchSummary)
		o.offerFirst(sent)
	}}
	optionalCount := (len(o.log.GetCommittee().Members) - 1) / 3
	first := &uploadStage{outbox: o, batch: sent, isEarly: true, optionalCount: optionalCount}
	first.onUploaded = func() {
		// No voter times the leader before the offer, so a quorum does not wait for the leader's member either.
		last.optionalCount, last.timeout = optionalCount-first.failedCount, max(first.timeout, congestionThreshold)
		last.queueCopies(lastClusters)
	}
	first.queueCopies(firstClusters)
}

// selectDestination returns the cluster of company that gets the copy of sent.
func (o *outbox) selectDestination(sent *sentBatch, company ledger.CompanyID) ledger.ClusterID {
	if sent.isInLane && sent.Section < o.Directory.ShardCount {
		return o.selectLaneDestination(company)
	}
	return o.log.GetCommittee().GetCluster(company)
}

// selectUploadRelay does not prefer the leader in a lane, whose whole traffic it would then relay.
func (o *outbox) selectUploadRelay(sent *sentBatch, cluster ledger.ClusterID, isBacklogged func(ledger.NodeID) bool) ledger.NodeID {
	if sent.isInLane {
		return o.selectSpreadRelay(cluster, isBacklogged)
	}
	return o.selectRelay(cluster, isBacklogged)
}

func (m *member) isLinkBusy(relay ledger.NodeID) bool {
	_, isPending := m.env.TrackTransmission(m.Collection.ID, relay)()
	return isPending
}

func (s *uploadStage) queueCopies(clusters []ledger.ClusterID) {
	if len(clusters) == 0 {
		s.onUploaded()
		return
	}
	s.startedAt, s.unfinishedCount = s.outbox.env.Now(), len(clusters)
	for _, cluster := range clusters {
		s.outbox.getCopyQueue(cluster).addCopy(s)
	}
}

// finishCopy sets the timeout of the other copies once a quorum has the batch.
func (s *uploadStage) finishCopy() {
	if s.unfinishedCount--; s.unfinishedCount == 0 {
		s.onUploaded()
	} else if s.unfinishedCount == s.optionalCount {
		s.timeout = s.outbox.env.Now().Sub(s.startedAt) * 3 / 2
	}
}

func (s *uploadStage) hasTimedOut(since time.Time) bool {
	return s.unfinishedCount <= s.optionalCount && timing.GetRemaining(s.timeout, since, s.outbox.env.Now()) <= 0
}

// isCanceled reports whether the batch left the outbox before its first copy was sent.
func (s *uploadStage) isCanceled() bool {
	return s.batch.isWaiting && s.outbox.sentByDigest[s.batch.Digest] != s.batch
}

// startUpload runs when a link could take a copy of stage, and reports whether to send it. It can cancel the upload.
func (o *outbox) startUpload(stage *uploadStage) bool {
	sent := stage.batch
	if !sent.isWaiting {
		return true
	}
	if o.uploadUsage.batchCount >= uploadQuota.batchCount && o.uploadUsage.byteCount >= uploadQuota.byteCount {
		return false
	}
	if uploaded := o.findUploadedBatch(sent.Submissions); uploaded != nil {
		o.replaceBatch(sent, uploaded)
		return false
	}
	if o.peerUploads.shouldYield(sent) {
		return false
	}
	// The wait in the queue must not use up the batch's lifetime, which counts blocks.
	if sent.BaseHeight < o.log.GetDelivered().Height && !sent.IsRecovery {
		renewed := o.formBatch(sent.Submissions)
		if renewed == nil {
			return false
		}
		if o.sentByDigest[renewed.Digest] != nil {
			o.replaceBatch(sent, renewed)
			return false
		}
		delete(o.sentByDigest, sent.Digest)
		o.usage = o.usage.subtract(&sent.BatchSummary).add(&renewed.BatchSummary)
		sent.Batch, o.sentByDigest[renewed.Digest] = renewed, sent
	}
	sent.isWaiting, o.uploadUsage = false, o.uploadUsage.add(&sent.BatchSummary)
	stage.startedAt = o.env.Now()
	o.peerUploads.sendNotice(sent)
	return true
}

// replaceBatch cancels the upload of sent, and adopts a batch with the same submissions.
func (o *outbox) replaceBatch(sent *sentBatch, replacement *ledger.Batch) {
	delete(o.sentByDigest, sent.Digest)
	o.queue = slices.DeleteFunc(o.queue, func(each *sentBatch) bool { return each == sent })
	o.usage = o.usage.subtract(&sent.BatchSummary)
	o.adoptBatch(replacement, sent.callbacks...)
}

// replaceDeliveredRetries cancels the waiting uploads whose submissions are in delivered batches.
func (o *outbox) replaceDeliveredRetries(delivered []*ledger.Batch) {
	for index := len(o.queue) - 1; index >= 0; index-- {
		sent := o.queue[index]
		if !sent.isWaiting {
			continue
		}
		isMatch := func(batch *ledger.Batch) bool { return o.canReplaceUpload(batch, sent.Submissions) }
		if match := slices.IndexFunc(delivered, isMatch); match >= 0 {
			o.replaceBatch(sent, delivered[match])
		}
	}
}

// findUploadingBatch returns this origin's unfinished upload with exactly these submissions, or nil.
func (o *outbox) findUploadingBatch(submissions []*ledger.Submission) *ledger.Batch {
	for _, sent := range o.queue {
		if sent.isUploading && o.canReplaceUpload(sent.Batch, submissions) {
			return sent.Batch
		}
	}
	return nil
}
