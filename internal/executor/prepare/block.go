package prepare

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Block is one filter's copy of a committed block, on its way to a plan.
type Block struct {
	stage   *Stage
	header  *ledger.Header
	encoded *wire.Delivery
	// parsed holds the batches of encoded that were streamed, and nil for the others.
	parsed []*ledger.Batch

	isVerifying, isVerified, isReady, isCanceled bool
	invalid                                      error

	// The other fields are set once the copy is verified. Each of batches aliases a group's submissions.
	groups          []*group
	batches         [][]plan.Submission
	shardBatchCount int
	// encapsulations has the distinct ones of all groups.
	encapsulations []seal.Encapsulation
	// inlineParts is what Plan has to open.
	inlineParts []part
}

// AddBlock starts to prepare encoded, whose header the caller has parsed and has the keys for.
// The caller bounds the blocks that it has added and not yet executed, and sets isUrgent for the first few of them.
// The result may already be verified, ready or invalid.
func (s *Stage) AddBlock(header *ledger.Header, encoded *wire.Delivery, isUrgent bool) *Block {
	b := &Block{stage: s, header: header, encoded: encoded}
	parsed, unparsedBytes := s.streamed.listParsedBatches(encoded)
	b.parsed = parsed
	if isUrgent && unparsedBytes <= maxInlineParsedBytes && !s.hasInvalidCopy {
		b.finishVerification(b.verifyCopy())
	}
	index := len(s.blocks)
	for index > 0 && s.blocks[index-1].header.Height > header.Height {
		index--
	}
	s.blocks = slices.Insert(s.blocks, index, b)
	s.startJobs()
	return b
}

// GetError returns why the copy is invalid, which is the fault of its sender, or nil.
func (b *Block) GetError() error { return b.invalid }

// IsReady reports whether Plan may be called.
func (b *Block) IsReady() bool { return b.isReady }

// AwaitsSessions reports whether b, which may be nil, is verified and waits for the cluster's other executors.
func (b *Block) AwaitsSessions() bool {
	return b != nil && slices.ContainsFunc(b.groups, (*group).awaitsSessions)
}

// GetEncapsulations returns the header and the immutable encapsulations of b, or nil if b is nil or unverified.
func (b *Block) GetEncapsulations() (*ledger.Header, []seal.Encapsulation) {
	if b == nil || !b.isVerified {
		return nil, nil
	}
	return b.header, b.encapsulations
}

// Cancel stops the preparation of b, which may be nil.
func (b *Block) Cancel() {
	if b == nil {
		return
	}
	b.isCanceled = true
	for _, g := range b.groups {
		g.cancelLease()
	}
}

func (s *Stage) startVerification(b *Block) {
	b.isVerifying = true
	var delivery *ledger.Delivery
	var invalid error
	s.runJob(&s.blockJobCount, func() error {
		delivery, invalid = b.verifyCopy()
		return nil
	}, func() { b.finishVerification(delivery, invalid) })
}

// verifyCopy may run in a job.
func (b *Block) verifyCopy() (*ledger.Delivery, error) {
	return b.stage.Directory.VerifyDelivery(b.stage.Collection, b.stage.Cluster, b.header, b.encoded, b.parsed...)
}

func (b *Block) finishVerification(delivery *ledger.Delivery, invalid error) {
	s := b.stage
	if invalid != nil {
		b.invalid, s.hasInvalidCopy = invalid, true
	} else if !b.isCanceled {
		s.lastHeader = b.header
		b.isVerified, b.shardBatchCount = true, len(delivery.ShardBatches)
		s.assignGroups(b, slices.Concat(delivery.ShardBatches, delivery.CrossBatches))
		b.encapsulations = removeDuplicates(b.encapsulations)
	}
}

// assignGroups adopts the streamed ones of a verified block's batches, and puts all others in one new group.
func (s *Stage) assignGroups(b *Block, batches []*ledger.Batch) {
	b.batches = make([][]plan.Submission, len(batches))
	var remainingBatches []*ledger.Batch
	remainingCount := 0
	for index, batch := range batches {
		if adopted := s.adoptBatch(batch.Digest, b.header); adopted != nil {
			b.groups, b.batches[index] = append(b.groups, &adopted.group), adopted.group.submissions
			b.encapsulations = append(b.encapsulations, adopted.encapsulations...)
		} else {
			remainingBatches, remainingCount = append(remainingBatches, batch), remainingCount+len(batch.Submissions)
		}
	}
	if remainingCount == 0 {
		return
	}
	remaining := &group{header: b.header, submissions: make([]plan.Submission, 0, remainingCount)}
	for index, batch := range batches {
		if b.batches[index] == nil {
			start := len(remaining.submissions)
			remaining.submissions = appendSubmissions(remaining.submissions, batch)
			b.batches[index] = remaining.submissions[start:]
		}
	}
	encapsulations := s.listEncapsulations(b.header, remainingBatches...)
	b.groups, b.encapsulations = append(b.groups, remaining), append(b.encapsulations, encapsulations...)
	s.resolveSessions(remaining, encapsulations)
	if remaining.awaitsSessions() {
		remaining.lease.SetCommitted(b.header.Height)
	}
}

// canOpenInline reports whether b has all its sessions, no running job, and little left to open.
func (b *Block) canOpenInline() bool {
	transactionCount := uint32(0)
	for _, g := range b.groups {
		if g.awaitsSessions() || g.finishedCount < g.startedCount {
			return false
		}
		for _, entry := range g.submissions[g.startedCount:] {
			if transactionCount += entry.Source.Envelope.TransactionCount; transactionCount > maxInlineTransactions {
				return false
			}
		}
	}
	return true
}

// Plan returns the plan of a ready block. It must be called once, in a job.
func (b *Block) Plan() *plan.Block {
	s := b.stage
	s.openParts(b.inlineParts)
	scope := plan.Scope{
		Company: s.Cluster.Company, Shard: s.Cluster.Shard, ShardCount: s.Directory.ShardCount,
		HasFormat1Outcomes: s.Collection.Format == ledger.Format1,
	}
	local, cross := slices.Concat(b.batches[:b.shardBatchCount]...), slices.Concat(b.batches[b.shardBatchCount:]...)
	return plan.NewBlock(scope, b.header, local, cross, b.encapsulations)
}

// ListAnnouncements returns the encapsulations that the block's clients will use later. It follows Plan in its job.
func (b *Block) ListAnnouncements() (list []seal.Encapsulation) {
	for _, batch := range b.batches {
		for _, entry := range batch {
			if encapsulation, found := entry.Opened.GetAnnouncedEncapsulation(); found {
				list = append(list, encapsulation)
			}
		}
	}
	return list
}

// PrefetchRemainder prefetches for the submissions that Plan opened. It is for a job that will not execute the block.
func (b *Block) PrefetchRemainder() error { return b.stage.prefetchParts(b.inlineParts) }
