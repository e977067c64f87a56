package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// dependencyLagTimeout is how long a query with Via waits for a position that its
// collection has yet to record, before it asks the dependency itself. It exceeds the freshness bound of a dependency vector.
const dependencyLagTimeout = 2 * time.Second

// queryRun sends the pages of one query.
type queryRun struct {
	owner *Client
	// target orders the pages, which read source.
	target, source *collectionState
	scope          query.Scope
	pageTimeout    time.Duration
	readsMessages  bool
	// dependencyCredential is that of Query.
	dependencyCredential []byte
	// firstCredentialIndex is submission.Draft.FirstCredentialIndex.
	firstCredentialIndex int
	// subject identifies the query in its cursors, and cursor is nil at its start.
	subject string
	cursor  *query.Cursor
	// prefetchers is indexed by shard, and is set if the run will read every page.
	prefetchers []*pagePrefetcher
	// limiter is set if the pages count against a budget. It then sets and removes prefetchers.
	limiter *roundLimiter
}

// startQuery checks selection. kind and argument, a key or a prefix, tell the queries of a collection apart.
func (c *Client) startQuery(ctx context.Context, selection Query, kind, argument string) (*queryRun, error) {
	run := &queryRun{owner: c, pageTimeout: selection.PageTimeout, subject: kind + " " + selection.Collection + " " + argument}
	run.readsMessages, run.dependencyCredential = selection.readsMessages, selection.dependencyCredential
	var err error
	if run.source, err = c.findCollection(ctx, selection.Collection); err == nil {
		if run.target = run.source; selection.Via != "" {
			run.target, err = c.findCollection(ctx, selection.Via)
		}
	}
	if err == nil {
		run.scope = query.Scope{ShardCount: c.engine.directory.ShardCount, Limit: selection.Limit}
		run.scope.Collection, err = run.target.resolveSource(run.source.Name)
	}
	if err == nil && !c.getIdentity().HasCredential(run.target.Collection) {
		err = fmt.Errorf("%w %q", ErrNoCredential, run.target.Name)
		if run.target != run.source && c.parent == nil {
			err = fmt.Errorf("%w; to read via it, issue the profile with --scope %s:%s", err, run.target.Name, run.source.Name)
		}
	}
	if err != nil {
		return nil, &QueryError{Cause: err}
	}
	if selection.At != nil {
		run.scope.Position = new(*selection.At)
	}
	if selection.Limit < 0 {
		return nil, newInvalidQueryError(fmt.Errorf("limit %d is negative", selection.Limit))
	}
	if (selection.Start != "" || selection.End != "" || selection.IsReversed) && !strings.HasPrefix(kind, "scan") {
		return nil, newInvalidQueryError(errors.New("only a scan has a start, an end or a reverse order"))
	}
	if selection.Cursor != "" {
		cursor, err := query.ParseCursor(run.subject, selection.Cursor)
		if err != nil {
			return nil, newInvalidQueryError(err)
		}
		run.cursor = &cursor
	}
	return run, nil
}

// adoptCursorPosition makes a scan or a history continue at the position of its first page.
func (r *queryRun) adoptCursorPosition() error {
	if r.cursor == nil {
		return nil
	}
	if at := r.scope.Position; at != nil && *at != r.cursor.Position {
		return newInvalidQueryError(fmt.Errorf("the cursor is for position %d, not %d", r.cursor.Position, *at))
	}
	r.scope.Position = &r.cursor.Position
	return nil
}

// readRound sends the next round of reader, which must not be complete.
func (r *queryRun) readRound(ctx context.Context, reader query.Reader) ([]query.Row, error) {
	var lagDeadline time.Time
	for retryCount, isCurrent := 0, r.source == r.target; ; retryCount++ {
		answers, err := r.fetchRound(ctx, reader)
		if err != nil {
			return nil, err
		}
		rows, err := reader.AddAnswers(answers)
		if err == nil {
			return rows, nil
		}
		if errors.Is(err, query.ErrReverseScanUnsupported) {
			return nil, newInvalidQueryError(err)
		}
		if retryCount == 0 {
			lagDeadline = time.Now().Add(dependencyLagTimeout)
		}
		if !errors.Is(err, ErrPositionNotReached) || isCurrent {
			return nil, &QueryError{Cause: err}
		}
		if isCurrent = time.Now().After(lagDeadline); isCurrent {
			err = r.observeSource(ctx)
		} else {
			err = r.waitFor(ctx, computeBackoff(retryCount), nil)
		}
		if err != nil {
			return nil, err
		}
	}
}

// observeSource makes later rounds see the current position of the dependency r.source. Until then,
// a position that the query has not found may only be missing from the company's copy.
func (r *queryRun) observeSource(ctx context.Context) error {
	if r.pageTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.pageTimeout)
		defer cancel()
	}
	if _, err := r.owner.getProfileClient().fetchPosition(ctx, r.source); err != nil {
		return &QueryError{Reason: ReasonMinimumNotReached, Cause: cmp.Or(errors.Unwrap(err), ctx.Err())}
	}
	return nil
}

func (r *queryRun) fetchRound(ctx context.Context, reader query.Reader) ([]query.Answer, error) {
	if r.limiter != nil {
		return r.limiter.fetchRound(ctx, r)
	}
	return r.fetchAnswers(ctx, reader.BuildQueries())
}

// waitFor returns after delay, or once interrupt is closed. interrupt may be nil.
func (r *queryRun) waitFor(ctx context.Context, delay time.Duration, interrupt <-chan struct{}) error {
	select {
	case <-interrupt:
		return nil
	case <-time.After(delay):
		return nil
	case <-r.owner.engine.ctx.Done():
		return &QueryError{Cause: ErrClosed}
	case <-ctx.Done():
		return &QueryError{Cause: ctx.Err()}
	}
}

func (r *queryRun) fetchAnswers(ctx context.Context, queries []*wire.Query) ([]query.Answer, error) {
	answers := make([]query.Answer, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	for index := range queries {
		group.Go(func() (err error) {
			if r.prefetchers != nil {
				answers[index], err = r.prefetchers[queries[index].Shard].takeAnswer(ctx, queries[index])
			} else {
				answers[index], err = r.fetchAnswer(ctx, queries[index])
			}
			return err
		})
	}
	return answers, group.Wait()
}

// startPage submits request, which is retried until ctx ends.
func (r *queryRun) startPage(ctx context.Context, request *wire.Query) (awaitedCall, error) {
	if err := query.Validate(request); err != nil {
		return awaitedCall{}, newInvalidQueryError(err)
	}
	// The unique key keeps an orderer from passing off the reply to an earlier, equal query.
	body := &wire.Transaction{IdempotencyKey: []byte(NewIdempotencyKey()), Query: request}
	if r.readsMessages {
		body.Inspection = contract.NewContractInspection(r.dependencyCredential)
	}
	transaction, err := contract.Parse(wire.Encode(body))
	if err != nil {
		return awaitedCall{}, newInvalidQueryError(err)
	}
	pending := &call{ctx: ctx, owner: r.owner, target: r.target, transaction: transaction, reason: ReasonNoReply}
	pending.firstCredentialIndex = r.firstCredentialIndex
	return pending.startAwaited(), nil
}

// fetchAnswer lets any shard answer a query for only the position.
func (r *queryRun) fetchAnswer(ctx context.Context, request *wire.Query) (query.Answer, error) {
	if request.GetOutcome() != nil {
		return r.fetchOutcomeAnswer(ctx, request)
	}
	if get := request.GetGet(); get == nil || len(get.Keys) > 0 {
		return r.fetchShardAnswer(ctx, request)
	}
	return askAnyShard(ctx, r.target, func(ctx context.Context, shard int) (query.Answer, error) {
		moved := proto.CloneOf(request)
		moved.Shard = uint32(shard)
		return r.fetchShardAnswer(ctx, moved)
	})
}

// fetchOutcomeAnswer tries each credential. One must cover what the transaction read, which the query does not declare.
func (r *queryRun) fetchOutcomeAnswer(ctx context.Context, request *wire.Query) (query.Answer, error) {
	answer, err := r.fetchShardAnswer(ctx, request)
	indexes := r.owner.getIdentity().ListCredentials(r.target.Collection, time.Now())
	for _, index := range indexes[min(1, len(indexes)):] {
		if failure, _ := errors.AsType[*QueryError](err); failure == nil || failure.Reason != ReasonUnauthorized || failure.Cause != nil {
			break
		}
		retry := *r
		retry.firstCredentialIndex = index
		answer, err = retry.fetchShardAnswer(ctx, request)
	}
	return answer, err
}

func (r *queryRun) fetchShardAnswer(ctx context.Context, request *wire.Query) (query.Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending, err := r.startPage(ctx, request)
	if err != nil {
		return query.Answer{}, err
	}
	receipt, err := r.waitForPage(ctx, pending)
	if notSent, isNotSent := errors.AsType[*NotSentError](err); isNotSent {
		return query.Answer{}, &QueryError{Cause: notSent.Cause}
	}
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		return query.Answer{}, &QueryError{Reason: unknown.Reason, Cause: unknown.Cause, denial: unknown.denial}
	}
	return r.parseAnswer(receipt)
}

// waitForPage abandons pending after r.pageTimeout. While the page only waits for its share of a block's work, the
// timeout restarts at each certified answer of the shard that a query got none.
func (r *queryRun) waitForPage(ctx context.Context, pending awaitedCall) (*Receipt, error) {
	if r.pageTimeout <= 0 {
		return pending.waitForResult(ctx)
	}
	for timeout := r.pageTimeout; timeout > 0; timeout = time.Until(pending.call.getBudgetShortageTime().Add(r.pageTimeout)) {
		select {
		case result := <-pending.results:
			return result.Receipt, result.Err
		case <-ctx.Done():
			return pending.waitForResult(ctx)
		case <-time.After(timeout):
		}
	}
	pending.call.forgetBudgetShortage()
	pending.call.abandon(context.DeadlineExceeded)
	return pending.waitForResult(ctx)
}

// forgetBudgetShortage keeps a shortage that has ended from being reported as the cause of a timeout.
func (c *call) forgetBudgetShortage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reason == ReasonResultTooLarge || c.reason == ReasonBlockStepsExhausted {
		c.reason = ReasonNoReply
	}
}

// getBudgetShortageTime returns the route's queryShortageAt, or the zero time if the call waits for a dependency.
func (c *call) getBudgetShortageTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if at := c.route.queryShortageAt.Load(); at != nil && c.reason != ReasonMinimumNotReached {
		return *at
	}
	return time.Time{}
}

func (r *queryRun) parseAnswer(receipt *Receipt) (query.Answer, error) {
	if receipt.Reason == ReasonHistoryPruned {
		return query.Answer{}, &QueryError{Reason: receipt.Reason, Cause: r.buildPrunedError(receipt), isRefusal: true}
	}
	if receipt.Reason == ReasonPositionLost {
		return query.Answer{}, &QueryError{Reason: receipt.Reason, Cause: ErrPositionLost, isRefusal: true}
	}
	if receipt.Status != StatusApplied {
		return query.Answer{}, &QueryError{Reason: receipt.Reason, isRefusal: true}
	}
	page := &wire.QueryPage{}
	unmarshalPage := page.UnmarshalVTUnsafe
	if r.limiter != nil {
		// An alias would retain the reply's padding, which the budget does not count.
		unmarshalPage = page.UnmarshalVT
	}
	isValid := len(receipt.Values) == 1 && unmarshalPage(receipt.Values[0].Data) == nil
	for _, block := range page.Blocks {
		_, err := r.source.NewVector(block.AddedDependencies, block.DependencyPositions)
		isValid = isValid && err == nil
	}
	if !isValid {
		return query.Answer{}, &QueryError{Reason: ReasonMalformed, Cause: errors.New("the result is not a valid page")}
	}
	answer := query.Answer{Page: page, LogPosition: receipt.ID.Position}
	if r.readsMessages {
		answer.Receipts = receipt.reply.GetMessage()
	}
	return answer, nil
}

func (r *queryRun) buildID(position uint64, vector ledger.Vector) ID {
	return ID{Collection: r.source.Name, Position: position, target: r.source, vector: vector}
}

// convertOrigin returns zero values for a genesis record.
func (r *queryRun) convertOrigin(row *query.Row) (id ID, author Author, blockTime time.Time) {
	if row.Block == nil {
		return id, author, blockTime
	}
	author.Client, author.Roles = submission.ParseAuthor(string(row.Author.ClientName))
	// An author's company is a member, and a directory has those in the descriptors of its collections.
	author.Company = row.Author.CompanyName
	if company := r.source.getDirectory().FindCompany(ledger.CompanyID(row.Author.Company)); company != nil {
		author.Company = company.Name
	}
	vector, _ := r.source.NewVector(row.Block.AddedDependencies, row.Block.DependencyPositions) // parseAnswer has checked it.
	return r.buildID(row.Position, vector), author, time.Unix(0, row.Block.TimestampNs).UTC()
}
