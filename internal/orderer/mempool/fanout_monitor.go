package mempool

import (
	"math/bits"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// fanoutDistrustPeriod is how long the leader itself sends an account's bodies after voters have lacked one.
const fanoutDistrustPeriod = 30 * time.Second

// NoteBatchRequest takes the digests of proposed batches that a voter lacks. If f+1 voters of
// one cluster lack a batch, its sender's claim to have fanned it out was false or came too early.
func (m *Mempool) NoteBatchRequest(voter ledger.NodeID, digests []byte) {
	if m.pool == nil || len(digests) > ledger.MaxBatchesPerBlock*len(ledger.Hash{}) {
		return
	}
	for digest := range ledger.SplitDigests(digests) {
		e := m.pool.entryByDigest[digest]
		if e == nil {
			continue
		}
		if e.requesters == nil {
			e.requesters = map[ledger.ClusterID]uint32{}
		}
		e.requesters[voter.Cluster()] |= 1 << voter.Index()
		if e.isInLane {
			m.pool.noteLaneRequest(e)
		} else if bits.OnesCount32(e.requesters[voter.Cluster()]) > m.Directory.OrdererFaults {
			m.pool.distrustedAt[e.account] = m.env.Now()
		}
	}
}

// isAtEveryVoter reports whether the leader may assume that the other voters get e's body without it.
func (p *pool) isAtEveryVoter(e *entry) bool {
	if e.isInLane {
		return !p.isLaneDistrusted(e)
	}
	return e.isFannedOut && p.isLarge(e.BatchSummary) &&
		timing.GetRemaining(fanoutDistrustPeriod, p.distrustedAt[e.account], p.env.Now()) == 0
}
