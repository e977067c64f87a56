package mempool

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// An upload waits for a peer's upload of the same submission for at most yieldTimeout, or congestedYieldTimeout after congestion.
	yieldTimeout          = 2 * time.Second
	congestedYieldTimeout = 16 * time.Second
	maxNoticesPerPeer     = 64
)

type uploadNotice struct {
	id         ledger.SubmissionID
	receivedAt time.Time
}

// peerUploads records the submissions that the other orderers of this cluster have begun to upload.
// A client sends an unanswered submission to each of them, and they share the links to other members.
type peerUploads struct {
	*member
	noticesByPeer map[ledger.NodeID][]uploadNotice
}

func newPeerUploads(m *member) *peerUploads {
	return &peerUploads{member: m, noticesByPeer: map[ledger.NodeID][]uploadNotice{}}
}

func (p *peerUploads) sendNotice(sent *sentBatch) {
	if sent.submissionID != nil {
		notice := &wire.Batches{UploadingSubmissionId: sent.submissionID}
		p.send(&wire.Message{Body: &wire.Message_Batches{Batches: notice}}, p.clusterPeers...)
	}
}

func (p *peerUploads) addNotice(from ledger.NodeID, id []byte) error {
	if from.Cluster() != p.Self.Cluster() || len(id) != len(ledger.SubmissionID{}) {
		return errors.New("upload notice is from another cluster, or its submission ID has the wrong length")
	}
	notices := p.noticesByPeer[from]
	notices = append(notices[max(len(notices)+1-maxNoticesPerPeer, 0):], uploadNotice{ledger.SubmissionID(id), p.env.Now()})
	p.noticesByPeer[from] = notices
	return nil
}

// shouldYield reports whether sent is to wait for a peer's upload. A faulty peer cannot extend the wait with further notices.
func (p *peerUploads) shouldYield(sent *sentBatch) bool {
	now, timeout := p.env.Now(), yieldTimeout
	if slices.ContainsFunc(p.log.GetCommittee().ListSeats(), func(seat *ledger.Seat) bool { return p.mayHaveBacklog(seat.Cluster) }) {
		timeout = congestedYieldTimeout
	}
	hasNotice := slices.ContainsFunc(p.clusterPeers, func(peer ledger.NodeID) bool {
		return !p.env.IsLinkDown(peer) && slices.ContainsFunc(p.noticesByPeer[peer], func(notice uploadNotice) bool {
			return string(notice.id[:]) == string(sent.submissionID) && timing.GetRemaining(timeout, notice.receivedAt, now) > 0
		})
	})
	if hasNotice && sent.yieldedAt.IsZero() {
		sent.yieldedAt = now
	}
	return hasNotice && timing.GetRemaining(timeout, sent.yieldedAt, now) > 0
}

// mayHaveBacklog reports whether the links to the company of seat were congested within backlogPeriod.
func (p *peerUploads) mayHaveBacklog(seat ledger.ClusterID) bool {
	const backlogPeriod = 90 * time.Second
	return slices.ContainsFunc([]ledger.ClusterID{seat, p.getLaneCluster(seat.Company)}, func(cluster ledger.ClusterID) bool {
		queue := p.uplinks.copyQueues[cluster]
		return queue != nil && queue.wasCongested(backlogPeriod)
	})
}
