package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A company has departed from a channel's destination once a minority has closed its copy. From format 4 on, that copy attests
// the departure, and the source then refunds each message that the company has never asked it to attest.

// departureRefund stands for the destination's record of a message that the source has refunded after a departure.
var departureRefund = &wire.MessageRecord{Verdict: wire.MessageVerdict_MESSAGE_VERDICT_REJECTED, RejectionReason: "the channel's signer has left the destination"}

// readDeparture returns the attestation of the company's departure from destination, or nil if there is none or source cannot
// use one. It asks the shard of shardKey, and waits while the company's copy of the destination is stalled.
func (c *Client) readDeparture(ctx context.Context, source, destination installedEnd, shardKey []byte) (*wire.MessageAttestation, error) {
	target := destination.target
	if len(target.Committee) == 1 || !source.target.getFormat().GetRules().RefundsAfterDeparture {
		return nil, nil
	}
	if !target.getFormat().GetRules().RefundsAfterDeparture {
		return nil, c.checkClosure(ctx, destination)
	}
	key := messageBatchKey{target, uint32(ledger.ComputeShard(shardKey, c.engine.directory.ShardCount)), string(destination.GetAddress())}
	return c.messages.departureReads.do(ctx, key, struct{}{}, func(ctx context.Context, requests []struct{}) ([]*wire.MessageAttestation, error) {
		answer, err := c.queryMessageRecords(ctx, target, key.shard, destination.BuildDepartureKey())
		if err != nil {
			return nil, fmt.Errorf("read collection %q: %w", target.Name, err)
		}
		var departure *wire.MessageAttestation
		if paths := answer.Page.MessagePaths; len(paths) > 0 && len(paths[0]) > 0 {
			departure = c.buildAttestation(key.shard, answer.Receipts, paths[0])
		}
		return slices.Repeat([]*wire.MessageAttestation{departure}, len(requests)), nil
	})
}

// announceDeparture records the company's departure from the other end of source, unless a snapshot shows it already.
func (c *Client) announceDeparture(ctx context.Context, source installedEnd, departure *wire.MessageAttestation) error {
	key := messageBatchKey{target: source.target, address: string(source.GetAddress())}
	_, err := c.messages.announcements.do(ctx, key, struct{}{}, func(ctx context.Context, requests []struct{}) ([]*wire.MessageAttestation, error) {
		var results [1]deliveryResult
		if recorded, err := c.findDeparture(ctx, source); err != nil || recorded != nil {
			results[0].err = err
		} else {
			argument := wire.Encode(&wire.MessageDelivery{Address: source.GetAddress(), Attestation: departure})
			c.submitDeliveries(ctx, source.target, []Operation{Call(source.contract, contract.DepartureFunction, argument)}, results[:])
			if results[0].err == nil {
				_, results[0].err = c.findDeparture(ctx, source) // A refund takes its keys from the cached departure.
			}
		}
		return make([]*wire.MessageAttestation, len(requests)), results[0].err
	})
	return err
}

// findDeparture returns source's record of the company's departure from its other end, or nil.
func (c *Client) findDeparture(ctx context.Context, source installedEnd) (*wire.SignerDeparture, error) {
	for _, notBefore := range [...]time.Time{{}, time.Now()} {
		snapshot, err := c.loadContracts(ctx, source.target, notBefore)
		if err != nil {
			return nil, err
		}
		if departure := snapshot.findDeparture(source, c.GetCompany()); departure != nil {
			return departure, nil
		}
	}
	return nil, nil
}

func (s *contractSnapshot) findDeparture(source installedEnd, signer string) *wire.SignerDeparture {
	for _, departure := range s.manifest.Departures {
		if departure.Signer == signer && bytes.Equal(departure.Address, source.GetAddress()) {
			return departure
		}
	}
	return nil
}

// announceDepartures tries to record the company's departures from the other ends of all channels of target, and those of their removed signers.
func (c *Client) announceDepartures(ctx context.Context, target *collectionState) {
	var group sync.WaitGroup
	defer group.Wait()
	snapshot, err := c.loadContracts(ctx, target, time.Now())
	if err != nil {
		return
	}
	for _, entry := range snapshot.manifest.Contracts {
		version := snapshot.findVersion(entry.Name, latestPosition)
		if version == nil || c.loadProgram(ctx, target, entry.Name, version) != nil {
			continue
		}
		for _, end := range version.program.Load().Channels {
			if peer := c.findPeerCollection(target, end); peer != nil {
				source := installedEnd{end, target, entry.Name}
				group.Go(func() { c.announceAnyDeparture(ctx, source, peer) })
				group.Go(func() { _ = c.announceRemovals(ctx, source) }) // The next round repeats it.
			}
		}
	}
}

func (c *Client) announceAnyDeparture(ctx context.Context, source installedEnd, peer *collectionState) {
	destination, err := c.findEnd(ctx, peer, source.IsPeerOf)
	if err != nil || !peer.getFormat().GetRules().RefundsAfterDeparture {
		return
	}
	if departure, _ := c.readDeparture(ctx, source, destination, source.GetAddress()); departure != nil {
		_ = c.announceDeparture(ctx, source, departure) // The next round repeats it.
	}
}

// refundAfterDeparture is carryAttestations for a company that has departed from the destination.
// It returns ErrMinorityClosure if the message is settled already, or if the company may have attested it.
func (t *transfer) refundAfterDeparture(ctx context.Context, source installedEnd, departure *wire.MessageAttestation) error {
	c, id := t.owner, t.getID()
	blocked := fmt.Errorf("collection %q: %w", t.destination.Name, ErrMinorityClosure)
	t.WaitingFor = nil
	sent, err := c.scanMessageRecord(ctx, source.target, source.BuildOutboxKey(t.Name))
	if err == nil && !bytes.Equal(sent.Id, id) {
		return blocked
	}
	ownBit := source.GetSignerBit(c.GetCompany())
	if err == nil && (sent.RejectionSigners&ownBit == 0 || time.Since(t.deliveredAt) > redeliveryInterval) {
		if err = c.announceDeparture(ctx, source, departure); err == nil {
			sent, err = t.requestRefund(ctx, source, sent)
			t.deliveredAt = time.Now()
		}
	}
	switch {
	case isSendRefused(err):
		return fmt.Errorf("collection %q: %w", source.target.Name, ErrClosedSourceSends)
	case getRefusalReason(err) == ReasonCollectionClosed:
		return blocked
	case err != nil:
		return err
	case !bytes.Equal(sent.Id, id), sent.RejectionSigners&ownBit == 0:
		return blocked // The caller looks up a settled message, to which another client may have applied a verdict.
	}
	t.WaitingFor = source.ListMissingSigners(sent.RejectionSigners)
	return nil
}

// requestRefund delivers a rejection without an attestation, and returns the source's record of the message afterwards.
func (t *transfer) requestRefund(ctx context.Context, source installedEnd, sent *wire.MessageRecord) (*wire.MessageRecord, error) {
	return t.owner.submitDelivery(ctx, source, &wire.MessageDelivery{
		Address: source.GetAddress(), Nonce: sent.Nonce, Data: sent.Data, Name: t.Name, Verdict: wire.MessageVerdict_MESSAGE_VERDICT_REJECTED,
	}, nil)
}

// findRefund takes a settled message of source. It returns refund if a departure has ruled out that message's acceptance, and otherwise nil.
func (t *transfer) findRefund(ctx context.Context, source installedEnd, refund *wire.MessageRecord) (*wire.MessageRecord, error) {
	if !source.target.getFormat().GetRules().RefundsAfterDeparture {
		return nil, nil
	}
	key := string(channel.BuildRefundKey(t.getID()))
	for _, err := range t.owner.Scan(ctx, Query{Collection: source.target.Name, End: key + "\x00", readsMessages: true}, key) {
		if err != nil {
			return nil, fmt.Errorf("read collection %q: %w", source.target.Name, err)
		}
		return refund, nil
	}
	return nil, nil
}

// listMarkingCompanies uses the cached departures. Its result is empty if they refund no message with nonce.
func listMarkingCompanies(source installedEnd, nonce []byte) []uint32 {
	return contract.ListMarkingCompanies(&source.target.contracts.snapshot.Load().manifest, source.GetAddress(), nonce)
}

// addMarkerOptions returns options, which may be nil, with the keys that let the cached departures count in the rejection of the message with nonce.
func (c *Client) addMarkerOptions(source installedEnd, nonce []byte, options *wire.DeliveryOptions) *wire.DeliveryOptions {
	companies := listMarkingCompanies(source, nonce)
	if len(companies) == 0 {
		return options
	}
	extended := &wire.DeliveryOptions{MarkingCompanies: companies, ShardCount: uint32(c.engine.directory.ShardCount)}
	proto.Merge(extended, options)
	return extended
}

// attestRefund returns the source's attestation that the company has departed without attesting the message with outboxKey and nonce.
// It has no attestation if that is not certain.
func (c *Client) attestRefund(ctx context.Context, source, destination installedEnd, outboxKey, nonce []byte) (refund attestedRecord, _ error) {
	departure, err := c.readDeparture(ctx, source, destination, outboxKey)
	if err == nil && departure != nil {
		err = c.announceDeparture(ctx, source, departure)
	}
	if err != nil || departure == nil || len(listMarkingCompanies(source, nonce)) == 0 {
		return refund, err
	}
	shard := uint32(ledger.ComputeShard(outboxKey, c.engine.directory.ShardCount))
	answer, err := c.queryMessageRecords(ctx, source.target, shard, source.BuildDepartureKey(), outboxKey)
	if paths := answer.Page.GetMessagePaths(); len(paths) == 2 && len(paths[1]) > 0 {
		refund = attestedRecord{record: departureRefund, attestation: c.buildAttestation(shard, answer.Receipts, paths[1])}
	}
	return refund, err
}
