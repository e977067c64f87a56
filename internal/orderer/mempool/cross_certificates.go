package mempool

import (
	"pinegate.example/cordon/internal/ledger"
)

// The cross section of a private collection grows with the shards, and the seat does not. The cluster of a large cross-shard
// batch therefore verifies it, and names it in its availability votes. A voter that has that certificate verifies no signature
// of the batch. Such a vote promises no copy, and nothing waits for it for long. See docs/internals/batches.md.

// minCertifiedSubmissions is the number of signatures that cost a voter more than the batch's part of a certificate.
const minCertifiedSubmissions = 6

// canCertify reports whether the votes of its origin's cluster may cover a cross-shard batch.
func (m *member) canCertify(summary *ledger.BatchSummary) bool {
	return summary.Section == m.Directory.ShardCount && m.log.GetCommitted().GetRules().CertifiesCrossBatches && m.isRemoteCluster(summary.Origin.Cluster())
}

// expectsCertificate reports whether an honest origin asks its cluster to certify batch.
func (m *member) expectsCertificate(batch *ledger.Batch) bool {
	return len(batch.Submissions) >= minCertifiedSubmissions && m.isLarge(&batch.BatchSummary) && m.canCertify(&batch.BatchSummary)
}

// holdForVote is storeBatch for a cross-shard batch, which stays in memory until this orderer has voted for it.
func (p *shardPool) holdForVote(batch *ledger.Batch, ancestors chain) *heldBatch {
	owner := holderAccount{batch.Origin, batch.Origin}
	if !ancestors.isWorthKeeping(&batch.BatchSummary) || p.heldByDigest[batch.Digest] != nil || p.isAccountFull(owner) || !p.log.CanVouch() {
		return nil
	}
	held := &heldBatch{Batch: batch, account: owner, isDurable: true, isAccepted: batch.Origin == p.Self || p.isExempt(batch)}
	p.insert(held)
	return held
}

func (p *shardPool) isHeldForVote(held *heldBatch) bool {
	return held.Section == p.Directory.ShardCount
}

// applyCrossCertificate treats e as verified if it has a body, and the collector has its complete certificate.
func (p *pool) applyCrossCertificate(e *entry, scan *readScan) {
	if e == nil || e.state != stateVerifying || !p.expectsCertificate(e.body) {
		return
	}
	if held := p.votes.certificateByHash[computeSummaryHash(e.EncodeSummary())]; held != nil && p.isComplete(held, scan.chain) {
		e.certificate = held
		p.updateState(e, scan)
	}
}
