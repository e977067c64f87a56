package client

import (
	"errors"
	"fmt"
	"time"
)

// Executors refuse the purge of a protected key only since format 4. In format 3, the client applies that rule before it sends.

func (c *call) needsPurgeCheck() bool {
	return c.transaction.HasPurge && !c.target.getFormat().GetRules().ProtectsFromPurges
}

// checkPurges returns a *NotSentError if a contract protects a purged key, or if the contracts cannot be read.
// A retry is exempt, since the protection may have followed its first attempt.
func (c *call) checkPurges() error {
	if !c.needsPurgeCheck() {
		return nil
	}
	// The executors answer a credential that may not read the contracts with their own reason.
	if err := c.findProtectedPurge(); err != nil && getQueryReason(err) != ReasonUnauthorized && c.needsPurgeCheck() && !c.hasStoredOutcome() {
		return &NotSentError{Cause: err}
	}
	return nil
}

// hasStoredOutcome reports whether the idempotency key has an outcome. The executors then answer from that, and purge nothing.
func (c *call) hasStoredOutcome() bool {
	if c.hasFreshKey {
		return false
	}
	outcome, err := c.owner.GetOutcome(c.ctx, c.target.Name, string(c.transaction.IdempotencyKey))
	if failure, isQueryError := errors.AsType[*QueryError](err); isQueryError {
		return failure.provesOutcome()
	}
	return err == nil && len(outcome.Executions) > 0
}

func (c *call) findProtectedPurge() error {
	snapshot, err := c.owner.loadContracts(c.ctx, c.target, time.Now())
	if err != nil {
		return err
	}
	for _, entry := range snapshot.manifest.Contracts {
		version := snapshot.findVersion(entry.Name, latestPosition)
		if version == nil {
			continue
		}
		if err := c.owner.loadProgram(c.ctx, c.target, entry.Name, version); err != nil {
			return err
		}
		for _, key := range c.transaction.Keys {
			if key.IsPurged && version.program.Load().ProtectsFromPurge(key.Name) {
				return fmt.Errorf("%w: contract %s protects a purged key (%s), and does not list it in PURGEABLE_PREFIXES", ErrInvalid, entry.Name, ReasonKeyProtected)
			}
		}
	}
	return nil
}

// runChecks runs the queries that must succeed before the transaction is sent.
func (c *call) runChecks(positionChecks []Query) error {
	if err := c.confirmPositions(positionChecks); err != nil {
		return err
	}
	return c.checkPurges()
}
