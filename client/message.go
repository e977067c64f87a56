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

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// MessageStatus is how far a message between two collections has got.
type MessageStatus string

// The statuses of a message.
const (
	// MessageAccepted and MessageRejected are final: the destination has decided, and the source has applied that verdict.
	MessageAccepted MessageStatus = "accepted"
	MessageRejected MessageStatus = "rejected"
	// MessageSettled is final too: the source has applied a verdict, which the client can no longer find.
	// That happens 48 hours after the channel's line was deleted at the source, at the earliest, or once the source has removed all signers.
	MessageSettled MessageStatus = "settled"
	// MessagePending means that the delivery is incomplete. Another attempt or a relay completes it.
	MessagePending MessageStatus = "pending"
	// MessageSent means that only a relay can deliver the message, since the profile may not read and write both collections.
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

// parseSentMessage returns the zero value unless e has the exact form of an event of ctx.send. ctx.emit accepts the same name.
func (e Event) parseSentMessage() script.SentEvent {
	var sent script.SentEvent
	if e.Name != script.SentEventName || json.Unmarshal(e.Data, &sent) != nil || !isHexadecimalHash(sent.ID) || !isHexadecimalHash(sent.Address) {
		return script.SentEvent{}
	}
	if encoded, _ := json.Marshal(sent); !bytes.Equal(encoded, e.Data) { // sent has only strings.
		return script.SentEvent{}
	}
	return sent
}

func isHexadecimalHash(text string) bool {
	decoded, err := hex.DecodeString(text)
	return err == nil && len(decoded) == len(ledger.Hash{})
}

// DeliveryError reports a message that is still pending. Unless NeedsOperator is true, DeliverMessages,
// a repetition of the transaction with its idempotency key, or a relay completes the delivery.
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

// NeedsOperator reports whether a closure blocks the message, so that repeating the delivery does not complete it.
func (e *DeliveryError) NeedsOperator() bool {
	return errors.Is(e.Cause, ErrMinorityClosure) || errors.Is(e.Cause, ErrRefundNeedsUpgrade) ||
		errors.Is(e.Cause, ErrClosedSourceSends) || errors.Is(e.Cause, ErrSentAfterClosure)
}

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
			messages = append(messages, Message{
				Collection: receipt.ID.Collection, Channel: sent.Channel, Name: sent.Name, ID: sent.ID, address: sent.Address,
			})
		}
	}
	if len(messages) == 0 {
		return nil, nil
	}
	failures, isRetry := make([]error, len(messages)), receipt.reply == nil || receipt.reply.IsReplayed()
	var group sync.WaitGroup
	for index, message := range messages {
		group.Go(func() { messages[index], failures[index] = c.deliverMessage(ctx, message, isRetry) })
	}
	group.Wait()
	return messages, cmp.Or(failures...)
}

// DeliverMessage is DeliverMessages for one message that a Client has returned, such as an open one.
func (c *Client) DeliverMessage(ctx context.Context, message Message) (Message, error) {
	return c.deliverMessage(ctx, message, true)
}

func (c *Client) deliverMessage(ctx context.Context, message Message, mayBeSettled bool) (Message, error) {
	t := &transfer{Message: message, owner: c.getProfileClient(), contractsNotBefore: time.Now(), mayBeSettled: mayBeSettled}
	t.Status = MessagePending
	err := t.complete(ctx)
	if errors.Is(err, errDeliveryDenied) {
		t.Status, t.WaitingFor, err = MessageSent, nil, nil
	}
	if t.destination != nil && !c.canReadHandlerText(t.destination) {
		t.Reason = ""
	}
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused && !c.canReadHandlerText(refused.Receipt.ID.target) {
		err = fmt.Errorf("a contract has refused the delivery with %s", refused.Receipt.Reason)
	}
	if err != nil {
		return t.Message, &DeliveryError{t.Message, err}
	}
	return t.Message, nil
}

// canReadHandlerText reports whether c may see why a handler in target has refused. A delivery runs
// with the rights of the whole profile, and the text can quote any record of target or its dependencies.
func (c *Client) canReadHandlerText(target *collectionState) bool {
	return c.getIdentity().CanReadAllKeys(target.Collection) && !c.getIdentity().IsLimitedToPrefixes(target.Collection)
}
