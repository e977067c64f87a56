package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Members that close a source separately need not agree on its last blocks, so a copy may have a version that another lacks.
// Executors take that version for a common one. A copy that has a message also has every version from before it, so a client
// compares only the routes of the later ones. See journal/bugs/stale-copies/versions-of-closed-copies-send-goods-twice.md.

// Causes of a DeliveryError, for errors.Is.
var (
	ErrRouteInDoubt = errors.New("the source is closed, and an upgrade after the message may have changed what on_verdict sends, so another member's copy " +
		"may send the same goods elsewhere; approve a version that keeps the goods")
	ErrFollowUpInDoubt = errors.New("the closed source was restored, and on_verdict may have sent the same goods in another message before, " +
		"since it reads a record or the time, or has changed; approve a version that keeps the goods, and ask the destinations which goods have arrived")
)

// checkVerdictRoute returns ErrRouteInDoubt if source is closed, and the handler of verdict may send where another copy's does not.
// It returns ErrFollowUpInDoubt if that handler may send another message than in a run that a restore has lost.
func (c *Client) checkVerdictRoute(ctx context.Context, source installedEnd, verdict *wire.MessageDelivery) error {
	target := source.target
	isShared := len(target.Committee) > 1
	if !isShared && target.restartPosition.Load() == 0 || !target.getFormat().GetRules().SettlesAfterClosure {
		return nil
	}
	// The delivery would follow an upgrade that the cache lacks.
	snapshot, err := c.loadContracts(ctx, target, time.Now())
	if err != nil {
		return err
	}
	cause := ErrFollowUpInDoubt
	isInDoubt, err := c.isFollowUpInDoubt(ctx, source, snapshot, verdict)
	if err == nil && !isInDoubt && isShared && !channel.IsFollowUpNonce(verdict.Nonce) {
		cause = ErrRouteInDoubt
		isInDoubt, err = c.isRouteInDoubt(ctx, source, snapshot.versions[source.contract], verdict)
	}
	if err != nil || !isInDoubt {
		return err
	}
	// A closed copy refuses a delivery beside another operation as closed, and an open collection refuses this one as invalid.
	probe := buildDeliveryCall(source, &wire.MessageDelivery{Address: source.GetAddress()}, &wire.DeliveryOptions{OmitsHandlerKeys: true})
	receipt, err := c.Submit(ctx, Transaction{Collection: target.Name, Operations: []Operation{probe, Get("closure")}})
	switch {
	case err != nil:
		// As in submitDeliveries, the error must wrap no *NotSentError or *UnknownError.
		return cmp.Or(ctx.Err(), fmt.Errorf("check whether collection %q is closed: %v", target.Name, err)) //nolint:errorlint // See above.
	case receipt.Reason == ReasonCollectionClosed:
		return fmt.Errorf("collection %q: %w", target.Name, cause)
	}
	return nil
}

// isFollowUpInDoubt reports whether a restart may have lost a run of the handler of verdict that sent other messages than the installed
// version would. Those have other nonces, so both would arrive. See journal/bugs/stale-copies/restored-copy-sends-goods-under-new-nonce.md.
func (c *Client) isFollowUpInDoubt(ctx context.Context, source installedEnd, snapshot *contractSnapshot, verdict *wire.MessageDelivery) (bool, error) {
	versions := snapshot.versions[source.contract]
	if len(versions) == 0 || !ledger.SpansRestart(0, snapshot.position) {
		return false, nil
	}
	installed := versions[len(versions)-1]
	if ledger.SpansRestart(installed.Position, snapshot.position) {
		return false, nil // Executors refuse to send under this version, and their refusal names the next step.
	}
	sends, err := c.predictSends(ctx, source, installed, verdict)
	if err != nil || sends.isEmpty() {
		return false, err
	}
	// A follow-up from after the restart may repeat one whose verdict was applied before it.
	sentPosition, isOpen, err := c.findSentPosition(ctx, source, verdict)
	if err != nil || !isOpen || !channel.IsFollowUpNonce(verdict.Nonce) && !ledger.SpansRestart(sentPosition, snapshot.position) {
		return false, err
	}
	if versions[0].Number > 1 && !ledger.SpansRestart(versions[0].Position, snapshot.position) {
		return true, nil // The manifest no longer lists the version to compare with.
	}
	for index, version := range versions[:len(versions)-1] {
		if !ledger.SpansRestart(version.Position, versions[index+1].Position) {
			continue
		}
		if lost, err := c.predictSends(ctx, source, version, verdict); err != nil || !lost.isEmpty() && !lost.isEqual(sends) {
			return err == nil, err
		}
	}
	return false, nil
}

// isRouteInDoubt reports whether the last of versions declares a message for verdict, and no company signs
// all channels that it and the versions between the verdict's message and a closure declare. It is false if all of those send the same.
func (c *Client) isRouteInDoubt(ctx context.Context, source installedEnd, versions []*contractVersion, verdict *wire.MessageDelivery) (bool, error) {
	if len(versions) == 0 {
		return false, nil
	}
	installed := versions[len(versions)-1]
	common := cmp.Or(installed.CommonVersion, installed.ContractVersion)
	routes, err := c.listDeclaredRoutes(ctx, source, installed, verdict)
	if err != nil || len(routes) == 0 || common.Number == 1 {
		return false, err
	}
	sentPosition, isOpen, err := c.findSentPosition(ctx, source, verdict)
	if err != nil || !isOpen || sentPosition > common.Position {
		return false, err
	}
	if versions[0].Number >= common.Number {
		return true, nil // The manifest no longer lists the version to compare with.
	}
	sends, err := c.predictSends(ctx, source, installed, verdict)
	if err != nil {
		return false, err
	}
	areSendsEqual := true
	for index, version := range versions {
		if version.Number > common.Number || version.Number < common.Number && versions[index+1].Position < sentPosition {
			continue
		}
		declared, err := c.listDeclaredRoutes(ctx, source, version, verdict)
		if c.precedesJoinBlock(source.target, err) {
			continue // Every copy has the join block, and so the next version.
		} else if err != nil {
			return false, err
		}
		earlier, err := c.predictSends(ctx, source, version, verdict)
		if err != nil {
			return false, err
		}
		areSendsEqual = areSendsEqual && earlier.isEqual(sends)
		if routes = append(routes, declared...); len(declared) == 0 {
			routes = append(routes, source.End) // A copy's own version may then send on the verdict's channel.
		}
	}
	return !areSendsEqual && !haveCommonSigner(routes), nil
}

// findSentPosition returns the position at which source has sent the message of verdict, or zero if that is unknown.
func (c *Client) findSentPosition(ctx context.Context, source installedEnd, verdict *wire.MessageDelivery) (position uint64, isOpen bool, _ error) {
	key, sent := string(source.BuildOutboxKey(verdict.Name)), &wire.MessageRecord{}
	for row, err := range c.Scan(ctx, Query{Collection: source.target.Name, End: key + "\x00", readsMessages: true}, key) {
		if err != nil {
			return 0, false, fmt.Errorf("read collection %q: %w", source.target.Name, err)
		}
		_ = sent.UnmarshalVTUnsafe(row.Data) // Executors have encoded it.
		// A record of format 3 lacks its position, but only a signer's verdict writes it again.
		if position = sent.SentPosition; sent.Signers|sent.RejectionSigners == 0 {
			position = row.Position
		}
	}
	return position, bytes.Equal(sent.Nonce, verdict.Nonce), nil
}

// listDeclaredRoutes returns the ends on which the key function of version declares a message for verdict.
func (c *Client) listDeclaredRoutes(ctx context.Context, source installedEnd, version *contractVersion, verdict *wire.MessageDelivery) (routes []*channel.End, _ error) {
	if err := c.loadProgram(ctx, source.target, source.contract, version); err != nil {
		return nil, err
	}
	program := version.program.Load()
	call := buildVerdictCall(source, program, verdict)
	if call == nil {
		return nil, nil
	}
	// A key function that fails sends nothing.
	keys, _ := program.DeclareKeys(call, &script.Budget{Steps: script.MaxHandlerSteps})
	for _, end := range program.Channels {
		if slices.ContainsFunc(keys, func(key script.Key) bool { return key.Channel == end.Name }) {
			routes = append(routes, end)
		}
	}
	return routes, nil
}

// buildVerdictCall returns the call of the handler of verdict, or nil if program lacks the channel of source.
func buildVerdictCall(source installedEnd, program *script.Program, verdict *wire.MessageDelivery) *script.Call {
	index := slices.IndexFunc(program.Channels, source.IsSameEnd)
	if index < 0 {
		return nil
	}
	isAccepted := verdict.Verdict == wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED
	arguments := script.BuildVerdictArguments(program.Channels[index].Name, verdict.Name, source.ComputeSentID(verdict.Nonce, verdict.Data), verdict.Data, isAccepted)
	return &script.Call{Collection: source.target.Name, Handler: script.HandlerOfVerdict, Arguments: arguments}
}

// haveCommonSigner reports whether one company signs all of ends, or ends is empty.
func haveCommonSigner(ends []*channel.End) bool {
	return len(ends) == 0 || slices.ContainsFunc(ends[0].Signers, func(signer string) bool {
		return !slices.ContainsFunc(ends, func(end *channel.End) bool { return end.GetSignerBit(signer) == 0 })
	})
}
