package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/wire"
)

const (
	// channelSearchInterval is how often a relay looks for a channel in a collection that has none, and for new release keys in the others.
	channelSearchInterval = 30 * time.Second
	// relayAttemptTimeout bounds one attempt at a message, and a page of the open ones.
	relayAttemptTimeout = 15 * time.Second
	// maxRelayRetryInterval bounds the interval between two attempts at a message.
	maxRelayRetryInterval = 10 * time.Second
	// blockedRetryInterval is the interval between two attempts at a message whose error needs an operator.
	blockedRetryInterval = 10 * time.Minute
	// maxRelayAttemptCount bounds the concurrent attempts of one channel, so that its outage delays no other.
	maxRelayAttemptCount = 256
)

// ListOpenMessages yields the messages that collection has sent, and whose verdicts it has not applied.
// Their status is MessagePending. Channel is empty if no installed contract declares it.
func (c *Client) ListOpenMessages(ctx context.Context, collection string) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		for record, err := range c.Scan(ctx, Query{Collection: collection, readsMessages: true}, channel.OutboxPrefix) {
			t := c.newTransfer(collection, record)
			if err == nil {
				if _, err = t.findSource(ctx); errors.Is(err, ErrUnknownChannel) {
					err = nil
				}
			}
			if !yield(t.Message, err) || err != nil {
				return
			}
		}
	}
}

// newTransfer takes a record with channel.OutboxPrefix.
func (c *Client) newTransfer(collection string, record Record) *transfer {
	var stored wire.MessageRecord
	_ = stored.UnmarshalVTUnsafe(record.Data) // Executors have encoded it.
	address, name := channel.ParseOutboxKey(record.Key)
	return &transfer{owner: c, Message: Message{
		address: address, Collection: collection, Name: name, ID: hex.EncodeToString(stored.Id), Status: MessagePending,
	}}
}

// Relay delivers every open message that c can, and each new one, until ctx ends. It keeps no state, and any number of
// relays may run. It calls report for each message that has become final, and for each error, after which it tries again.
// The calls of report do not overlap.
func (c *Client) Relay(ctx context.Context, report func(Message, error)) {
	r := &relay{owner: c, ctx: ctx, report: report, isOpen: map[string]bool{}, channels: map[string]*relayQueue{}}
	for isFollowed := map[string]bool{}; ctx.Err() == nil; {
		for _, name := range c.ListCollections() {
			if target, err := c.findTarget(ctx, name); err == nil && !isFollowed[name] {
				isFollowed[name] = true
				r.goroutines.Go(func() { r.followCollection(target) })
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(channelSearchInterval):
		}
	}
	// No attempt starts after this.
	r.mutex.Lock()
	clear(r.channels)
	r.mutex.Unlock()
	r.goroutines.Wait()
}

type relay struct {
	owner      *Client
	ctx        context.Context
	goroutines sync.WaitGroup

	// mutex guards the other fields.
	mutex  sync.Mutex
	report func(Message, error)
	// isOpen holds the IDs of the messages that are queued, in an attempt, or waiting for the next one.
	isOpen map[string]bool
	// channels is indexed by transfer.address.
	channels map[string]*relayQueue
}

type relayQueue struct {
	waiting      []relayedTransfer
	attemptCount int
}

type relayedTransfer struct {
	*transfer
	retryInterval time.Duration
}

func (r *relay) followCollection(target *collectionState) {
	for r.ctx.Err() == nil {
		interval, err := maxMessagePollInterval, r.followMessages(target)
		if errors.Is(err, ErrUnknownChannel) {
			interval = channelSearchInterval
		} else if r.ctx.Err() == nil && !errors.Is(err, errMembersRemoved) {
			r.reportError(target, fmt.Errorf("read the open messages of %q: %w", target.Name, err))
		}
		select {
		case <-time.After(interval):
		case <-r.ctx.Done():
		}
	}
}

func (r *relay) reportError(target *collectionState, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report(Message{Collection: target.Name}, err)
}

func (r *relay) findDeliverableEnd(ctx context.Context, target *collectionState) (installedEnd, error) {
	return r.owner.findEnd(ctx, target, func(end *channel.End) bool { return r.owner.findPeerCollection(target, end) != nil })
}

func (r *relay) followReleaseKeys(ctx context.Context, target *collectionState) {
	for announced := map[string]bool{}; ctx.Err() == nil; {
		interval, cancel := context.WithTimeout(ctx, channelSearchInterval)
		end, err := r.findDeliverableEnd(interval, target)
		if err == nil {
			err = r.owner.announceReleaseKeys(interval, end, announced)
		}
		// A copy that refuses deliveries needs no keys, nor does one whose channels the company does not sign.
		if err != nil && ctx.Err() == nil && getRefusalReason(err) != ReasonCollectionClosed && !errors.Is(err, ErrMinorityClosure) && !errors.Is(err, ErrUnknownChannel) {
			r.reportError(target, fmt.Errorf("announce the release keys in %q: %w", target.Name, err))
		}
		<-interval.Done()
		cancel()
	}
}

// followDepartures makes target refuse to send on each channel whose other end the company has left. It returns once ctx ends,
// or once target has removed more than removedCount members.
func (r *relay) followDepartures(ctx context.Context, target *collectionState, removedCount int) {
	for ctx.Err() == nil && countRemovedMembers(target) <= removedCount {
		interval, cancel := context.WithTimeout(ctx, channelSearchInterval)
		// The attempts at open messages report an end that does not answer.
		if r.owner.announceDepartures(interval, target); countRemovedMembers(target) <= removedCount {
			<-interval.Done()
		}
		cancel()
	}
}

// countRemovedMembers requires cached contracts of target. It counts none before format 4, in which no removal refunds a message.
func countRemovedMembers(target *collectionState) int {
	if !target.getFormat().GetRules().RefundsAfterDeparture {
		return 0
	}
	return len(target.contracts.snapshot.Load().manifest.RemovedMembers)
}

// followMessages queues the open messages of target, and then each new one. It always returns an error.
func (r *relay) followMessages(target *collectionState) error {
	c := r.owner
	ctx, cancel := context.WithTimeout(r.ctx, relayAttemptTimeout)
	defer cancel()
	_, err := c.findEnd(ctx, target, func(end *channel.End) bool {
		return c.findPeerCollection(target, end) != nil || c.hasOnlyRemovedSigners(installedEnd{End: end, target: target})
	})
	if err != nil {
		return err
	}
	following, stopFollowing := context.WithCancelCause(r.ctx)
	defer stopFollowing(nil)
	removedCount := countRemovedMembers(target)
	r.goroutines.Go(func() { r.followReleaseKeys(following, target) })
	r.goroutines.Go(func() {
		r.followDepartures(following, target, removedCount)
		stopFollowing(errMembersRemoved)
	})
	position, err := c.GetPosition(ctx, target.Name)
	if err != nil {
		return err
	}
	selection := Query{Collection: target.Name, At: &position, PageTimeout: relayAttemptTimeout, readsMessages: true}
	for record, err := range c.Scan(r.ctx, selection, channel.OutboxPrefix) {
		if err != nil {
			return err
		}
		r.addMessage(target, record)
	}
	selection.At = nil
	for change, err := range c.Watch(following, selection, channel.OutboxPrefix, position) {
		if err != nil {
			return cmp.Or(context.Cause(following), err)
		}
		for _, record := range change.Writes {
			r.addMessage(target, record)
		}
	}
	return errUnexpectedResult
}

func (r *relay) addMessage(target *collectionState, record Record) {
	t := r.owner.newTransfer(target.Name, record)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record.Exists && !r.isOpen[t.ID] {
		r.isOpen[t.ID] = true
		r.enqueueTransfer(relayedTransfer{t, minMessagePollInterval})
	}
}

// enqueueTransfer requires r.mutex.
func (r *relay) enqueueTransfer(t relayedTransfer) {
	queue := r.channels[t.address]
	if queue == nil {
		queue = &relayQueue{}
		r.channels[t.address] = queue
	}
	queue.waiting = append(queue.waiting, t)
	r.startAttempts(queue)
}

// startAttempts requires r.mutex.
func (r *relay) startAttempts(queue *relayQueue) {
	for ; len(queue.waiting) > 0 && queue.attemptCount < maxRelayAttemptCount && r.ctx.Err() == nil; queue.attemptCount++ {
		t := queue.waiting[0]
		queue.waiting = queue.waiting[1:]
		r.goroutines.Go(func() { r.attemptTransfer(queue, t) })
	}
}

func (r *relay) attemptTransfer(queue *relayQueue, t relayedTransfer) {
	ctx, cancel := context.WithTimeout(r.ctx, relayAttemptTimeout)
	defer cancel()
	err := t.advance(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue.attemptCount--
	r.startAttempts(queue)
	switch {
	case r.ctx.Err() != nil:
	case t.Status == MessagePending:
		if err != nil {
			failure := &DeliveryError{t.Message, err}
			r.report(t.Message, failure)
			if t.retryInterval = max(t.retryInterval, maxMessagePollInterval); failure.NeedsOperator() {
				t.retryInterval = blockedRetryInterval
			}
		}
		time.AfterFunc(t.retryInterval, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.enqueueTransfer(relayedTransfer{t.transfer, min(2*t.retryInterval, maxRelayRetryInterval)})
		})
	default:
		if delete(r.isOpen, t.ID); t.Status != MessageSent {
			r.report(t.Message, nil)
		}
	}
}
