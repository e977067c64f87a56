package release

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// A record of format 1 keeps its bundle forever, so it holds the queries instead of large pages, and an executor that
// must send the bundle's body again answers them again. That can take long, and another program may give other pages.
// Later formats delete a bundle after a checkpoint, and so store it whole.

// minOmittedBytes exceeds the size of a reply that says "not executed", which may have replaced a page.
const minOmittedBytes = 512

// The reasons why a bundle cannot be rebuilt now. Neither is corruption, which the store's
// checksums report: every executor of a cluster would discard its store at once.
var (
	ErrDependencyBehind = errors.New("a dependency has not stored the position that a query read")
	errPagesDiffer      = errors.New(
		"the stored queries give other pages than before; a program with another query format wrote them",
	)
)

// omitPages stores bundle without the large replies to queries, unless that would save
// little. It modifies bundle. queries are all that the block answered, in order.
func omitPages(record *wire.BlockRecord, bundle *wire.Bundle, answers []apply.Answer, queries []*apply.Answer) {
	if len(queries) == 0 {
		return
	}
	var stored []*wire.StoredQueries
	var largeReplies []*[]byte
	bundleIndex, savedBytes := -1, 0
	for _, a := range answers {
		t := a.Transaction
		if t.Index == 0 {
			bundleIndex++
		}
		if len(queries) == 0 || queries[0].Transaction != t {
			continue
		}
		if queries = queries[1:]; len(stored) == 0 || stored[len(stored)-1].BundleIndex != uint32(bundleIndex) {
			encoded := t.Opened.Submission.Encoded
			stored = append(
				stored,
				&wire.StoredQueries{
					Submission:    encoded,
					FirstPosition: t.Position - uint64(t.Index),
					BundleIndex:   uint32(bundleIndex),
				},
			)
			savedBytes -= len(encoded) + minOmittedBytes
		}
		last := stored[len(stored)-1]
		last.Indexes = append(last.Indexes, uint32(t.Index))
		if reply := &bundle.Submissions[bundleIndex].Replies[t.Index]; len(*reply) >= minOmittedBytes {
			largeReplies, savedBytes = append(largeReplies, reply), savedBytes+len(*reply)
		}
	}
	if savedBytes > 0 {
		for _, reply := range largeReplies {
			*reply = nil
		}
		record.BundleBody, record.Queries = wire.Encode(bundle), stored
	}
}

// restoreBundleBody returns a copy of the body that record's statement covers.
func (b *Builder) restoreBundleBody(record *Record, ends StoredEnds, sessions StoredSessions) ([]byte, error) {
	if len(record.Queries) == 0 {
		return bytes.Clone(record.BundleBody), nil
	}
	var bundle wire.Bundle
	if bundle.UnmarshalVTUnsafe(record.BundleBody) != nil {
		return nil, fmt.Errorf("%w: the stored bundle of block %d", kv.ErrInconsistent, record.ParsedHeader.Height)
	}
	open, err := b.findStoredOpenFunc(record, sessions)
	if err != nil {
		return nil, err
	}
	queries, replies, isValid := b.reopenQueries(record, &bundle, open)
	if !isValid {
		return nil, fmt.Errorf("block %d has a query that this program refuses: %w", record.ParsedHeader.Height, errPagesDiffer)
	}
	if slices.ContainsFunc(queries, func(a *apply.Answer) bool {
		id := ledger.CollectionID(a.Transaction.Body.Query.Collection)
		position, isDependency := record.ParsedHeader.GetVector().FindPosition(id)
		return isDependency && position >= ends[id]
	}) {
		return nil, ErrDependencyBehind
	}
	if err := b.answerQueries(record.ParsedHeader, queries); errors.Is(err, records.ErrBeforeExpiryHorizon) {
		return nil, errBundleDropped
	} else if err != nil {
		return nil, err
	}
	sealer := b.Keys.GetOpener(record.ParsedHeader).NewReplySealer(record.ParsedHeader)
	for index, a := range queries {
		if t := a.Transaction; len(*replies[index]) == 0 {
			outcome := &wire.Outcome{
				Result:              a.Result,
				Position:            a.Position,
				DependencyPositions: record.ParsedHeader.DependencyPositions,
			}
			*replies[index] = sealer.SealReply(t.Opened, t.Index, t.Position, outcome)
		}
	}
	// A different page under the same nonce must never leave the executor.
	body := wire.Encode(&bundle)
	if statement, err := ledger.ParseStatement(
		b.Collection.ID,
		b.Cluster,
		record.BundleStatement,
	); err != nil ||
		statement.CheckBody(body) != nil {
		return nil, fmt.Errorf("block %d: %w", record.ParsedHeader.Height, errPagesDiffer)
	}
	return body, nil
}

// reopenQueries decrypts the stored queries, and returns with each its reply in bundle.
func (b *Builder) reopenQueries(
	record *Record,
	bundle *wire.Bundle,
	open OpenFunc,
) (queries []*apply.Answer, replies []*[]byte, isValid bool) {
	for _, stored := range record.Queries {
		source, err := ledger.ParseSubmission(b.Collection, stored.Submission)
		if err != nil || int(stored.BundleIndex) >= len(bundle.Submissions) {
			return nil, nil, false
		}
		opened, entry := open(source), bundle.Submissions[stored.BundleIndex]
		for _, index := range stored.Indexes {
			if opened == nil || int(index) >= min(len(opened.Transactions), len(entry.Replies)) {
				return nil, nil, false
			}
			t := &plan.Transaction{
				Opened:   opened,
				Index:    int(index),
				Body:     opened.Transactions[index],
				Position: stored.FirstPosition + uint64(index),
			}
			if t.Body == nil || t.Body.Query == nil {
				return nil, nil, false
			}
			queries, replies = append(
				queries,
				&apply.Answer{Transaction: t, Position: t.Position},
			), append(
				replies,
				&entry.Replies[index],
			)
		}
	}
	return queries, replies, true
}

// StoredEnds holds, by superset, the first position that is not stored.
type StoredEnds map[ledger.CollectionID]uint64
