package consensus

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const (
	gossipPeriod = 250 * time.Millisecond
	// A round of gossip has more messages than the votes for a block, so its period is at least blocksPerGossip block intervals.
	blocksPerGossip = 6
	// maxGossipBackoff is the most periods between requests to a silent neighbor.
	maxGossipBackoff = 8
)

// progress is how far a voter has come.
type progress struct {
	term, committedHeight uint64
	notarized             Round
}

func (p progress) isBehind(other progress) bool {
	return p.term < other.term || p.committedHeight < other.committedHeight || other.notarized.IsAfter(p.notarized)
}

// neighbor is a voter whose progress this replica tracks until it has caught up.
type neighbor struct {
	id ledger.NodeID
	// known is the neighbor's last stated progress, and sent is the last that it was told.
	known, sent progress
	// silentPeriods counts the periods since its last Status.
	silentPeriods int
	// sentFinalizedHeight is that of the last finalization that it was sent, skippedPeriods ago.
	sentFinalizedHeight uint64
	skippedPeriods      int
}

// gossipState spreads certificates to the neighbors that missed them.
type gossipState struct {
	neighbors []*neighbor
	timer     node.Timer
	// joinRequests tracks the periodic requests of a joining replica.
	joinRequests map[ledger.NodeID]joinRequest
}

type joinRequest struct {
	agePeriods   int
	isUnanswered bool
}

func (r *Replica) initializeGossip() {
	r.gossip.joinRequests = map[ledger.NodeID]joinRequest{}
	for _, peer := range r.listNeighbors() {
		r.gossip.neighbors = append(r.gossip.neighbors, &neighbor{id: peer})
	}
	r.gossip.timer = r.newTimer(r.handleGossipTimeout)
}

func (r *Replica) getProgress() progress {
	return progress{term: r.rules.Term, committedHeight: r.committed.Height, notarized: r.rules.Notarized}
}

func (r *Replica) findNeighbor(id ledger.NodeID) *neighbor {
	for _, n := range r.gossip.neighbors {
		if n.id == id {
			return n
		}
	}
	return nil
}

func (r *Replica) scheduleGossip() {
	period := gossipPeriod
	if !r.IsVoting() {
		period = max(period, catchup.ComputeMinRetryDelay(len(r.Directory.Collections)))
	} else if r.GetBlockInterval != nil {
		period *= min(max(blocksPerGossip*r.GetBlockInterval()/gossipPeriod, 1), maxGossipBackoff)
	}
	node.StartAlignedTimer(r.env, r.gossip.timer, period)
}

func (r *Replica) resumeGossip(peer ledger.NodeID) {
	if n := r.findNeighbor(peer); n != nil {
		n.silentPeriods = 0
		r.scheduleGossip()
	}
	r.requestJoinStatus(peer)
}

// requestCertificates asks the neighbors at once. They may have decided a vote, and no longer repeat their own.
func (r *Replica) requestCertificates() { r.requestStatus(r.listNeighbors()...) }

func (r *Replica) requestStatus(peers ...ledger.NodeID) {
	status := r.buildStatus()
	status.Request = 1
	r.send(&wire.Message{Body: &wire.Message_Status{Status: status}}, peers...)
}

// selectJoinReceivers returns the peers that a joining replica asks in this period. An answer holds certificates and
// incarnations, so those of all other members could fill the downlink, and delay themselves and the missing blocks.
func (r *Replica) selectJoinReceivers() (receivers []ledger.NodeID) {
	isCatchingUp := r.joining.hasQuorum && !r.joining.isCaughtUp && r.IsBehind()
	for _, peer := range r.peers {
		request, duePeriods := r.gossip.joinRequests[peer], 1
		switch {
		case peer.Cluster() == r.Self.Cluster():
		case isCatchingUp:
			duePeriods = 8 * maxGossipBackoff
		case request.isUnanswered:
			duePeriods = maxGossipBackoff
		}
		if request.agePeriods++; request.agePeriods >= duePeriods {
			receivers = append(receivers, peer)
		}
		r.gossip.joinRequests[peer] = request
	}
	return receivers
}

// handleGossipTimeout gossips also before a quorum has answered, since certificates need no trust in their sender.
func (r *Replica) handleGossipTimeout() {
	if r.incarnations.isSaveDue {
		r.incarnations.isSaveDue = false
		r.saveRecord(func() {})
	}
	if r.joining.isRecovering {
		r.recoverFromWitnesses()
	}
	if r.needsAnswers() {
		r.requestJoinStatus(r.selectJoinReceivers()...)
		r.scheduleGossip()
	}
	current := r.getProgress()
	for _, n := range r.gossip.neighbors {
		isLagging := n.known.isBehind(n.sent)
		if r.env.IsLinkDown(n.id) || !isLagging && n.sent == current {
			continue
		}
		r.scheduleGossip()
		// A neighbor that has answered without committing that finalization is fetching, and needs its downlink for that.
		isFetching := n.id.Cluster() != r.Self.Cluster() && n.silentPeriods == 0 &&
			n.known.term == current.term && n.known.committedHeight < n.sentFinalizedHeight
		if n.skippedPeriods++; isFetching && n.skippedPeriods < maxGossipBackoff {
			continue
		}
		n.skippedPeriods = 0
		if n.silentPeriods++; n.silentPeriods > maxGossipBackoff && n.silentPeriods%maxGossipBackoff != 0 {
			continue
		}
		status := r.buildStatus()
		if isLagging {
			status.Request, status.Certificates = 1, r.selectCertificates(n.known)
			n.sentFinalizedHeight = r.finalization.GetHeight()
		}
		n.sent = current
		r.send(&wire.Message{Body: &wire.Message_Status{Status: status}}, n.id)
	}
}

func (r *Replica) buildStatus() *wire.Status {
	return &wire.Status{
		Term: r.rules.Term, CommittedHeight: r.committed.Height,
		NotarizedTerm: r.rules.Notarized.Term, NotarizedHeight: r.rules.Notarized.Height,
		Recovering: r.joining.isRecovering || !r.joining.hasKey,
		SyncedTerm: r.syncedTerm, Salvaged: r.joining.isSalvaged && r.joining.hasKey,
	}
}

// selectCertificates returns the certificates that a voter with the given progress lacks.
func (r *Replica) selectCertificates(peer progress) []*wire.Votes {
	var certificates []*wire.Votes
	if r.finalization.GetHeight() > peer.committedHeight {
		certificates = append(certificates, r.finalization)
	}
	if r.rules.Notarized.IsAfter(peer.notarized) && r.notarization != r.finalization {
		certificates = append(certificates, r.notarization)
	}
	if r.complaint != nil && r.complaint.Term >= max(peer.term, r.rules.Notarized.Term) {
		certificates = append(certificates, r.complaint)
	}
	return certificates
}

func getStatedProgress(status *wire.Status) progress {
	return progress{status.Term, status.CommittedHeight, Round{status.NotarizedTerm, status.NotarizedHeight}}
}

func (r *Replica) answerStatus(from ledger.NodeID, request uint64, stated progress) {
	answer := r.buildStatus()
	answer.AnswerTo, answer.Certificates = request, r.selectCertificates(stated)
	answer.RejoinTerm = r.getRejoinTerm()
	if hasNonce := request > 1; hasNonce {
		answer.Incarnations = r.incarnations.synced
	}
	r.send(&wire.Message{Body: &wire.Message_Status{Status: answer}}, from)
	if n := r.findNeighbor(from); n != nil {
		n.sent = r.getProgress()
	}
}

func (r *Replica) handleStatus(from ledger.NodeID, status *wire.Status) error {
	if len(status.Certificates) > 3 {
		return fmt.Errorf("status with %d certificates", len(status.Certificates))
	}
	if err := r.noteIncarnations(from, status); err != nil {
		return err
	}
	for _, certificate := range status.Certificates {
		if err := r.handleCertificate(certificate); err != nil {
			return err
		}
	}
	if n := r.findNeighbor(from); n != nil {
		stated := getStatedProgress(status)
		n.known, n.silentPeriods = stated, 0
		if stated.isBehind(r.getProgress()) {
			r.scheduleGossip()
		}
	}
	if status.Request != 0 {
		r.answerStatus(from, status.Request, getStatedProgress(status))
	}
	r.noteJoinStatus(from, status)
	r.noteRecoveryStatus(from, status)
	if hasNonce := status.Request > 1; hasNonce {
		r.repeatJoinRequest(from)
	}
	return nil
}
