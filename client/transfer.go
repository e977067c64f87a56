package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/wire"
)

// The interval between two checks of a message that waits for another signer doubles from the first to the second.
const minMessagePollInterval, maxMessagePollInterval = 25 * time.Millisecond, time.Second

// redeliveryInterval is how often a waiting message or verdict is delivered again. An end that has closed meanwhile waits for no other signer.
const redeliveryInterval = time.Minute

const settlementAdvice = `the members of both ends must settle the message as docs/transfers.md describes under "Closures and removals"`

// Causes of a DeliveryError, for errors.Is.
var (
	ErrMinorityClosure    = errors.New("this company's copy was closed by at most half of the members, so it attests no message or verdict; " + settlementAdvice)
	ErrClosedSourceSends  = errors.New("the source is closed, and its on_verdict sends a message; approve a version that keeps the goods")
	ErrSentAfterClosure   = errors.New("a closed copy has sent the message in format 4, and another copy may have sent the same goods; " + settlementAdvice)
	ErrRefundNeedsUpgrade = errors.New("the message is rejected, and a closed source refunds it only from format 4 on; approve that format")
)

// transfer is one client's progress with one message. All of it can be derived from the two collections again.
type transfer struct {
	Message
	owner       *Client
	destination *collectionState
	// deliveredAt is when the destination last got this company's attestation.
	deliveredAt time.Time
	// contractsNotBefore is the time after which the source's list of removed members must have been read. A relay follows that list itself.
	contractsNotBefore time.Time
	// deliveredReason is the reason of the rejection in the first delivery that showed one.
	deliveredReason string
	// mayBeSettled is set until a retry has seen the message open.
	mayBeSettled bool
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
	err := t.carryAttestations(ctx)
	if errors.Is(err, ErrUnknownChannel) || errors.Is(err, ErrMinorityClosure) {
		// The channel carries nothing any more, but the message may have been settled before.
		if isSettled, lookupErr := t.lookUpSettlement(ctx); isSettled || lookupErr != nil {
			return lookupErr
		}
	}
	return err
}

// getID returns the ID of no record if t.ID is invalid.
func (t *transfer) getID() []byte {
	id, _ := hex.DecodeString(t.ID)
	return id
}

// carryAttestations takes the company's attestation of the message to the destination, and that of its verdict to the source.
func (t *transfer) carryAttestations(ctx context.Context) error {
	c, id := t.owner, t.getID()
	source, destination, err := t.findEnds(ctx)
	if err != nil {
		return err
	}
	if t.Status == MessageSent {
		return t.refundAfterRemoval(ctx, source)
	}
	// The source refunds no message that the company has asked it to attest, so this check comes first.
	departure, err := c.readDeparture(ctx, source, destination, channel.BuildInboxKey(id))
	if err != nil {
		return err
	}
	if departure != nil {
		return t.refundAfterDeparture(ctx, source, departure)
	}
	sent, err := t.readSentRecord(ctx, source)
	if err != nil {
		return err
	}
	isOpen, isDue := bytes.Equal(sent.record.Id, id), time.Since(t.deliveredAt) > redeliveryInterval
	// A message that may not leave the source can still have a verdict from before.
	var blockingErr error
	if isOpen && isDue {
		if blockingErr = c.checkMajorityRule(ctx, source, sent); blockingErr == nil {
			err = t.deliverToDestination(ctx, source, destination, sent)
		}
		if err != nil {
			return err
		}
	}
	received, err := c.readMessageRecord(ctx, destination.target, channel.BuildInboxKey(id))
	switch {
	case err != nil:
		return err
	case received.attestation == nil && !isOpen:
		return errors.New("neither collection has the message")
	case received.attestation == nil:
		t.WaitingFor = destination.ListMissingSigners(received.record.Signers)
		return blockingErr
	}
	verdict := received.record.Verdict
	if isOpen && (isDue || *channel.SelectVerdictSigners(sent.record, verdict)&source.GetSignerBit(c.GetCompany()) == 0) {
		if sent.record, err = t.deliverToSource(ctx, source, destination, sent.record, received); err != nil {
			t.WaitingFor = nil
			return err
		}
	}
	if bytes.Equal(sent.record.Id, id) {
		t.WaitingFor = source.ListMissingSigners(*channel.SelectVerdictSigners(sent.record, verdict))
	} else {
		t.setFinalStatus(received.record)
	}
	return nil
}

// readSentRecord returns the record of source with the message's name. A request for an attestation would mark a later
// message with that name, which no departure could then refund, so a retry compares the ID first.
func (t *transfer) readSentRecord(ctx context.Context, source installedEnd) (attestedRecord, error) {
	key := source.BuildOutboxKey(t.Name)
	if t.mayBeSettled && source.target.getFormat().GetRules().RefundsAfterDeparture {
		record, err := t.owner.scanMessageRecord(ctx, source.target, key)
		if err != nil || !bytes.Equal(record.Id, t.getID()) {
			return attestedRecord{record: record}, err
		}
		t.mayBeSettled = false
	}
	return t.owner.readMessageRecord(ctx, source.target, key)
}

func (t *transfer) deliverToDestination(ctx context.Context, source, destination installedEnd, sent attestedRecord) error {
	c := t.owner
	if sent.needsClosureCheck {
		if err := c.checkClosure(ctx, source); err != nil {
			return err
		}
	}
	delivery := &wire.MessageDelivery{Address: destination.GetAddress(), Nonce: sent.record.Nonce, Data: sent.record.Data, Attestation: sent.attestation}
	record, err := c.submitDelivery(ctx, destination, delivery, nil)
	// A text that the handler has computed is only in the result of the delivery that ran it.
	t.deliveredReason = cmp.Or(t.deliveredReason, record.GetRejectionReason())
	if err != nil && getRefusalReason(err) != ReasonCollectionClosed && ctx.Err() == nil {
		// The handler may declare a dependency or a channel that is no longer usable. An open destination refuses this second form.
		_, secondErr := c.submitDelivery(ctx, destination, delivery, &wire.DeliveryOptions{OmitsHandlerKeys: true})
		if secondErr == nil || getRefusalReason(secondErr) == ReasonCollectionClosed {
			err = secondErr
		}
	}
	if getRefusalReason(err) == ReasonCollectionClosed {
		return fmt.Errorf("collection %q: %w", destination.target.Name, ErrMinorityClosure)
	}
	if err == nil {
		t.deliveredAt = time.Now()
	}
	return err
}

// deliverToSource returns the source's record of the message after the delivery of its verdict.
func (t *transfer) deliverToSource(ctx context.Context, source, destination installedEnd, sent *wire.MessageRecord, received attestedRecord) (*wire.MessageRecord, error) {
	c, verdict := t.owner, received.record.Verdict
	if received.needsClosureCheck {
		if err := c.checkClosure(ctx, destination); err != nil {
			return nil, err
		}
	}
	record, err := c.submitDelivery(ctx, source, &wire.MessageDelivery{
		Address: source.GetAddress(), Nonce: sent.Nonce, Data: sent.Data, Name: t.Name, Verdict: verdict, Attestation: received.attestation,
	}, nil)
	if getRefusalReason(err) != ReasonCollectionClosed {
		return record, err
	}
	if isSendRefused(err) {
		return nil, fmt.Errorf("collection %q: %w", source.target.Name, ErrClosedSourceSends)
	}
	if verdict == wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED {
		return &wire.MessageRecord{}, nil // The source cannot record the verdict, and has nothing to refund.
	}
	if err := c.checkClosure(ctx, source); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("collection %q: %w", source.target.Name, ErrRefundNeedsUpgrade)
}

// isSendRefused reports whether a closed source has refused a verdict because of a message that its handler sends.
func isSendRefused(err error) bool {
	refusal, isRefused := errors.AsType[*RefusedError](err)
	return isRefused && refusal.Receipt.Reason == ReasonCollectionClosed && refusal.Receipt.Message != ""
}

// setFinalStatus takes the destination's record of a message that the source has settled.
func (t *transfer) setFinalStatus(received *wire.MessageRecord) {
	switch t.WaitingFor = nil; received.GetVerdict() {
	case wire.MessageVerdict_MESSAGE_VERDICT_ACCEPTED:
		t.Status = MessageAccepted
	case wire.MessageVerdict_MESSAGE_VERDICT_REJECTED:
		t.Status, t.Reason = MessageRejected, cmp.Or(t.deliveredReason, received.RejectionReason)
	default:
		t.Status = MessageSettled
	}
}

// lookUpSettlement sets a final status if the source has settled the message. It needs no installed channel and no attestation.
func (t *transfer) lookUpSettlement(ctx context.Context) (isSettled bool, _ error) {
	c := t.owner
	target, err := c.findTarget(ctx, t.Collection)
	if err != nil {
		return false, err
	}
	if !c.getIdentity().CanReadAllKeys(target.Collection) {
		t.Status = MessageSent
		return true, nil
	}
	sent, err := c.scanMessageRecord(ctx, target, channel.FormatOutboxKey(t.address, t.Name))
	if err != nil || bytes.Equal(sent.Id, t.getID()) {
		return false, err
	}
	var received *wire.MessageRecord
	source, err := c.findEndInVersions(ctx, target, math.MaxInt, t.isSendingEnd)
	if err == nil {
		if t.destination = c.findPeerCollection(target, source.End); t.destination == nil {
			t.Status = MessageSent
			return true, nil
		}
		received, err = c.scanMessageRecord(ctx, t.destination, channel.BuildInboxKey(t.getID()))
	}
	if err == nil && received.Verdict == wire.MessageVerdict_MESSAGE_VERDICT_UNSPECIFIED {
		received, err = t.findRefund(ctx, source, departureRefund)
	}
	if err != nil && !errors.Is(err, ErrUnknownChannel) {
		return false, err
	}
	t.setFinalStatus(received)
	return true, nil
}

func (t *transfer) isSendingEnd(end *channel.End) bool {
	return hex.EncodeToString(end.GetAddress()) == t.address
}

// findSource returns the sending end, and sets t.Channel.
func (t *transfer) findSource(ctx context.Context) (source installedEnd, err error) {
	target, err := t.owner.findTarget(ctx, t.Collection)
	if err == nil {
		source, err = t.owner.findEnd(ctx, target, t.isSendingEnd)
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
