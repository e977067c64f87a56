package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/evaluation"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

var errUnexpectedResult = errors.New("the executors' result has an unexpected form; check that their version matches this program's")

// contractCache holds what the identities of one engine know about one collection's contracts.
type contractCache struct {
	// fetchLock admits one fetch at a time, so that the calls which miss together share one.
	fetchLock *semaphore.Weighted
	// snapshot is nil before the first fetch, and only moves forward in the log.
	snapshot atomic.Pointer[contractSnapshot]
	// evaluated is separate from snapshot, since an evaluation may read an earlier or a lagging position.
	evaluated evaluatedPrograms
	hints     evaluation.Hints
	// queueSize counts the transactions with calls that wait for a fetch or a search, and are in no route.
	queueSize queueSize
}

// contractSnapshot is a manifest. It includes every upgrade that was ordered before requestedAt.
type contractSnapshot struct {
	requestedAt time.Time
	// position is that at which the manifest was read.
	position uint64
	manifest wire.ContractManifest
	// versions is aligned with the versions of each entry of manifest, by name.
	versions map[string][]*contractVersion
	// needsRefresh is set once a call has timed out waiting for a dependency, which a later version may not read.
	needsRefresh atomic.Bool
}

// canUseSnapshot reports whether s, which may be nil, was requested after notBefore and needs no refresh.
func (c *collectionState) canUseSnapshot(s *contractSnapshot, notBefore time.Time) bool {
	return s != nil && s.requestedAt.After(notBefore) && !s.needsRefresh.Load() && !c.precedesRestart(s.position)
}

type contractVersion struct {
	*wire.ContractVersion
	// program is nil until a call needs it.
	program atomic.Pointer[script.Program]
}

// submitBody submits a transaction that has no operations, with a new idempotency key unless it has one.
func (c *Client) submitBody(ctx context.Context, target *collectionState, body *wire.Transaction) (*Receipt, error) {
	if body.IdempotencyKey == nil {
		body.IdempotencyKey = []byte(NewIdempotencyKey())
	}
	parsed, err := contract.Parse(wire.Encode(body))
	if err != nil {
		return nil, &NotSentError{Cause: fmt.Errorf("%w: %w", ErrInvalid, err)}
	}
	return (&call{ctx: ctx, owner: c, target: target, transaction: parsed, reason: ReasonNoReply}).waitForResult()
}

// inspectContracts returns the data of fetchInspection.
func (c *Client) inspectContracts(ctx context.Context, target *collectionState, digest []byte) ([]byte, error) {
	receipt, err := c.fetchInspection(ctx, target, digest)
	if err != nil {
		return nil, err
	}
	return receipt.Values[0].Data, nil
}

// fetchInspection returns a receipt whose only value is the source with digest, or the manifest if digest is nil.
// Its error is never a *NotSentError or an *UnknownError, which would describe the caller's transaction.
func (c *Client) fetchInspection(ctx context.Context, target *collectionState, digest []byte) (*Receipt, error) {
	receipt, err := c.submitInspection(ctx, target, digest)
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		return nil, fmt.Errorf("read the contracts of %q: %w", target.Name, &QueryError{Reason: unknown.Reason, Cause: unknown.Cause, denial: unknown.denial})
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the contracts of %q: %w", target.Name, errors.Unwrap(err))
	case len(receipt.Values) != 1:
		return nil, errUnexpectedResult
	case !receipt.Values[0].Exists:
		return nil, fmt.Errorf("%w: collection %q has no source with digest %x", ErrUnknownContract, target.Name, digest)
	}
	return receipt, nil
}

// loadContracts returns a snapshot that was requested after notBefore.
func (c *Client) loadContracts(ctx context.Context, target *collectionState, notBefore time.Time) (*contractSnapshot, error) {
	cache := &target.contracts
	if cached := cache.snapshot.Load(); target.canUseSnapshot(cached, notBefore) {
		return cached, nil
	}
	if err := cache.fetchLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer cache.fetchLock.Release(1)
	previous := cache.snapshot.Load()
	if target.canUseSnapshot(previous, notBefore) {
		return previous, nil
	}
	snapshot := &contractSnapshot{requestedAt: time.Now(), versions: make(map[string][]*contractVersion)}
	receipt, err := c.fetchInspection(ctx, target, nil)
	if err != nil {
		return nil, err
	}
	if snapshot.position = receipt.ID.Position; snapshot.manifest.UnmarshalVT(receipt.Values[0].Data) != nil {
		return nil, errUnexpectedResult
	}
	for _, entry := range snapshot.manifest.Contracts {
		for _, listed := range entry.Versions {
			version := previous.findVersion(entry.Name, listed.Position)
			if version == nil || version.Position != listed.Position {
				version = &contractVersion{ContractVersion: listed}
			}
			snapshot.versions[entry.Name] = append(snapshot.versions[entry.Name], version)
		}
	}
	cache.snapshot.Store(snapshot)
	return snapshot, nil
}

// findVersion returns the version that was installed once position had executed, or nil. s may be nil.
func (s *contractSnapshot) findVersion(name string, position uint64) *contractVersion {
	if s == nil {
		return nil
	}
	versions := s.versions[name]
	for index := len(versions) - 1; index >= 0; index-- {
		if versions[index].Position <= position {
			return versions[index]
		}
	}
	return nil
}

// loadProgram sets version.program.
func (c *Client) loadProgram(ctx context.Context, target *collectionState, name string, version *contractVersion) error {
	if version.program.Load() != nil {
		return nil
	}
	if err := target.contracts.fetchLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer target.contracts.fetchLock.Release(1)
	if version.program.Load() != nil {
		return nil
	}
	source, err := c.inspectContracts(ctx, target, version.SourceDigest)
	if err != nil {
		return err
	}
	program, err := compileInstalled(name, version.ContractVersion, source)
	version.program.Store(program)
	return err
}

func compileInstalled(name string, version *wire.ContractVersion, source []byte) (*script.Program, error) {
	program, failure := contract.CompileInstalled(name, version, source)
	if failure != nil {
		return nil, fmt.Errorf("an installed contract does not compile; check that the nodes' version matches this program's: %w", failure)
	}
	return program, nil
}
