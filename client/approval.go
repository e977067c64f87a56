package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// continuation is the rest of an operation that takes several transactions, given the receipt of the last one so far.
type continuation func(ctx context.Context, receipt *Receipt) (*Receipt, error)

// continueAfter runs next, which may be nil, if a transaction applied. After an unknown outcome, Resolve runs it.
func (next continuation) continueAfter(ctx context.Context, receipt *Receipt, err error) (*Receipt, error) {
	if next == nil {
		return receipt, err
	}
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		unknown.next = next
	}
	if err != nil || receipt.Status != StatusApplied {
		return receipt, err
	}
	return next(ctx, receipt)
}

// compileProposal accepts a source that only format 1 allows if isInstalled, since approving that is a withdrawal.
func compileProposal(approved Contract, isInstalled func() bool) (*script.Program, error) {
	if err := contract.CheckName(approved.Name); err != nil {
		return nil, err
	}
	err := script.CheckSourceText(approved.Name, approved.Source)
	if err == nil {
		program, failure := contract.Compile(approved.Name, approved.Source, &script.Budget{Steps: script.MaxSteps})
		if failure != nil {
			err = failure
		} else if err = program.CheckDeclarations(); err == nil || isInstalled() {
			return program, nil
		}
	}
	program, failure := contract.CompileInstalled(approved.Name, &wire.ContractVersion{}, approved.Source)
	if failure == nil && isInstalled() {
		return program, nil
	}
	return nil, err
}

// needsFormat5 reports whether the source compiles only in the dialect of format 5.
func needsFormat5(approved Contract) bool {
	compiles := func(budget script.Budget) bool {
		_, failure := contract.Compile(approved.Name, approved.Source, &budget)
		return failure == nil
	}
	return !compiles(script.Budget{Steps: script.MaxSteps, UsesFormat4Dialect: true}) && compiles(script.Budget{Steps: script.MaxSteps})
}

// reviewedApproval approves only if nothing was written under the newly protected prefixes since the review.
// A tentative approval makes the executors watch them, and the change feed covers the time before it.
type reviewedApproval struct {
	client   *Client
	target   *collectionState
	approved Contract
	// needsReview is false if the source protects no prefix, or if the collection is private and no position was given.
	needsReview bool
	// needsFormat5 is set if the source has libraries, prefixes or sorted sets.
	needsFormat5 bool
	// basePosition is wire.Approval.BasePosition.
	basePosition uint64
	// sentAt precedes the sending of the tentative approval.
	sentAt time.Time
}

func (a reviewedApproval) submitStep(ctx context.Context, body *wire.Transaction, next continuation) (*Receipt, error) {
	receipt, err := a.client.submitBody(ctx, a.target, body)
	return next.continueAfter(ctx, receipt, err)
}

// submitApproval returns the receipt of the last of its transactions. The first one only obtains a.basePosition.
func (a reviewedApproval) submitApproval(ctx context.Context) (*Receipt, error) {
	return a.submitStep(ctx, &wire.Transaction{Inspection: &wire.Inspection{}}, a.submitAsOfReceipt)
}

func (a reviewedApproval) submitAsOfReceipt(ctx context.Context, receipt *Receipt) (*Receipt, error) {
	if reviewed := a.approved.ReviewedPosition; reviewed != nil && *reviewed > receipt.ID.Position {
		return nil, &NotSentError{Cause: fmt.Errorf("the reviewed position: %w %s:%d", ErrPositionNotReached, a.target.Name, *reviewed)}
	}
	if a.needsFormat5 && !a.target.getFormat().GetRules().HasDiscoveredKeys {
		return nil, &NotSentError{Cause: fmt.Errorf("%w: load, sorted sets, read_under and write_under need format 5, which %s does not have yet", ErrInvalid, a.target.Name)}
	}
	a.basePosition = receipt.ID.Position
	a.approved.ReviewedPosition = cmp.Or(a.approved.ReviewedPosition, &receipt.ID.Position)
	body := a.buildBody()
	if !a.needsReview {
		return a.submitStep(ctx, body, nil)
	}
	body.Approval.Tentative, a.sentAt = true, time.Now()
	return a.submitStep(ctx, body, a.confirmApproval)
}

func (a reviewedApproval) buildBody() *wire.Transaction {
	return &wire.Transaction{
		Approval: &wire.Approval{Contract: a.approved.Name, Source: a.approved.Source, BasePosition: a.basePosition},
	}
}

// confirmApproval takes the receipt of the tentative approval. That has published the source, so no error is "not sent".
func (a reviewedApproval) confirmApproval(ctx context.Context, tentative *Receipt) (*Receipt, error) {
	receipt, err := a.submitConfirmation(ctx, tentative)
	if notSent, isNotSent := errors.AsType[*NotSentError](err); isNotSent {
		return nil, &UnknownError{
			Reason: ReasonNoReply, Cause: fmt.Errorf("the source is proposed, but not yet approved: %w", notSent.Cause),
			SentAt: a.sentAt, owner: a.client,
			resume: func(ctx context.Context) (*Receipt, error) { return a.confirmApproval(ctx, tentative) },
		}
	}
	return receipt, err
}

func (a reviewedApproval) submitConfirmation(ctx context.Context, receipt *Receipt) (*Receipt, error) {
	entry, err := decodeContractEntry(receipt)
	if err != nil {
		return nil, err
	}
	position, reviewedPosition := receipt.ID.Position, *a.approved.ReviewedPosition
	index := slices.IndexFunc(entry.Approvals, func(p *wire.PendingApproval) bool { return p.Tentative && p.Position == position })
	if index < 0 {
		return receipt, nil // The source protects no new prefix, so the approval counts already.
	}
	if reviewedPosition < position {
		hasWrite, err := a.client.findUnreviewedWrite(ctx, a.target, entry, entry.Approvals[index], reviewedPosition)
		if err != nil {
			return nil, &NotSentError{Cause: fmt.Errorf("check the records that the source would protect: %w", err)}
		}
		if !hasWrite {
			reviewedPosition = position
		}
	}
	// The executors refuse any other position than that of the tentative approval.
	confirmation := a.buildBody()
	confirmation.Approval.ReviewedPosition = &reviewedPosition
	return a.submitStep(ctx, confirmation, nil)
}

// decodeContractEntry takes the receipt of an approval that applied.
func decodeContractEntry(receipt *Receipt) (*wire.ContractEntry, error) {
	entry := &wire.ContractEntry{}
	if len(receipt.Values) != 1 || entry.UnmarshalVT(receipt.Values[0].Data) != nil {
		return nil, errUnexpectedResult
	}
	return entry, nil
}

// findUnreviewedWrite reports whether a key that tentative would newly protect was written between reviewedPosition and it.
func (c *Client) findUnreviewedWrite(
	ctx context.Context,
	target *collectionState,
	entry *wire.ContractEntry,
	tentative *wire.PendingApproval,
	reviewedPosition uint64,
) (bool, error) {
	installed := &script.Program{}
	if version := contract.GetInstalledVersion(entry); version != nil {
		source, err := c.inspectContracts(ctx, target, version.SourceDigest)
		if err != nil {
			return false, err
		}
		if installed, err = compileInstalled(entry.Name, version, source); err != nil {
			return false, err
		}
	}
	installedPosition := contract.GetInstalledVersion(entry).GetPosition()
	isUnprotected := func(write Record) bool {
		return !slices.ContainsFunc(
			installed.ProtectedPrefixes,
			func(prefix string) bool { return strings.HasPrefix(write.Key, prefix) },
		)
	}
	for _, prefix := range tentative.AddedPrefixes {
		for change, err := range c.Watch(ctx, Query{Collection: target.Name, At: &tentative.Position}, string(prefix), reviewedPosition) {
			if err != nil {
				return false, err
			}
			if change.ID.Position < installedPosition || slices.ContainsFunc(change.Writes, isUnprotected) {
				return true, nil
			}
		}
	}
	return false, nil
}
