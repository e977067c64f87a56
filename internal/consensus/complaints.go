package consensus

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// complaintLifetime keeps unrelated timeouts of a long term from adding up to f+1.
const complaintLifetime = 4 * time.Second

// receivedComplaint is the last complaint that a voter sent to this one.
type receivedComplaint struct {
	term       uint64
	receivedAt time.Time
}

// noteComplaint needs no signature, since the link authenticates voter and nothing is passed on.
func (r *Replica) noteComplaint(voter ledger.NodeID, term uint64) {
	r.receivedComplaints[voter] = receivedComplaint{term, r.env.Now()}
	r.joinComplaints()
}

// joinComplaints complains if f+1 voters of this voter's cluster, or of the leader's, just have. One of them is
// honest. Otherwise a leader could stay by serving just enough voters promptly, and only its own cluster can
// compare it with orderers at the same site. A member with too many faults can end only its own leaders' terms.
func (r *Replica) joinComplaints() {
	if timing.GetRemaining(complaintLifetime, r.complainedAt, r.env.Now()) > 0 || r.isAwaitingOwnDisk() || r.isDelayingQuorum() {
		return
	}
	if max(r.countComplaints(r.Self.Cluster()), r.countComplaints(r.GetLeader().Cluster())) > r.committee.faults {
		r.Complain()
	}
}

// isAwaitingOwnDisk reports whether this voter's syncs alone would delay the term's first commit beyond the timeout of
// voters with fast disks. If they need its votes, joining their complaints would end every term before that commit.
// Its progress timer runs until then, so it still complains about a leader that fails.
func (r *Replica) isAwaitingOwnDisk() bool {
	return r.rules.Term > r.getCommittedTerm() && r.timeouts.getSyncTimeout() > r.timeouts.getLeaderTimeout()
}

// isDelayingQuorum reports whether every quorum needs this voter, and its lack of CPU time alone can exceed the others' timeouts.
// Another leader would then do no better, and each new term would add to its work. Its own timeouts, which include its lateness, still run.
func (r *Replica) isDelayingQuorum() bool {
	leader := r.GetLeader()
	return r.GetPeakLateness != nil && r.GetPeakLateness() > minRelayTimeout && r.needsEveryConnectedVoter() && leader != r.Self && !r.env.IsLinkDown(leader)
}

// needsEveryConnectedVoter reports whether f voters of this cluster are disconnected.
func (r *Replica) needsEveryConnectedVoter() bool {
	downCount := 0
	for index := range r.committee.getClusterSize() {
		if r.env.IsLinkDown(r.Self.Cluster().Orderer(index)) {
			downCount++
		}
	}
	return downCount > 0 && downCount >= r.committee.faults
}

func (r *Replica) countComplaints(cluster ledger.ClusterID) (count int) {
	now := r.env.Now()
	for index := range r.committee.getClusterSize() {
		complaint := r.receivedComplaints[cluster.Orderer(index)]
		if complaint.term == r.rules.Term && timing.GetRemaining(complaintLifetime, complaint.receivedAt, now) > 0 {
			count++
		}
	}
	return count
}
