package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A transaction with calls has one encoding per set of contract versions, and the
// encodings may write different shards, each with its own outcome records. At most
// one applies, because the client sends an encoding only after every earlier one that it,
// or another process with the same idempotency key, may have sent is known not to have
// applied: either that one's shard had no outcome record after its version was replaced,
// or this one checks the same record.

const (
	// replacedVersionAge is how long after an upgrade, in log time, a retry can stem from the replaced version.
	replacedVersionAge = RetryWindow + (contract.VersionRetention-RetryWindow)/2
	// snapshotRefreshAge is the age at which a snapshot with a recent upgrade is fetched again, to learn the log time.
	snapshotRefreshAge = time.Hour
)

// latestPosition selects the installed versions.
const latestPosition = math.MaxUint64

var (
	errProgramNotCached = errors.New("the contract's code is not cached")
	errProfileOutdated  = errors.New("the idempotency key may have executed under a replaced contract version, " +
		"which reads a collection that this profile does not know; retry with a reissued profile")
)

func listCalls(body *wire.Transaction) func(yield func(*wire.Call) bool) {
	return func(yield func(*wire.Call) bool) {
		for _, operation := range body.Operations {
			if call := operation.GetCall(); call != nil && !yield(call) {
				return
			}
		}
	}
}

// bindCalls gives each call of body the version and the keys that it had at position, and encodes it.
func (c *collectionState) bindCalls(body *wire.Transaction, snapshot *contractSnapshot, position uint64) (*contract.Transaction, error) {
	for call := range listCalls(body) {
		version := snapshot.findVersion(call.Contract, position)
		if version == nil {
			return nil, fmt.Errorf("%w %q: it is not installed in collection %q", ErrUnknownContract, call.Contract, c.Name)
		}
		program := version.program.Load()
		if program == nil {
			return nil, errProgramNotCached
		}
		if err := contract.DeclareCallKeys(call, program, c.Name, c.resolveSource); err != nil {
			return nil, err
		}
		call.Version = version.Number
	}
	return encodeBody(body)
}

// encodeRejectedCall returns the encoding that makes the executors record a final refusal of body, which the installed
// versions reject or a fence has stopped. The calls of the rejecting contract are unbound, and no call declares keys.
func (c *collectionState) encodeRejectedCall(body *wire.Transaction, snapshot *contractSnapshot) (*contract.Transaction, error) {
	unbindCalls(body)
	_, _ = c.bindCalls(body, snapshot, latestPosition) // It binds the calls before the rejected one.
	var rejectedContract string
	for call := range listCalls(body) {
		if call.Version == 0 && rejectedContract == "" {
			rejectedContract = call.Contract
		}
	}
	for call := range listCalls(body) {
		call.Keys, call.Written, call.Collections = nil, nil, nil
		// If none is rejected, the calls are fenced, or exceed a limit together.
		if call.Contract == rejectedContract || rejectedContract == "" {
			call.Version = 0
		}
	}
	return encodeBody(body)
}

// unbindCalls removes what bindCalls adds.
func unbindCalls(body *wire.Transaction) {
	for call := range listCalls(body) {
		call.Version, call.Keys, call.Written, call.Collections = 0, nil, nil, nil
	}
}

// listEarlierPositions returns a position before each recent upgrade of a contract that body calls, ascending.
func (s *contractSnapshot) listEarlierPositions(body *wire.Transaction) (positions []uint64) {
	for call := range listCalls(body) {
		for index, version := range s.versions[call.Contract] {
			// Outcomes expire by log time, which an error of this machine's or the orderers' clocks barely moves.
			age := time.Duration(s.manifest.LogTimeNs - version.TimestampNs - version.LogTimeOffsetNs)
			if index > 0 && age < replacedVersionAge {
				positions = append(positions, version.Position-1)
			}
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// setCalls sets c.transaction to the encoding of body under the cached versions, if that
// is the only one to send. Otherwise c.start leaves the encoding to followUpgrades.
func (c *call) setCalls(body *wire.Transaction) (err error) {
	c.followsUpgrades = true
	snapshot := c.target.contracts.snapshot.Load()
	if snapshot.isUsable(time.Time{}) && (c.isFirstAttempt || len(snapshot.listEarlierPositions(body)) == 0) {
		if c.transaction, err = c.target.bindCalls(body, snapshot, latestPosition); err == nil {
			return nil
		}
		unbindCalls(body)
	}
	c.isUnbound = true
	c.transaction, err = encodeBody(body)
	return err
}

// mayConcernUpgrade reports whether another encoding of the transaction may have, or get, a different result.
func mayConcernUpgrade(result Result) bool {
	if receipt := result.Receipt; receipt != nil {
		return receipt.reply.Result.Provisional || receipt.Reason == ReasonIdempotencyKeyReused
	}
	// Executors give these answers for the keys of an encoding, before they check its versions.
	unknown, isUnknown := errors.AsType[*UnknownError](result.Err)
	return isUnknown && unknown.Cause == nil &&
		slices.Contains([]Reason{ReasonUnauthorized, ReasonDependencyPending, ReasonResultTooLarge}, unknown.Reason)
}

// followerSet counts the goroutines of followUpgrades. Unlike a WaitGroup, it may grow during a wait.
type followerSet struct {
	mutex   sync.Mutex
	count   int64
	onEmpty chan struct{}
}

func (s *followerSet) addFollowers(delta int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count += delta; s.count == 0 && s.onEmpty != nil {
		close(s.onEmpty)
		s.onEmpty = nil
	}
}

func (s *followerSet) waitUntilEmpty() {
	onEmpty := make(chan struct{})
	s.mutex.Lock()
	s.onEmpty = onEmpty
	s.mutex.Unlock()
	s.addFollowers(0)
	<-onEmpty
}

// startFollower ends c, which no route holds, on a goroutine. first is the result of c.transaction, or nil.
func (c *call) startFollower(first *Result, sentAt time.Time) {
	f := &follower{call: c, sentAt: sentAt, reason: ReasonNoReply, results: make(map[ledger.Hash]Result)}
	size, byteCount := &c.target.contracts.queueSize, len(c.transaction.Encoded)
	if !c.transaction.HasCall() {
		homeShard, _ := c.transaction.Locate(len(c.target.routes))
		size = &c.target.routes[homeShard].size
	}
	f.leaveQueue = sync.OnceFunc(func() { size.removeCall(byteCount) })
	// A transaction with a result was admitted to a queue before.
	if !size.addCall(byteCount, c.owner.engine.queueLimit) && first == nil {
		f.leaveQueue()
		c.done(Result{Err: f.convertError(ErrQueueFull), SentAt: sentAt})
		return
	}
	followers := &c.owner.engine.followers
	followers.addFollowers(1)
	go func() {
		defer followers.addFollowers(-1)
		if first != nil {
			f.noteResult(c.transaction, *first)
		}
		receipt, err := f.findReceipt()
		f.leaveQueue()
		c.done(Result{Receipt: receipt, Err: err, SentAt: f.sentAt})
	}()
}

// follower finds the one final receipt of a transaction with calls, or with an idempotency key that may be reused.
type follower struct {
	call   *call
	sentAt time.Time
	reason Reason
	// leaveQueue stops counting the transaction among those that wait for the collection's contracts.
	leaveQueue func()
	// results holds, by the digest of an encoding, its result for which mayConcernUpgrade holds.
	results map[ledger.Hash]Result
	// answeredAt is when the latest of them arrived.
	answeredAt time.Time
	// mayHaveExecuted is set once a result has left open that the key has an outcome record.
	mayHaveExecuted bool
	// wasValid is set once replaced versions are known to accept the calls, with keys that the profile permits.
	wasValid bool
	// unusedShards has a bit for each shard that has answered that the key has no outcome.
	unusedShards uint64
	// hasEarlierFence is set once a replaced version's shard has shown a fence, which the current encoding may not check.
	// For a read-only encoding, an outcome that would have taken the place of a fence counts too.
	hasEarlierFence bool
	// mayHaveOwnOutcome is set once a refusal has stated that another encoding may have executed.
	mayHaveOwnOutcome bool
}

func (f *follower) noteResult(encoding *contract.Transaction, result Result) {
	f.results[encoding.Digest], f.answeredAt = result, time.Now()
	f.wasValid = f.wasValid || result.Receipt != nil
	f.mayHaveExecuted = f.mayHaveExecuted || result.Receipt == nil || result.Receipt.Reason != ReasonContractUpgraded
	if unknown, isUnknown := errors.AsType[*UnknownError](result.Err); isUnknown {
		f.reason = unknown.Reason
	}
	if receipt := result.Receipt; receipt != nil && receipt.reply.Result.Provisional && receipt.Reason == ReasonIdempotencyKeyReused {
		f.mayHaveOwnOutcome = true
	}
}

func (f *follower) findReceipt() (*Receipt, error) {
	transaction := f.call.transaction
	if transaction.HasCall() {
		return f.followUpgrades()
	}
	if err := f.fenceReusedKey(transaction); err != nil {
		return nil, err
	}
	result := f.submitEncoding(transaction)
	return result.Receipt, result.Err
}

// followUpgrades repeats only after a new result, or once to replace a cached snapshot.
func (f *follower) followUpgrades() (*Receipt, error) {
	c, body := f.call, &wire.Transaction{}
	if err := body.UnmarshalVTUnsafe(c.transaction.Encoded); err != nil {
		return nil, f.convertError(err)
	}
	startedAt := time.Now()
	for notBefore := f.answeredAt; ; {
		snapshot, err := c.owner.loadContracts(c.ctx, c.target, notBefore)
		if err != nil {
			return nil, f.convertError(err)
		}
		if err := f.loadPrograms(body, snapshot, latestPosition); err != nil {
			return nil, err
		}
		current, invalid := c.target.bindCalls(body, snapshot, latestPosition)
		mayHaveAged := startedAt.Sub(snapshot.requestedAt) > snapshotRefreshAge && len(snapshot.listEarlierPositions(body)) > 0
		if (invalid != nil || mayHaveAged) && notBefore.IsZero() && snapshot.requestedAt.Before(startedAt) {
			notBefore = startedAt
			continue
		}
		if receipt, err := f.findEarlierReceipt(body, snapshot, current); receipt != nil || err != nil {
			return receipt, err
		}
		if invalid == nil && current.IsReadOnly() && f.mayHaveOwnOutcome {
			// A read-only encoding checks no outcome, so it would apply after a final refusal.
			return f.resolveProvisionalRefusal(body, snapshot, ReasonIdempotencyKeyReused)
		}
		// A newer profile may know the collection, and its call would then be valid.
		isRejected := invalid != nil && !errors.Is(invalid, ErrNotADependency)
		if isRejected && f.wasValid || invalid == nil && f.isFenced(current) {
			// The refusal makes the replying shard wait for all others. These queries wait instead while a shard is down.
			_, err := c.owner.GetOutcome(c.ctx, c.target.Name, string(body.IdempotencyKey))
			if err != nil && getQueryReason(err) != ReasonUnauthorized {
				return nil, f.convertError(err)
			}
			current, invalid = c.target.encodeRejectedCall(body, snapshot)
		}
		if invalid != nil {
			return nil, f.convertError(fmt.Errorf("%w: %w", ErrInvalid, invalid))
		}
		if result, isAnswered := f.results[current.Digest]; isAnswered {
			if receipt := result.Receipt; receipt != nil && receipt.reply.Result.Provisional {
				return f.resolveProvisionalRefusal(body, snapshot, receipt.Reason)
			}
			return result.Receipt, result.Err
		}
		if err := f.fenceReusedKey(current); err != nil {
			return nil, err
		}
		if result := f.submitEncoding(current); !mayConcernUpgrade(result) {
			return result.Receipt, result.Err
		}
		notBefore = f.answeredAt
	}
}

// resolveProvisionalRefusal ends a transaction whose last encoding has a provisional refusal with reason.
func (f *follower) resolveProvisionalRefusal(body *wire.Transaction, snapshot *contractSnapshot, reason Reason) (*Receipt, error) {
	if reason == ReasonIdempotencyKeyReused {
		if receipt, err := f.resolveFormat1Outcome(body, snapshot); receipt != nil || err != nil {
			return receipt, err
		}
	}
	return nil, f.call.buildUnknownError(reason, nil, f.sentAt)
}

// isFenced reports whether a fence has stopped current, whose versions were still installed after its result,
// or may stand for the final refusal of an earlier encoding.
func (f *follower) isFenced(current *contract.Transaction) bool {
	receipt := f.results[current.Digest].Receipt
	return receipt != nil && receipt.reply.Result.Provisional && receipt.Reason == ReasonContractUpgraded ||
		f.hasEarlierFence && !f.mayHaveOwnOutcome
}

func (f *follower) loadPrograms(body *wire.Transaction, snapshot *contractSnapshot, position uint64) error {
	for call := range listCalls(body) {
		if version := snapshot.findVersion(call.Contract, position); version != nil {
			if err := f.call.owner.loadProgram(f.call.ctx, f.call.target, call.Contract, version); err != nil {
				return f.convertError(err)
			}
		}
	}
	return nil
}

// findEarlierReceipt returns the receipt of an encoding under replaced versions, if one has executed. None of them can
// execute now. current is the encoding under the installed versions, or nil if there is none.
// If no encoding has executed, it returns an earlier one's refusal for a reused key, which current might not detect.
//
// It searches with outcome queries, which declare no keys, so only the encoding that executed needs the profile's scope.
func (f *follower) findEarlierReceipt(body *wire.Transaction, snapshot *contractSnapshot, current *contract.Transaction) (*Receipt, error) {
	c := f.call
	if c.isFirstAttempt && !f.mayHaveExecuted {
		return nil, nil
	}
	var checkedShards uint64
	if current != nil && !current.IsReadOnly() && !f.mayHaveExecuted {
		_, checkedShards = current.ComputeOutcomeShards(len(c.target.routes))
	}
	var unresolved error
	var reuseRefusal *Receipt
	var refusingShards uint64 // A final refusal shows that these shards have no outcome of any encoding.
	outcomePositions := make(map[int]uint64)
	for _, position := range snapshot.listEarlierPositions(body) {
		if err := f.loadPrograms(body, snapshot, position); err != nil {
			return nil, err
		}
		earlier, invalid := c.target.bindCalls(body, snapshot, position)
		if errors.Is(invalid, ErrNotADependency) {
			// A newer profile may have sent an encoding that this one cannot build, to any shard.
			if mayHaveOutcome, err := f.mayHaveOutcome(^checkedShards, position, outcomePositions); err != nil {
				return nil, err
			} else if mayHaveOutcome {
				unresolved = c.buildUnknownError(ReasonContractUpgraded, errProfileOutdated, cmp.Or(f.sentAt, time.Now()))
			}
		}
		if invalid != nil && current != nil && current.IsReadOnly() {
			// That version may have refused the call, with a fence on every shard that had no other transaction's outcome.
			homeShard, _ := current.Locate(len(c.target.routes))
			hasOutcome, err := f.mayHaveOutcome(1<<homeShard, position, outcomePositions)
			if err != nil {
				return nil, err
			}
			f.hasEarlierFence = f.hasEarlierFence || hasOutcome
		}
		if invalid != nil || earlier.IsReadOnly() {
			continue
		}
		f.wasValid = f.wasValid || c.owner.identity.FindCredential(c.target.Collection, earlier, time.Now()) >= 0
		_, earlierShards := earlier.ComputeOutcomeShards(len(c.target.routes))
		mayHaveOutcome, err := f.mayHaveOutcome(earlierShards&^checkedShards, position, outcomePositions)
		if err != nil {
			return nil, err
		}
		if !mayHaveOutcome {
			continue
		}
		result := f.submitEncoding(earlier)
		if !mayConcernUpgrade(result) {
			return result.Receipt, result.Err
		}
		unresolved = cmp.Or(unresolved, result.Err)
		if receipt := result.Receipt; receipt != nil && !receipt.reply.Result.Provisional {
			reuseRefusal, refusingShards = receipt, refusingShards|earlierShards
		}
	}
	if unresolved != nil || reuseRefusal == nil {
		return nil, unresolved
	}
	if current != nil && current.IsReadOnly() {
		return reuseRefusal, nil
	}
	// If current finds an outcome, which may be its own, it cannot execute again.
	currentShards := uint64(math.MaxUint64) // The encoding of a rejected call checks all shards.
	if current != nil {
		_, currentShards = current.ComputeOutcomeShards(len(c.target.routes))
	}
	mayHaveOutcome, err := f.mayHaveOutcome(currentShards&^refusingShards, latestPosition, map[int]uint64{})
	if mayHaveOutcome || err != nil {
		return nil, err
	}
	return reuseRefusal, nil
}

// mayHaveOutcome reports whether a shard in shardMask has an outcome record of the key that is undisclosed,
// or at most at maxPosition.
func (f *follower) mayHaveOutcome(shardMask, maxPosition uint64, known map[int]uint64) (bool, error) {
	for shard := range f.call.target.routes {
		if shardMask>>shard&1 == 0 {
			continue
		}
		recorded, err := f.findOutcomePosition(shard, known)
		if err != nil {
			return false, err
		}
		if recorded == undisclosedPosition || recorded != 0 && recorded <= maxPosition {
			return true, nil
		}
	}
	return false, nil
}

// undisclosedPosition stands for the position of an outcome record that the profile may not query.
const undisclosedPosition = math.MaxUint64

// findOutcomePosition returns the position of the key's outcome record on shard, or 0. known caches it by shard.
func (f *follower) findOutcomePosition(shard int, known map[int]uint64) (uint64, error) {
	if position, isKnown := known[shard]; isKnown {
		return position, nil
	}
	c := f.call
	outcome, err := c.owner.queryOutcome(c.ctx, c.target.Name, c.transaction.IdempotencyKey, []int{shard})
	f.hasEarlierFence = f.hasEarlierFence || err == nil && outcome.hasFence
	switch {
	case getQueryReason(err) == ReasonUnauthorized:
		known[shard] = undisclosedPosition
	case err != nil:
		return 0, f.convertError(err)
	case len(outcome.Executions) == 0:
		known[shard], f.unusedShards = 0, f.unusedShards|1<<shard
	default:
		known[shard] = outcome.Executions[0].ID.Position
	}
	return known[shard], nil
}

// submitEncoding sends encoding unless f.results has its result.
func (f *follower) submitEncoding(encoding *contract.Transaction) Result {
	result, isAnswered := f.results[encoding.Digest]
	if isAnswered {
		return result
	}
	c := f.call
	f.leaveQueue()
	inner := &call{ctx: c.ctx, owner: c.owner, target: c.target, transaction: encoding, sentAt: f.sentAt, reason: ReasonNoReply}
	result.Receipt, result.Err = inner.waitForResult()
	if f.sentAt = inner.sentAt; mayConcernUpgrade(result) {
		f.noteResult(encoding, result)
	}
	return result
}

// getQueryReason returns the reason of the *QueryError in err, or "".
func getQueryReason(err error) Reason {
	if failure, isQueryError := errors.AsType[*QueryError](err); isQueryError {
		return failure.Reason
	}
	return ""
}

func (f *follower) convertError(cause error) error {
	reason := cmp.Or(getQueryReason(cause), f.reason)
	switch {
	case !f.sentAt.IsZero():
		return f.call.buildUnknownError(reason, cause, f.sentAt)
	case reason == ReasonUnauthorized && !f.call.isFirstAttempt:
		// The executors would answer the transaction likewise, and an earlier attempt may have applied.
		return f.call.buildUnknownError(reason, cause, time.Now())
	default:
		return &NotSentError{Cause: cause}
	}
}
