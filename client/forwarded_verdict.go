package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/wire"
)

// The members of a closed collection share no log, so a verdict reaches the copy of a member that is no signer only outside the ledger.

// ForwardedVerdict is a signer's attestation of the verdict of an open message. It is as confidential as Collection.
type ForwardedVerdict struct {
	// Collection is the message's source.
	Collection string `json:"collection"`
	// Delivery has the message's data and the attestation.
	Delivery []byte `json:"delivery"`
}

// ExportVerdicts yields the verdict of each open message of collection that c's company signs, and that its destination has decided
// or that the company can refund after its departure. timeout bounds the wait for each message, and not the whole export.
func (c *Client) ExportVerdicts(ctx context.Context, collection string, timeout time.Duration) iter.Seq2[ForwardedVerdict, error] {
	return func(yield func(ForwardedVerdict, error) bool) {
		for record, err := range c.Scan(ctx, Query{Collection: collection, PageTimeout: timeout, readsMessages: true}, channel.OutboxPrefix) {
			verdict := ForwardedVerdict{Collection: collection}
			if err == nil {
				attempt, cancel := context.WithTimeout(ctx, timeout)
				verdict.Delivery, err = c.buildVerdictDelivery(attempt, collection, record)
				cancel()
			}
			// A channel that has stopped must not keep the other channels' verdicts back.
			if errors.Is(err, ErrUnknownChannel) || errors.Is(err, ErrMinorityClosure) || err == nil && verdict.Delivery == nil {
				continue
			}
			if !yield(verdict, err) || err != nil {
				return
			}
		}
	}
}

// buildVerdictDelivery takes a record with channel.OutboxPrefix. It returns nil if the company can attest no verdict of that message.
func (c *Client) buildVerdictDelivery(ctx context.Context, collection string, record Record) ([]byte, error) {
	t, sent := c.newTransfer(collection, record), &wire.MessageRecord{}
	_ = sent.UnmarshalVTUnsafe(record.Data) // Executors have encoded it.
	source, destination, err := t.findEnds(ctx)
	if err != nil || t.Status == MessageSent || channel.IsFollowUpNonce(sent.Nonce) {
		return nil, err
	}
	received, err := c.readMessageRecord(ctx, destination.target, channel.BuildInboxKey(t.getID()))
	if errors.Is(err, ErrMinorityClosure) {
		received, err = c.attestRefund(ctx, source, destination, []byte(record.Key), sent.Nonce)
	}
	if err == nil && received.needsClosureCheck {
		err = c.checkClosure(ctx, destination)
	}
	if err != nil || received.attestation == nil {
		return nil, err
	}
	return wire.Encode(&wire.MessageDelivery{
		Address: source.GetAddress(), Nonce: sent.Nonce, Data: sent.Data, Name: t.Name, Verdict: received.record.Verdict, Attestation: received.attestation,
	}), nil
}

// ImportVerdict applies verdict to the company's copy of a closed collection.
// The message stays pending until the verdicts of the signers in WaitingFor are imported too. Repeating it changes nothing.
func (c *Client) ImportVerdict(ctx context.Context, verdict ForwardedVerdict) (Message, error) {
	delivery := &wire.MessageDelivery{}
	if delivery.UnmarshalVT(verdict.Delivery) != nil || delivery.Verdict == wire.MessageVerdict_MESSAGE_VERDICT_UNSPECIFIED || len(delivery.Attestation.GetPath()) == 0 {
		return Message{}, fmt.Errorf("%w: the delivery is not an attested verdict", ErrInvalid)
	}
	t := &transfer{owner: c, Message: Message{Collection: verdict.Collection, Name: delivery.Name, Status: MessagePending, address: hex.EncodeToString(delivery.Address)}}
	source, err := t.findSource(ctx)
	if err != nil {
		return t.Message, err
	}
	id := source.ComputeSentID(delivery.Nonce, delivery.Data)
	t.ID = hex.EncodeToString(id)
	if channel.IsFollowUpNonce(delivery.Nonce) {
		// This copy may have sent other data than the exporter's, or none.
		return t.Message, &DeliveryError{t.Message, ErrSentAfterClosure}
	}
	record, err := c.submitDelivery(ctx, source, delivery, &wire.DeliveryOptions{IsForwarded: true})
	switch {
	case isSendRefused(err):
		return t.Message, &DeliveryError{t.Message, fmt.Errorf("collection %q: %w", source.target.Name, ErrClosedSourceSends)}
	case err != nil:
		return t.Message, &DeliveryError{t.Message, err}
	case bytes.Equal(record.Id, id):
		t.WaitingFor = source.ListMissingSigners(*channel.SelectVerdictSigners(record, delivery.Verdict))
	default:
		t.setFinalStatus(&wire.MessageRecord{Verdict: delivery.Verdict})
	}
	return t.Message, nil
}
