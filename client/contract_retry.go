package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// A transaction with calls has one encoding per set of contract versions, and the encodings may write different
// shards, each with its own outcome records. Only the installed versions execute. At most one encoding applies, because
// the client learns of an upgrade before it looks up the idempotency key: the lookup then finds every execution under
// a replaced version.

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
	needsDiscovery := false
	for call := range listCalls(body) {
		version := snapshot.findVersion(call.Contract, position)
		if version == nil {
			return nil, fmt.Errorf("%w %q: it is not installed in collection %q", ErrUnknownContract, call.Contract, c.Name)
		}
		program := version.program.Load()
		if program == nil {
			return nil, errProgramNotCached
		}
		if isRetirement(version.ContractVersion) {
			return nil, c.buildRetiredError(call.Contract, version.ContractVersion)
		}
		hasPrefixes, err := contract.DeclareCallKeys(call, program, c.Name, c.resolveSource)
		if err != nil {
			return nil, err
		}
		call.Version, needsDiscovery = version.Number, needsDiscovery || hasPrefixes
	}
	encoding, err := encodeBody(body)
	if err == nil {
		// A replaced version does not execute, so its static encoding suffices.
		encoding.NeedsDiscovery = needsDiscovery && position == latestPosition
	}
	return encoding, err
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
	snapshot := c.target.contracts.snapshot.Load()
	if c.target.canUseSnapshot(snapshot, time.Time{}) {
		c.transaction, err = c.target.bindCalls(body, snapshot, latestPosition)
		// A read-only encoding checks no record, so it would miss the outcome under a replaced version.
		if err == nil && !c.transaction.NeedsDiscovery && (c.hasFreshKey || !c.transaction.IsReadOnly() || len(snapshot.listEarlierPositions(body)) == 0) {
			c.snapshotPosition = snapshot.position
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
		return receipt.reply.Result.Provisional || receipt.Reason == ReasonIdempotencyKeyReused || precedesVersionCheck(receipt.Reason)
	}
	// Nodes give these answers for the keys of an encoding, before executors check its versions.
	return hasUnknownReason(result.Err,
		ReasonUnauthorized, ReasonDependencyPending, ReasonDependencyClosed, ReasonResultTooLarge, ReasonKeyUsedBeforeUpgrade)
}

// followUpgrades repeats only after a new result or a restart, or once to replace a cached snapshot.
func (r *resolver) followUpgrades() (*Receipt, error) {
	c, body := r.call, &wire.Transaction{}
	if err := body.UnmarshalVTUnsafe(c.transaction.Encoded); err != nil {
		return nil, r.convertError(err)
	}
	startedAt := time.Now()
	for notBefore := r.answeredAt; ; {
		snapshot, err := c.owner.loadContracts(r.ctx, c.target, notBefore)
		if err != nil {
			return nil, r.convertError(err)
		}
		r.snapshot = snapshot
		if receipt, err := r.checkRefusal(body, snapshot); receipt != nil || err != nil {
			return receipt, err
		}
		if err := r.loadPrograms(body, snapshot, latestPosition); err != nil {
			return nil, err
		}
		current, invalid := c.target.bindCalls(body, snapshot, latestPosition)
		if errors.Is(invalid, ErrNotADependency) {
			c.owner.learnUntil(r.ctx, func() bool {
				current, invalid = c.target.bindCalls(body, snapshot, latestPosition)
				return !errors.Is(invalid, ErrNotADependency)
			})
		}
		mayHaveAged := startedAt.Sub(snapshot.requestedAt) > snapshotRefreshAge && len(snapshot.listEarlierPositions(body)) > 0
		if (invalid != nil || mayHaveAged) && notBefore.IsZero() && snapshot.requestedAt.Before(startedAt) {
			notBefore = startedAt
			continue
		}
		if invalid == nil && c.hasFreshKey {
			c.target.moveKeyToHomeShard(current)
			c.transaction, body.IdempotencyKey = current, current.IdempotencyKey
		}
		var receipt *Receipt
		if invalid == nil && !current.IsReadOnly() {
			receipt, err = r.resolveWritingCalls(body, snapshot, current)
		} else {
			receipt, err = r.resolveCallsWithoutWrite(body, snapshot, current, invalid)
		}
		if (receipt != nil || err != nil) && r.uncheckedRefusal == nil && !errors.Is(err, errContractsOutdated) {
			return receipt, err
		}
		notBefore = r.answeredAt
	}
}

// resolveWritingCalls takes the encoding of body under the installed versions. It returns neither a receipt nor an
// error after a result that a newer snapshot may explain.
func (r *resolver) resolveWritingCalls(body *wire.Transaction, snapshot *contractSnapshot, current *contract.Transaction) (*Receipt, error) {
	use, err := r.acquireKey(current)
	if err != nil {
		return nil, err
	}
	if receipt, err := r.findEarlierReceipt(body, snapshot, use); receipt != nil || err != nil {
		return receipt, err
	}
	if r.call.target.mayHaveFormat1Outcome(current) && len(use.outcomePositions) > 0 && !use.mayHaveOutcome(r.call.target.getCheckedShards(current), latestPosition) {
		// A fence would refuse the call, which may have applied. Only an encoding that meets the outcome learns its format.
		return r.submitRejectedCalls(body, snapshot)
	}
	if isRefused, err := r.isRefusedOutsideRights(current); err != nil {
		return nil, err
	} else if isRefused {
		return r.submitRejectedCalls(body, snapshot)
	}
	if err := r.blockUsedKey(current, use); err != nil {
		return nil, err
	}
	if r.isFenced(current) {
		return r.submitRejectedCalls(body, snapshot)
	}
	return r.submitCalls(current, use)
}

// isRefusedOutsideRights reports whether the client may not send current, and every shard has a fence, as after a final refusal.
// The nodes reject current before it meets a fence, so only the encoding without keys can return that refusal.
func (r *resolver) isRefusedOutsideRights(current *contract.Transaction) (bool, error) {
	c := r.call
	if c.hasFreshKey || c.owner.getIdentity().FindCredential(c.target.Collection, current, time.Now()) >= 0 {
		return false, nil
	}
	use, err := r.searchShards(c.target.getAllShards())
	return use.recordShards == c.target.getAllShards() && len(use.outcomePositions) == 0, err
}

// resolveCallsWithoutWrite is resolveWritingCalls if current only reads, or if the installed versions fail with invalid.
func (r *resolver) resolveCallsWithoutWrite(
	body *wire.Transaction, snapshot *contractSnapshot, current *contract.Transaction, invalid error,
) (*Receipt, error) {
	mayHaveRecord, err := r.inspectReplacedVersions(body, snapshot, invalid == nil)
	var use keyUse
	if err == nil && mayHaveRecord {
		use, err = r.searchShards(r.call.target.getAllShards())
	}
	if err != nil {
		return nil, err
	}
	if receipt, err := r.findEarlierReceipt(body, snapshot, use); receipt != nil || err != nil {
		return receipt, err
	}
	if invalid != nil {
		// A newer profile may know the collection, and its call would then be valid.
		if r.wasValid && !errors.Is(invalid, ErrNotADependency) {
			return r.submitRejectedCalls(body, snapshot)
		}
		return nil, r.convertError(fmt.Errorf("%w: %w", ErrInvalid, invalid))
	}
	// A read-only encoding checks no record, so it would apply after a final refusal.
	switch {
	case r.ownOutcomeReason != "":
		return nil, r.call.buildUnknownError(r.ownOutcomeReason, nil, r.sentAt)
	case use.hasFence, mayHaveRecord && use.mayHaveOutcome(use.recordShards, slices.Max(snapshot.listEarlierPositions(body))):
		return r.submitRejectedCalls(body, snapshot)
	default:
		return r.submitCalls(current, keyUse{})
	}
}

// inspectReplacedVersions sets r.wasValid, and reports whether an attempt under replaced versions may have left an outcome
// or a fence. isValid says whether the installed versions accept body.
func (r *resolver) inspectReplacedVersions(body *wire.Transaction, snapshot *contractSnapshot, isValid bool) (mayHaveRecord bool, _ error) {
	c := r.call
	if c.hasFreshKey {
		return false, nil
	}
	for _, position := range snapshot.listEarlierPositions(body) {
		if err := r.loadPrograms(body, snapshot, position); c.owner.precedesJoinBlock(c.target, err) {
			continue
		} else if err != nil {
			return false, err
		}
		switch earlier, invalid := c.target.bindCalls(body, snapshot, position); {
		case invalid != nil:
			mayHaveRecord = mayHaveRecord || isValid || errors.Is(invalid, ErrNotADependency)
		case !earlier.IsReadOnly():
			mayHaveRecord = true
			r.wasValid = r.wasValid || c.owner.getIdentity().FindCredential(c.target.Collection, earlier, time.Now()) >= 0
		}
	}
	return mayHaveRecord, nil
}

// submitRejectedCalls obtains the final refusal of body, which no version may execute.
func (r *resolver) submitRejectedCalls(body *wire.Transaction, snapshot *contractSnapshot) (*Receipt, error) {
	// The refusal makes the replying shard wait for all others. These queries wait instead while a shard is down.
	use, err := r.searchShards(r.call.target.getAllShards())
	if err != nil {
		return nil, err
	}
	unbound, err := r.call.target.encodeRejectedCall(body, snapshot)
	if err != nil {
		return nil, r.convertError(fmt.Errorf("%w: %w", ErrInvalid, err))
	}
	if use.recordShards == 0 && r.call.target.getKeyOwnership() != ownershipNone {
		if err := r.protectKeyHolder(unbound); err != nil {
			return nil, err
		}
	}
	return r.submitCalls(unbound, keyUse{})
}

// submitCalls sends encoding, or ends with its earlier result, since snapshot is newer than that result.
func (r *resolver) submitCalls(encoding *contract.Transaction, use keyUse) (*Receipt, error) {
	result, isAnswered := r.results[encoding.Digest]
	if !isAnswered {
		if result = r.submitEncoding(encoding, use); mayConcernUpgrade(result) || r.shouldRepeatLookup(result) {
			return nil, nil
		}
	}
	if receipt := result.Receipt; receipt != nil && receipt.reply.Result.Provisional {
		return nil, r.call.buildUnknownError(receipt.Reason, nil, r.sentAt)
	}
	return result.Receipt, result.Err
}

// isFenced reports whether a fence has stopped current, whose versions were still installed after its result.
func (r *resolver) isFenced(current *contract.Transaction) bool {
	receipt := r.results[current.Digest].Receipt
	return receipt != nil && receipt.reply.Result.Provisional && receipt.Reason == ReasonContractUpgraded
}

func (r *resolver) loadPrograms(body *wire.Transaction, snapshot *contractSnapshot, position uint64) error {
	for call := range listCalls(body) {
		if version := snapshot.findVersion(call.Contract, position); version != nil {
			if err := r.call.owner.loadProgram(r.ctx, r.call.target, call.Contract, version); err != nil {
				return r.convertError(err)
			}
		}
	}
	return nil
}

// precedesJoinBlock takes the error of loading a replaced version's program. An added member lacks the sources that were replaced
// before it joined, and its clients cannot have called those.
func (c *Client) precedesJoinBlock(target *collectionState, err error) bool {
	return errors.Is(err, ErrUnknownContract) && target.FindLaterMember(c.engine.company.ID) != nil
}

// findEarlierReceipt returns the receipt of an encoding under replaced versions, if an outcome in use is its own. None
// of them can execute now. Only an encoding whose shards have an outcome is sent, and so needs the profile's scope.
func (r *resolver) findEarlierReceipt(body *wire.Transaction, snapshot *contractSnapshot, use keyUse) (*Receipt, error) {
	return r.findRecordedReceipt(body, snapshot, use, snapshot.listEarlierPositions(body))
}

// findRecordedReceipt tries the versions that were installed at each of the ascending positions.
func (r *resolver) findRecordedReceipt(body *wire.Transaction, snapshot *contractSnapshot, use keyUse, positions []uint64) (*Receipt, error) {
	c := r.call
	var unresolved error
	for _, position := range use.orderPositions(positions) {
		if !use.mayHaveOutcome(use.recordShards, position) {
			continue
		}
		if err := r.loadPrograms(body, snapshot, position); c.owner.precedesJoinBlock(c.target, err) {
			continue
		} else if err != nil {
			return nil, err
		}
		earlier, invalid := c.target.bindCalls(body, snapshot, position)
		if errors.Is(invalid, ErrNotADependency) {
			// A newer profile may have sent an encoding that this one cannot build.
			unresolved = c.buildUnknownError(ReasonContractUpgraded, errProfileOutdated, cmp.Or(r.sentAt, time.Now()))
		}
		if invalid != nil || earlier.IsReadOnly() || !use.mayHaveOutcome(c.target.getCheckedShards(earlier), position) {
			continue
		}
		switch result := r.submitEncoding(earlier, keyUse{}); {
		case hasUnknownReason(result.Err, ReasonKeyUsedBeforeUpgrade): // Another encoding may match that outcome.
		case result.Receipt != nil && precedesVersionCheck(result.Receipt.Reason) && unresolved == nil:
			return result.Receipt, nil
		case mayConcernUpgrade(result):
			unresolved = cmp.Or(unresolved, result.Err)
		case !lacksClaim(result): // Executors ask for a claim only if they have found no outcome.
			return result.Receipt, result.Err
		}
	}
	return nil, unresolved
}
