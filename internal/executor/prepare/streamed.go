package prepare

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// usage is an amount of uncommitted data.
type usage struct{ byteCount, encapsulationCount int }

// The quotas of a collection's uncommitted batches. A batch over a quota is prepared only when it commits.
var (
	originQuota     = usage{byteCount: 1 << 20, encapsulationCount: 512}
	collectionQuota = usage{byteCount: 8 << 20, encapsulationCount: 4096}
)

const (
	// batchChargeBytes is added to the size of each batch.
	batchChargeBytes = 512
	// A batch that no block adopts is dropped after one to two of expiryInterval.
	expiryInterval = 2 * time.Second
)

func (u usage) addUsage(other usage) usage {
	return usage{u.byteCount + other.byteCount, u.encapsulationCount + other.encapsulationCount}
}

func (u usage) isWithin(quota usage) bool {
	return u.byteCount <= quota.byteCount && u.encapsulationCount <= quota.encapsulationCount
}

// streamedBatch is an uncommitted batch.
type streamedBatch struct {
	*ledger.Batch
	group          group
	encapsulations []seal.Encapsulation
	// chargedOrigin is the origin that the filter named.
	chargedOrigin ledger.NodeID
	isOld         bool
}

func (b *streamedBatch) computeCharge() usage {
	return usage{batchChargeBytes + len(b.Encoded), len(b.encapsulations)}
}

// streamedSet holds a collection's uncommitted batches.
type streamedSet struct {
	batches map[ledger.Hash]*streamedBatch
	// parsed holds them by the address of their first byte, which a delivery that omitted them shares.
	parsed      map[*byte]*ledger.Batch
	expiryTimer node.Timer
	// unopened is in order of arrival.
	unopened []*group
	jobCount int

	originUsage map[ledger.NodeID]usage
	totalUsage  usage
}

func newStreamedSet(env node.Env) *streamedSet {
	s := &streamedSet{
		batches: map[ledger.Hash]*streamedBatch{}, parsed: map[*byte]*ledger.Batch{}, originUsage: map[ledger.NodeID]usage{},
	}
	s.expiryTimer = env.NewTimer(s.expireBatches)
	return s
}

func (s *streamedSet) hasQuotaFor(originID ledger.NodeID, added usage) bool {
	origin, total := s.originUsage[originID].addUsage(added), s.totalUsage.addUsage(added)
	return origin.isWithin(originQuota) && total.isWithin(collectionQuota)
}

func (s *streamedSet) addCharge(origin ledger.NodeID, added usage) {
	s.originUsage[origin], s.totalUsage = s.originUsage[origin].addUsage(added), s.totalUsage.addUsage(added)
}

// removeBatch returns the batch with digest, or nil.
func (s *streamedSet) removeBatch(digest ledger.Hash) *streamedBatch {
	batch := s.batches[digest]
	if batch == nil {
		return nil
	}
	delete(s.batches, digest)
	delete(s.parsed, &batch.Encoded[0])
	charge := batch.computeCharge()
	s.addCharge(batch.chargedOrigin, usage{-charge.byteCount, -charge.encapsulationCount})
	s.unopened = slices.DeleteFunc(s.unopened, func(other *group) bool { return other == &batch.group })
	return batch
}

// AddBatch starts to prepare a non-empty batch whose digest is verified, and which may never be committed.
// It parses the batch on the event loop, since that takes less time than its digest did.
func (s *Stage) AddBatch(received *stream.Batch) {
	set, header := s.streamed, s.lastHeader
	if header == nil || !header.GetRules().HasSessions || set.batches[received.Digest] != nil ||
		!set.hasQuotaFor(received.Origin, usage{byteCount: len(received.Encoded)}) {
		return
	}
	parsed, err := s.Directory.ParseHashedBatch(s.Collection, received.Encoded, received.Digest)
	if err != nil || parsed.IsRecovery || parsed.Section != s.Cluster.Shard && parsed.Section != s.Directory.ShardCount {
		return
	}
	batch := &streamedBatch{Batch: parsed, encapsulations: s.listEncapsulations(header, parsed), chargedOrigin: received.Origin}
	if !set.hasQuotaFor(received.Origin, batch.computeCharge()) {
		return
	}
	set.addCharge(received.Origin, batch.computeCharge())
	batch.group = group{header: header, submissions: appendSubmissions(nil, parsed)}
	set.batches[batch.Digest], set.parsed[&batch.Encoded[0]] = batch, parsed
	set.unopened = append(set.unopened, &batch.group)
	node.StartTimer(set.expiryTimer, expiryInterval)
	s.resolveSessions(&batch.group, batch.encapsulations)
	node.StartTimer(s.startTimer, 0)
}

// expireBatches drops the batches that were already present at its previous call.
func (s *streamedSet) expireBatches() {
	for digest, batch := range s.batches {
		if !batch.isOld {
			batch.isOld = true
			node.StartTimer(s.expiryTimer, expiryInterval)
		} else {
			s.removeBatch(digest).group.cancelLease()
		}
	}
}

// adoptBatch returns a batch of the committed block with header, or nil unless it was prepared as that block requires.
func (s *Stage) adoptBatch(digest ledger.Hash, header *ledger.Header) *streamedBatch {
	batch := s.streamed.removeBatch(digest)
	if batch == nil {
		return nil
	}
	switch g := &batch.group; {
	case g.header.KeyEpoch != header.KeyEpoch || g.header.FormatVersion != header.FormatVersion,
		!g.header.GetAuthorityEpochs().IsEqual(header.AuthorityEpochs):
		g.cancelLease()
		return nil
	case g.awaitsSessions():
		g.lease.SetCommitted(header.Height)
	}
	return batch
}

// listParsedBatches returns, for each batch of a delivery, its parsed form or nil, and the size of those without one.
func (s *streamedSet) listParsedBatches(delivery *wire.Delivery) (parsed []*ledger.Batch, unparsedBytes int) {
	encodedBatches := slices.Concat(delivery.ShardBatches, delivery.CrossBatches)
	parsed = make([]*ledger.Batch, len(encodedBatches))
	for index, encoded := range encodedBatches {
		if len(encoded) > 0 {
			parsed[index] = s.parsed[&encoded[0]]
		}
		if parsed[index] == nil {
			unparsedBytes += len(encoded)
		}
	}
	return parsed, unparsedBytes
}

// startStreamedJob opens some of the batches whose sessions are known.
func (s *Stage) startStreamedJob() {
	set := s.streamed
	if set.jobCount > 0 {
		return
	}
	parts := takeParts(set.unopened, MaxPartSubmissions)
	if len(parts) == 0 {
		return
	}
	set.unopened = slices.DeleteFunc(set.unopened, func(g *group) bool { return g.startedCount == len(g.submissions) })
	s.runJob(&set.jobCount, func() error { return s.prepareParts(parts) }, func() { finishParts(parts) })
}
