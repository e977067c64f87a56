package release

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// ReadsEarlierBlocks reports whether the reply to one of answers can be sealed only once all blocks before header are stored.
func ReadsEarlierBlocks(header *ledger.Header, answers []apply.Answer) bool {
	return slices.ContainsFunc(answers, func(a apply.Answer) bool {
		return isOpenQuery(a) || hasStoredVector(a.Position, header)
	})
}

// A block's replies wait for the last of them, so several goroutines seal those of a large block.
const (
	maxSealingGoroutines   = 6
	minRepliesPerGoroutine = 192
)

// replyBuffers holds the sealed replies of one block until its bundle is encoded.
type replyBuffers struct {
	// encoded has one buffer for each goroutine. They back replies, which is aligned with the block's answers.
	encoded [maxSealingGoroutines][]byte
	// ids backs the submission IDs of entries.
	ids     []byte
	replies [][]byte
	entries []wire.SubmissionReplies
	bundle  wire.Bundle
}

var replyBufferPool = sync.Pool{New: func() any { return new(replyBuffers) }}

// Bundle is the replies of one block on their way to a signed release. One job at a time may use it.
type Bundle struct {
	builder *Builder
	block   *plan.Block
	// budget is set in a block with queries. It is applied again, since their pages were not known during execution.
	budget *apply.Budget
	// buffers is set from the first reply until Sign.
	buffers *replyBuffers
	// stored has the bundle's fields of the block record, after Sign.
	stored wire.BlockRecord
}

// NewBundle returns the empty bundle of block.
func (b *Builder) NewBundle(block *plan.Block) *Bundle {
	return &Bundle{builder: b, block: block}
}

// SealReplies seals those of the block's first answers that are not sealed yet. They must include no open query.
func (b *Bundle) SealReplies(answers []apply.Answer) error {
	if b.buffers == nil {
		b.buffers = replyBufferPool.Get().(*replyBuffers)
		b.buffers.reset()
	}
	sealedCount := len(b.buffers.replies)
	b.buffers.replies = slices.Grow(b.buffers.replies, len(answers)-sealedCount)[:len(answers)]
	answers, replies := answers[sealedCount:], b.buffers.replies[sealedCount:]
	partCount := min(len(answers)/minRepliesPerGoroutine, maxSealingGoroutines)
	// The budget and the reads of the store need the order of the answers.
	if partCount <= 1 || b.budget != nil || ReadsEarlierBlocks(b.block.Header, answers) {
		return b.sealPart(0, answers, replies)
	}
	var group errgroup.Group
	for part := range partCount {
		start, end := part*len(answers)/partCount, (part+1)*len(answers)/partCount
		group.Go(func() error { return b.sealPart(part, answers[start:end], replies[start:end]) })
	}
	return group.Wait()
}

func (b *replyBuffers) reset() {
	for part := range b.encoded {
		b.encoded[part] = b.encoded[part][:0]
	}
	b.ids, b.replies = b.ids[:0], b.replies[:0]
}

// sealPart sets replies, which is aligned with answers. It may run at the same time as a call with another part.
func (b *Bundle) sealPart(part int, answers []apply.Answer, replies [][]byte) error {
	if len(answers) == 0 {
		return nil
	}
	header, encoded := b.block.Header, b.buffers.encoded[part]
	sealer := b.builder.Keys.GetOpener(header).NewReplySealer(header)
	var outcome wire.Outcome
	for index, answer := range answers {
		if b.budget != nil {
			b.budget.ChargeReply(&answer)
		}
		outcome.Result, outcome.Position = answer.Result, answer.Position
		if err := b.builder.setDependencyPositions(&outcome, header); err != nil {
			return err
		}
		t, start := answer.Transaction, len(encoded)
		encoded = sealer.AppendReply(encoded, t.Opened, t.Index, t.Position, &outcome)
		replies[index] = encoded[start:]
	}
	b.buffers.encoded[part] = encoded
	return nil
}

// Sign completes the bundle with all of the block's answers, and returns the message with this
// executor's share. sequence is the bundle's release number. See ReadsEarlierBlocks.
func (b *Bundle) Sign(answers []apply.Answer, sequence uint64) (*wire.Message, error) {
	queries, statement := listOpenQueries(answers), b.builder.newStatement(b.block.Header, sequence)
	if len(queries) > 0 {
		b.budget = new(apply.NewReplyBudget(b.block))
		err := b.builder.answerQueries(b.block.Header, queries)
		if err == nil {
			statement.MessageRoot, err = b.builder.attestMessages(b.block.Header, queries)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := b.SealReplies(answers); err != nil {
		return nil, err
	}
	bundle := b.buffers.groupReplies(answers)
	body := submission.BuildBundle(bundle, statement)
	b.stored.BundleStatement, b.stored.BundleBody = wire.Encode(statement), body
	if !b.block.Header.GetRules().StoresBundlesSeparately {
		omitPages(&b.stored, bundle, answers, queries)
	}
	replyBufferPool.Put(b.buffers)
	b.buffers = nil
	return b.builder.signRelease(b.stored.BundleStatement, body), nil
}

// groupReplies relies on a slice holding every transaction of the submissions that its shard answers.
func (b *replyBuffers) groupReplies(answers []apply.Answer) *wire.Bundle {
	if len(answers) == 0 {
		// A statement without replies is a checkpoint, so the bundle has an empty reply that belongs to no submission.
		var id ledger.SubmissionID
		return &wire.Bundle{Submissions: []*wire.SubmissionReplies{{SubmissionId: id[:], Replies: [][]byte{{}}}}}
	}
	b.entries, b.bundle.Submissions = slices.Grow(b.entries[:0], len(answers))[:len(answers)], b.bundle.Submissions[:0]
	for index, answer := range answers {
		if t := answer.Transaction; t.Index == 0 {
			id, entry := t.Opened.GetID(), &b.entries[index]
			b.ids = append(b.ids, id[:]...)
			entry.SubmissionId, entry.Replies = b.ids[len(b.ids)-len(id):], b.replies[index:][:len(t.Opened.Transactions)]
			b.bundle.Submissions = append(b.bundle.Submissions, entry)
		}
	}
	return &b.bundle
}

// hasStoredVector reports whether the dependency vector of an answer's position is that of a block before header.
func hasStoredVector(position uint64, header *ledger.Header) bool {
	return position != 0 && position < header.FirstPosition && len(header.DependencyPositions) > 0
}

// setDependencyPositions completes the transaction ID. That of a retry may be from a block before header.
func (b *Builder) setDependencyPositions(outcome *wire.Outcome, header *ledger.Header) (err error) {
	outcome.DependencyPositions = header.DependencyPositions
	if !hasStoredVector(outcome.Position, header) {
		return nil
	}
	outcome.DependencyPositions, err = b.loadDependencyPositions(outcome.Position, header)
	if errors.Is(err, errOutcomePruned) {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_HISTORY_PRUNED}
		outcome.Position, outcome.DependencyPositions, err = 0, header.DependencyPositions, nil
	}
	return err
}

// loadDependencyPositions returns the vector of an outcome record's position, in a block before header, or errOutcomePruned.
func (b *Builder) loadDependencyPositions(position uint64, header *ledger.Header) ([]uint64, error) {
	if len(header.Dependencies) == 0 {
		return nil, nil
	}
	loader := apply.Loader{Store: b.Store, Collection: b.Collection.ID}
	if header.VersionRetention != nil && header.GetRules().KeepsPrunedStatus {
		horizon, err := loader.LoadHorizon(header.FirstPosition - 1)
		if err != nil {
			return nil, err
		}
		// The result must not depend on whether this executor still has that block.
		if position <= horizon.GetEarliest().GetPosition() {
			positions, err := loader.LoadKeptVector(position, header)
			if err == nil && positions == nil {
				err = errOutcomePruned
			}
			return positions, err
		}
	}
	stamp, err := b.Store.GetDependencyVector(uint64(b.Collection.ID), position)
	if err == nil {
		err = (&stampResolver{builder: b, collection: b.Collection}).resolveStamp(stamp)
	}
	positions := stamp.GetDependencyPositions()
	if err == nil && (len(positions) < len(b.Collection.Dependencies) || len(positions) > len(header.Dependencies)) {
		return nil, fmt.Errorf("%w: dependency vector of position %d", kv.ErrInconsistent, position)
	}
	return positions, err
}
