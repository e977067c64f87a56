package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// The interval between two checks of a message that waits for another signer doubles from the first to the second.
const minMessagePollInterval, maxMessagePollInterval = 25 * time.Millisecond, time.Second

// redeliveryInterval is how often a waiting message is delivered again, so that a destination that has closed meanwhile rejects it.
const redeliveryInterval = time.Minute

// MessageStatus is how far a message between two collections has got.
type MessageStatus string

// The statuses of a message.
const (
	// MessageAccepted and MessageRejected are final: the destination has decided, and the source has applied that verdict.
	MessageAccepted MessageStatus = "accepted"
	MessageRejected MessageStatus = "rejected"
	// MessagePending means that the delivery is incomplete. Another attempt or a relay completes it.
	MessagePending MessageStatus = "pending"
	// MessageSent means that only a relay can deliver the message, since the profile has no access to its destination.
	MessageSent MessageStatus = "sent"
)

// Message is one that a contract has sent to a contract of another collection.
type Message struct {
	// Collection is the source. Channel and Name are the arguments of ctx.send.
	Collection string `json:"collection"`
	Channel    string `json:"channel"`
	Name       string `json:"name"`
	// ID is hexadecimal. Unlike Name, the destination sees it.
	ID     string        `json:"id"`
	Status MessageStatus `json:"status"`
	// Reason is the refusal or the error of the destination's contract. The source collection does not learn it.
	Reason string `json:"reason,omitempty"`
	// WaitingFor names the other signers whose relays a pending message needs next.
	WaitingFor []string `json:"waiting_for,omitempty"`

	// address is that of the sending end, in hexadecimal.
	address string
}

// IsSentMessage reports whether ctx.send has emitted e.
func (e Event) IsSentMessage() bool { return e.parseSentMessage().Address != "" }

func (e Event) parseSentMessage() (sent script.SentEvent) {
	if e.Name == script.SentEventName {
		_ = json.Unmarshal(e.Data, &sent) // A contract without channels can emit any data under that name.
	}
	return sent
}

// DeliveryError reports a message that is still pending. Nothing is lost: DeliverMessages, a
// repetition of the transaction with its idempotency key, or a relay completes the delivery.
type DeliveryError struct {
	Message Message
	Cause   error
}

func (e *DeliveryError) Error() string {
	summary := fmt.Sprintf("message %q on channel %q is pending", e.Message.Name, e.Message.Channel)
	if len(e.Message.WaitingFor) > 0 {
		summary += ", and waits for the relay of " + strings.Join(e.Message.WaitingFor, ", ")
	}
	return fmt.Sprintf("%s: %v", summary, e.Cause)
}

// Unwrap returns Cause.
func (e *DeliveryError) Unwrap() error { return e.Cause }

// SubmitAndDeliver is Submit followed by DeliverMessages. It returns the receipt with a *DeliveryError too.
func (c *Client) SubmitAndDeliver(ctx context.Context, transaction Transaction) (*Receipt, []Message, error) {
	receipt, err := c.Submit(ctx, transaction)
	if err != nil {
		return nil, nil, err
	}
	messages, err := c.DeliverMessages(ctx, receipt)
	return receipt, messages, err
}

// DeliverMessages takes each message that a transaction has sent to its destination, and the verdict back. It returns
// the messages in order, once none is pending or ctx ends. The error is that of the first pending one, a *DeliveryError.
// A message takes effect once, however many clients deliver it.
func (c *Client) DeliverMessages(ctx context.Context, receipt *Receipt) ([]Message, error) {
	var messages []Message
	for _, event := range receipt.Events {
		if sent := event.parseSentMessage(); sent.Address != "" {
			messages = append(messages, Message{Collection: receipt.ID.Collection, Channel: sent.Channel, Name: sent.Name, ID: sent.ID, address: sent.Address})
		}
	}
	if len(messages) == 0 {
		return nil, nil
	}
	failures := make([]error, len(messages))
	var group sync.WaitGroup
	for index, message := range messages {
		group.Go(func() { messages[index], failures[index] = c.DeliverMessage(ctx, message) })
	}
	group.Wait()
	return messages, cmp.Or(failures...)
}

// DeliverMessage is DeliverMessages for one message that a Client has returned, such as an open one.
func (c *Client) DeliverMessage(ctx context.Context, message Message) (Message, error) {
	t := &transfer{Message: message, owner: c.getProfileClient()}
	t.Status = MessagePending
	if err := t.complete(ctx); err != nil {
		return t.Message, &DeliveryError{t.Message, err}
	}
	if t.destination != nil && !c.identity.CanReadAllKeys(t.destination.Collection) {
		t.Reason = "" // It can quote any record of the destination.
	}
	return t.Message, nil
}

// transfer is one client's progress with one message. All of it can be derived from the two collections again.
type transfer struct {
	Message
	owner       *Client
	destination *collectionState
	// deliveredAt is when the destination last got this company's attestation.
	deliveredAt time.Time
}

func (t *transfer) complete(ctx context.Context) error {
	for interval := minMessagePollInterval; ; interval = min(2*interval, maxMessagePollInterval) {
		if err := t.advance(ctx); err != nil || t.Status != MessagePending {
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// advance takes every step that needs no other signer.
func (t *transfer) advance(ctx context.Context) error {
	c := t.owner
	source, destination, err := t.findEnds(ctx)
	if err != nil || t.Status == MessageSent {
		return err
	}
	id, _ := hex.DecodeString(t.ID) // An invalid ID is that of no record.
	sent, err := c.readMessageRecord(ctx, source.target, source.BuildOutboxKey(t.Name))
	if err != nil {
		return err
	}
	isOpen := bytes.Equal(sent.record.Id, id)
	delivery := &wire.MessageDelivery{Address: destination.GetAddress(), Nonce: sent.record.Nonce, Data: sent.record.Data, Attestation: sent.attestation}
	if isOpen && time.Since(t.deliveredAt) > redeliveryInterval {
		if _, err := c.submitDelivery(ctx, destination, delivery); err != nil {
			return err
		}
		t.deliveredAt = time.Now()
	}
	received, err := c.readMessageRecord(ctx, destination.target, channel.BuildInboxKey(id))
	switch {
	case err != nil:
		return err
	case received.attestation == nil && !isOpen:
		return errors.New("neither collection has the message")
	case received.attestation == nil:
		t.WaitingFor = destination.ListMissingSigners(received.record.Signers)
		return nil
	}
	verdict := received.record.Verdict
	if isOpen && *channel.SelectVerdictSigners(sent.record, verdict)&source.GetSignerBit(c.GetCompany()) == 0 {
		delivery.Address, delivery.Name, delivery.Verdict, delivery.Attestation = source.GetAddress(), t.Name, verdict, received.attestation
		sent.record, err = c.submitDelivery(ctx, source, delivery)
		if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused && refusal.Receipt.Reason == ReasonCollectionClosed &&
			verdict == wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED {
			sent.record = &wire.MessageRecord{} // The source can never record the verdict, and has nothing to refund.
		} else if err != nil {
			t.WaitingFor = nil
			return err
		}
	}
	switch {
	case bytes.Equal(sent.record.Id, id):
		t.WaitingFor = source.ListMissingSigners(*channel.SelectVerdictSigners(sent.record, verdict))
	case verdict == wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED:
		t.Status, t.WaitingFor = MessageAccepted, nil
	default:
		t.Status, t.WaitingFor, t.Reason = MessageRejected, nil, received.record.RejectionReason
	}
	return nil
}

// findSource returns the sending end, and sets t.Channel.
func (t *transfer) findSource(ctx context.Context) (source installedEnd, err error) {
	target, err := t.owner.findTarget(t.Collection)
	if err == nil {
		source, err = t.owner.findEnd(ctx, target, func(end *channel.End) bool { return hex.EncodeToString(end.GetAddress()) == t.address })
	}
	if err == nil {
		t.Channel = source.Name
	}
	return source, err
}

// findEnds sets the status to MessageSent if the client cannot deliver the message.
func (t *transfer) findEnds(ctx context.Context) (source, destination installedEnd, err error) {
	if source, err = t.findSource(ctx); err != nil {
		return source, destination, err
	}
	if t.destination = t.owner.findPeerCollection(source.target, source.End); t.destination == nil {
		t.Status = MessageSent
		return source, destination, nil
	}
	destination, err = t.owner.findEnd(ctx, t.destination, source.IsPeerOf)
	return source, destination, err
}
