package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/wire"
)

// From format 4 on, any member of a source can record that it has removed a signer. The source then
// counts that as the signer's rejection of each message that the signer cannot have attested.

// removalRefund stands for the destination's record of a message that the source has refunded after the removal of its signers.
var removalRefund = &wire.MessageRecord{Verdict: wire.MessageVerdict_MESSAGE_VERDICT_REJECTED, RejectionReason: "the source has removed the channel's signer"}

// errMembersRemoved makes a relay read the open messages again, since it may now refund some that it has skipped.
var errMembersRemoved = errors.New("the collection has removed a member")

// canRecordRemovals reports whether target can have removed a member, and c can then refund the messages of that signer.
func (c *Client) canRecordRemovals(target *collectionState) bool {
	return len(target.Committee) > 1 && target.getFormat().GetRules().RefundsAfterDeparture && c.getIdentity().CanReadAllKeys(target.Collection)
}

// listRemovedSigners returns the signers of source that snapshot shows as removed, if c can record that.
func (c *Client) listRemovedSigners(source installedEnd, snapshot *contractSnapshot) []string {
	target, manifest := source.target, &snapshot.manifest
	if len(manifest.RemovedMembers) == 0 || !c.canRecordRemovals(target) {
		return nil
	}
	return contract.ListNonmemberSigners(source.End, contract.ListMembers(target.getDirectory(), target.Collection, manifest.RemovedMembers, manifest.AddedMembers))
}

// hasOnlyRemovedSigners uses the cached contracts, which have source.
func (c *Client) hasOnlyRemovedSigners(source installedEnd) bool {
	return len(c.listRemovedSigners(source, source.target.contracts.snapshot.Load())) == len(source.Signers)
}

// announceRemovals records the departures of the removed signers of source, unless a snapshot shows them already.
func (c *Client) announceRemovals(ctx context.Context, source installedEnd) error {
	key := messageBatchKey{target: source.target, address: string(source.GetAddress())}
	_, err := c.messages.removals.do(ctx, key, struct{}{}, func(ctx context.Context, requests []struct{}) ([]struct{}, error) {
		var snapshot *contractSnapshot
		isUnrecorded := func(signer string) bool { return snapshot.findDeparture(source, signer) == nil }
		for _, notBefore := range [...]time.Time{{}, time.Now()} {
			var err error
			if snapshot, err = c.loadContracts(ctx, source.target, notBefore); err != nil || !slices.ContainsFunc(c.listRemovedSigners(source, snapshot), isUnrecorded) {
				return requests, err
			}
		}
		options := &wire.DeliveryOptions{IsRemoval: true, ShardCount: uint32(c.engine.directory.ShardCount)}
		argument := wire.AppendEncoded(wire.Encode(&wire.MessageDelivery{Address: source.GetAddress()}), options)
		var results [1]deliveryResult
		c.submitDeliveries(ctx, source.target, []Operation{Call(source.contract, contract.DepartureFunction, argument)}, results[:])
		if results[0].err == nil {
			_, results[0].err = c.loadContracts(ctx, source.target, time.Now()) // A refund takes its keys from the cached departures.
		}
		return requests, results[0].err
	})
	return err
}

// refundAfterRemoval takes the end of a message that the client cannot deliver. It leaves the status MessageSent
// unless the source has removed all signers, and has settled the message or refunds it now.
func (t *transfer) refundAfterRemoval(ctx context.Context, source installedEnd) error {
	c, id := t.owner, t.getID()
	if !c.canRecordRemovals(source.target) {
		return nil
	}
	if _, err := c.loadContracts(ctx, source.target, t.contractsNotBefore); err != nil {
		t.Status = MessagePending
		return err
	}
	if !c.hasOnlyRemovedSigners(source) {
		return nil
	}
	sent, err := c.scanMessageRecord(ctx, source.target, source.BuildOutboxKey(t.Name))
	if err == nil && !bytes.Equal(sent.Id, id) {
		return t.lookUpRemovalRefund(ctx, source)
	}
	if err == nil {
		err = c.announceRemovals(ctx, source)
	}
	if err == nil {
		sent, err = t.requestRefund(ctx, source, sent)
	}
	switch {
	case isSendRefused(err):
		t.Status, err = MessagePending, fmt.Errorf("collection %q: %w", source.target.Name, ErrClosedSourceSends)
	case errors.Is(err, errDeliveryDenied), getRefusalReason(err) == ReasonCollectionClosed:
		err = nil
	case err != nil:
		t.Status = MessagePending
	case !bytes.Equal(sent.Id, id):
		t.setFinalStatus(removalRefund)
	}
	return err
}

// lookUpRemovalRefund sets the status of a settled message whose signers are all removed. It was refunded if one has never attested it.
func (t *transfer) lookUpRemovalRefund(ctx context.Context, source installedEnd) error {
	refund, err := t.findRefund(ctx, source, removalRefund)
	if t.Status = MessagePending; err == nil {
		t.setFinalStatus(refund)
	}
	return err
}
