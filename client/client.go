package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/wire"
)

// RetryWindow is how long after its first send a transaction is retried or can be
// resolved: 24 hours. Executors remember an idempotency key for longer.
const RetryWindow = ledger.RetryPeriod

// DefaultQueueLimit is the default of WithQueueLimit.
const DefaultQueueLimit = 100_000

// Option configures Open.
type Option func(*options)

type options struct {
	queueLimit int
	keyLease   time.Duration
	dial       dialFunc
}

// WithQueueLimit bounds the transactions that await an outcome in each
// shard of a collection. One more is not sent, with ErrQueueFull.
func WithQueueLimit(transactionCount int) Option {
	return func(o *options) { o.queueLimit = transactionCount }
}

// Client submits transactions under one identity. It is safe for concurrent use.
type Client struct {
	engine   *engine
	identity atomic.Pointer[clientIdentity]
	// refresher is nil for the result of WithUser, which uses its parent's.
	refresher *refresher
	// ownsEngine is set for the result of Open.
	ownsEngine bool
	isClosed   atomic.Bool
	// hasClaims is set once accounts has had a positionClaim. The result of WithUser uses its parent's.
	hasClaims atomic.Bool
	accounts  *accountTable
	messages  messageBatchers
	// parent and user are set for the result of WithUser.
	parent *Client
	user   *wire.User
}

// Open returns the client of a profile file. It connects to an orderer on first use.
//
// The client learns the addresses of moved orderers and, if the profile follows, its company's later collections.
// It stores those in profilePath + ".supplement" if it can, and never writes the profile.
func Open(profilePath string, opts ...Option) (*Client, error) {
	profile, err := loadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	settings := options{queueLimit: DefaultQueueLimit, keyLease: DefaultKeyLease, dial: dialOrderer}
	for _, apply := range opts {
		apply(&settings)
	}
	if settings.queueLimit < 1 {
		return nil, fmt.Errorf("queue limit %d is below 1", settings.queueLimit)
	}
	if settings.keyLease < 0 {
		return nil, fmt.Errorf("key lease %s is negative", settings.keyLease)
	}
	shared, err := newEngine(proto.CloneOf(profile.ClientProfile), settings)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", profilePath, err)
	}
	client, err := newClient(shared, profile.ClientProfile)
	if err != nil {
		shared.close()
		return nil, fmt.Errorf("profile %s: %w", profilePath, err)
	}
	client.ownsEngine, client.refresher = true, newRefresher(client, profilePath, profile)
	shared.refresher = client.refresher
	shared.goroutines.Go(client.refresher.followUpdates)
	return client, nil
}

func loadProfile(path string) (*supplement.Profile, error) {
	issued, err := config.LoadClientProfile(path)
	if err != nil {
		return nil, err
	}
	return supplement.NewProfile(issued).LoadFile(path), nil
}

// WithProfile returns a client for another identity of the same company. It shares
// c's connections, TLS certificate, directory, queue limits and verified bundles,
// so the profile may cover only collections that the opened one may use or read.
// It learns a later collection only if the opened one follows too.
func (c *Client) WithProfile(profilePath string) (*Client, error) {
	profile, err := loadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	if ledger.CompanyID(profile.Company) != c.engine.company.ID ||
		!bytes.Equal(profile.GetDirectory().GetParameters().GetConsortiumId(), c.engine.directory.ConsortiumID) {
		return nil, fmt.Errorf("profile %s is not of company %q in this consortium; use Open", profilePath, c.engine.company.Name)
	}
	if slices.ContainsFunc(profile.Credentials, c.engine.exceedsScope) {
		return nil, fmt.Errorf("profile %s covers a collection that the opened profile does not; open the one with more collections first", profilePath)
	}
	client, err := newClient(c.engine, profile.ClientProfile)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", profilePath, err)
	}
	client.refresher = newRefresher(client, profilePath, profile)
	return client, nil
}

// exceedsScope reports whether signed covers a collection for which the orderers refuse the engine's certificate.
func (e *engine) exceedsScope(signed *wire.SignedCredential) bool {
	var credential wire.Credential
	return len(e.hidden) > 0 && credential.UnmarshalVT(signed.GetCredential()) == nil &&
		slices.ContainsFunc(append(credential.ReadableDependencies, credential.Collection), func(id uint64) bool { return e.hidden[ledger.CollectionID(id)] })
}

func newClient(shared *engine, profile *wire.ClientProfile) (*Client, error) {
	if err := submission.CheckProfileFormat(profile); err != nil {
		return nil, err
	}
	identity, err := submission.NewIdentity(shared.directory.Suite, profile.SigningSeed, profile.Credentials)
	if err != nil {
		return nil, err
	}
	client := &Client{engine: shared, accounts: &accountTable{}}
	client.identity.Store(&clientIdentity{own: identity})
	return client, nil
}

// Close makes c refuse new transactions. For the result of Open it also closes the
// connections, and ends the pending transactions of all clients that share them as
// not sent or unknown. It must not be called from a callback.
func (c *Client) Close() error {
	c.isClosed.Store(true)
	if c.ownsEngine {
		c.engine.close()
	}
	return nil
}

// GetCompany returns the name of the client's company.
func (c *Client) GetCompany() string { return c.engine.company.Name }

// GetShardCount returns the number of shards of every collection.
func (c *Client) GetShardCount() int { return c.engine.directory.ShardCount }

// ListCollections returns the sorted names of the collections that the profile knows, or in which a user has a prefix.
func (c *Client) ListCollections() []string {
	collections := c.engine.getCatalog().collections
	return slices.DeleteFunc(slices.Sorted(maps.Keys(collections)), func(name string) bool { return !c.canSee(collections[name]) })
}

// CanUse reports whether c has a credential for collection, and so can send transactions and queries to it.
func (c *Client) CanUse(collection string) bool {
	_, err := c.findTarget(c.engine.ctx, collection)
	return err == nil
}

// DependsOn reports whether dependency is larger than collection, so that collection can read it.
func (c *Client) DependsOn(collection, dependency string) bool {
	return c.learnUntil(c.engine.ctx, func() bool {
		target := c.engine.getCatalog().collections[collection]
		return target != nil && target.findSuperset(c.engine.directory.ComputeCollectionID(dependency)) != nil
	})
}

// CountInvalidReceipts returns how many answers failed verification since Open, over
// all clients that share c's connections. Each was discarded, and shows a faulty orderer.
func (c *Client) CountInvalidReceipts() uint64 { return c.engine.invalidReceiptCount.Load() }

// ObservePosition makes c's later reads of collection as a dependency see at least
// position. A client observes its own receipts; use this for each entry of another client's ID.
//
// If such reads wait for 2 s, c queries collection. If that had not reached position, they end with
// ErrPositionNotReached, and c forgets position. A collection outside the profile's scope gives ErrUnknownCollection.
func (c *Client) ObservePosition(collection string, position uint64) error {
	target, err := c.findCollection(c.engine.ctx, collection)
	if err == nil && c.engine.hidden[target.ID] {
		err = fmt.Errorf("%w %q: the profile may neither use nor read it", ErrUnknownCollection, collection)
	}
	if err == nil {
		c.getAccount(target).addClaim(target, position)
		c.getProfileClient().hasClaims.Store(true)
	}
	return err
}

// findKnownCollection returns nil unless c already knows the named collection.
func (c *Client) findKnownCollection(name string) *collectionState {
	if target := c.engine.getCatalog().collections[name]; target != nil && c.canSee(target) {
		return target
	}
	return nil
}

// findCollection waits for a refresh only if c does not know the named collection.
func (c *Client) findCollection(ctx context.Context, name string) (*collectionState, error) {
	if c.learnCollection(ctx, name); c.findKnownCollection(name) != nil {
		return c.findKnownCollection(name), nil
	}
	return nil, fmt.Errorf("%w %q: the profile has %s", ErrUnknownCollection, name, strings.Join(c.ListCollections(), ", "))
}

// Submit sends transaction and retries until it has a receipt, ctx ends or
// RetryWindow passes. A refusal is a receipt, not an error: check Receipt.Status.
// The error is a *NotSentError or an *UnknownError. Submit returns earlier only for
// a Reason that retries have not removed or cannot, such as ReasonUnauthorized.
func (c *Client) Submit(ctx context.Context, transaction Transaction) (*Receipt, error) {
	pending, err := c.newCall(ctx, transaction)
	if err != nil {
		return nil, &NotSentError{Cause: err}
	}
	if err := pending.runChecks(c.listPositionChecks(pending.target, transaction.Operations)); err != nil {
		return nil, err
	}
	next := pending.buildFilePurge()
	receipt, err := pending.waitForResult()
	return next.continueAfter(ctx, receipt, err)
}

// SubmitAsync is Submit without waiting. It does not retain transaction, and calls
// done exactly once, possibly before it returns. done runs on a shared goroutine and
// must not block. The end of ctx is noticed within about 100 ms, or 25 ms per
// thousand transactions that are pending in the same shard of the collection.
func (c *Client) SubmitAsync(ctx context.Context, transaction Transaction, done func(Result)) {
	if !c.mayLearnFor(transaction) {
		c.startAsync(ctx, transaction, done)
		return
	}
	if c.engine.learningCallCount.Add(1) > c.engine.queueLimit {
		c.engine.learningCallCount.Add(-1)
		done(Result{Err: &NotSentError{Cause: ErrQueueFull}})
		return
	}
	transaction.Operations = slices.Clone(transaction.Operations)
	for index := range transaction.Operations {
		operation := &transaction.Operations[index]
		operation.value, operation.destinations = bytes.Clone(operation.value), slices.Clone(operation.destinations)
	}
	c.engine.resolvers.addResolvers(1)
	go func() {
		defer c.engine.resolvers.addResolvers(-1)
		defer c.engine.learningCallCount.Add(-1)
		c.startAsync(ctx, transaction, done)
	}()
}

func (c *Client) startAsync(ctx context.Context, transaction Transaction, done func(Result)) {
	pending, err := c.newCall(ctx, transaction)
	if err != nil {
		done(Result{Err: &NotSentError{Cause: err}})
		return
	}
	pending.done = pending.buildFilePurge().wrapDone(ctx, c, done)
	pending.startAfterChecks(c.listPositionChecks(pending.target, transaction.Operations))
}

// Resolve submits an unknown transaction of c again. It returns the original receipt
// if a copy executed, and otherwise executes it now. The error for a transaction
// that is still unresolved is an *UnknownError. A revoked client gets ReasonUnauthorized,
// and a new profile with the same client name gets the receipt.
func (c *Client) Resolve(ctx context.Context, unknown *UnknownError) (*Receipt, error) {
	if unknown == nil || unknown.owner != c {
		return nil, errors.New("resolve: the UnknownError is not from this client")
	}
	if unknown.resume != nil {
		return unknown.resume(ctx)
	}
	receipt, err := (&call{
		ctx: ctx, owner: c, target: unknown.target, transaction: unknown.transaction, sentAt: unknown.SentAt, reason: unknown.Reason,
		isUnbound: unknown.transaction.HasCall(), isCallerTransaction: true, hasFreshKey: unknown.hasFreshKey,
	}).waitForResult()
	return unknown.next.continueAfter(ctx, receipt, err)
}

// findTarget returns a collection to which c can submit.
func (c *Client) findTarget(ctx context.Context, name string) (*collectionState, error) {
	target, err := c.findCollection(ctx, name)
	if err == nil && !c.getIdentity().HasCredential(target.Collection) {
		return nil, fmt.Errorf("%w %q", ErrNoCredential, target.Name)
	}
	return target, err
}

func (c *Client) newCall(ctx context.Context, transaction Transaction) (*call, error) {
	if c.mayLearnFor(transaction) {
		c.learnUntil(ctx, func() bool { return !c.mayLearnFor(transaction) })
	}
	target, err := c.findTarget(ctx, transaction.Collection)
	if err != nil {
		return nil, err
	}
	pending := &call{
		startedAt: time.Now(),
		ctx:       ctx, owner: c, target: target, reason: ReasonNoReply,
		isCallerTransaction: true, hasFreshKey: transaction.IdempotencyKey == "",
	}
	body, err := buildBody(target, transaction)
	switch {
	case err != nil:
	case slices.ContainsFunc(body.Operations, func(o *wire.Operation) bool { return o.GetCall() != nil }):
		err = pending.setCalls(body)
	default:
		pending.transaction, err = encodeBody(body)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if pending.hasFreshKey && !pending.isUnbound {
		target.moveKeyToHomeShard(pending.transaction)
	}
	return pending, nil
}
