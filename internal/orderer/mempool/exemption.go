package mempool

import (
	"encoding/binary"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// IsExempt reports whether orderer may vote for a batch without verifying its clients' signatures.
//
// The digest selects exactly f orderers of each cluster, so any 2f+1 votes of a cluster include that of an
// honest orderer which has verified the batch. The origin verifies at admission, and is never selected.
func IsExempt(parameters ledger.Parameters, orderer ledger.NodeID, summary *ledger.BatchSummary) bool {
	candidateCount, rank := parameters.OrdererCount(), orderer.Index()
	if summary.Origin.Cluster() == orderer.Cluster() {
		if summary.Origin == orderer {
			return false
		}
		candidateCount--
		if rank > summary.Origin.Index() {
			rank--
		}
	}
	offset := int(binary.BigEndian.Uint16(summary.Digest[:]))
	return (rank+offset)%candidateCount < parameters.OrdererFaults
}

func (m *member) isExempt(batch *ledger.Batch) bool {
	return IsExempt(m.Directory.Parameters, m.Self, &batch.BatchSummary)
}

// mayOmitVerification reports whether this voter is exempt for batch, or expects its certificate.
func (m *member) mayOmitVerification(batch *ledger.Batch) bool {
	return m.isExempt(batch) || m.expectsCertificate(batch)
}

// isPostponed reports whether the pool holds e's body, and has not started to verify it because of mayOmitVerification.
func (e *entry) isPostponed() bool { return e.state == stateVerifying && len(e.verifiers) == 0 }

// getPostponementTimeout takes Replica.GetLeaderTimeout, which scans the requests of all members' orderers. A scan of the queue calls that once.
func (p *pool) getPostponementTimeout(leaderTimeout time.Duration) time.Duration {
	return leaderTimeout/2 + p.log.GetBlockInterval()
}

// canPostpone reports whether this voter expects a certificate for e, or is exempt from verifying it and has no need to propose or forward it yet.
// Both need a verdict: a forged batch would otherwise cost an honest leader its term.
func (p *pool) canPostpone(e *entry, timeout time.Duration) bool {
	leader := p.log.GetLeader()
	return (p.isExempt(e.body) && leader != p.Self || p.expectsCertificate(e.body)) && !e.isUrgent && !p.env.IsLinkDown(leader) &&
		timing.GetRemaining(timeout, e.since, p.env.Now()) > 0
}

// verifyPostponed starts to verify the entries that can no longer be postponed.
func (p *pool) verifyPostponed() {
	timeout := p.getPostponementTimeout(p.replica.GetLeaderTimeout())
	for _, e := range p.queue {
		if e.isPostponed() && !p.canPostpone(e, timeout) {
			e.verifiers = append(e.verifiers, e.account)
			p.verification.addBatches(e.account, []*ledger.Batch{e.body})
		}
	}
}
