package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/wire"
)

// A destination spends most of a delivery on one signature check. The messages of one query have the same signature,
// and the deliveries of one transaction share its check, so a client batches the requests of its concurrent transfers.
const maxMessageBatchSize = 32

// messageBatchers belongs to one Client. The zero value is empty.
type messageBatchers struct {
	reads      batcher[messageBatchKey, []byte, attestedRecord]
	deliveries batcher[messageBatchKey, Operation, deliveryResult]
	// These have no request data, since one transaction or report answers all requests of a batch.
	closureChecks, majorityChecks, removals batcher[messageBatchKey, struct{}, struct{}]
	// The same holds for the reads of a departure and for its announcements.
	departureReads, announcements batcher[messageBatchKey, struct{}, *wire.MessageAttestation]
}

// messageBatchKey separates the requests that an outage or a contract could delay independently.
type messageBatchKey struct {
	target *collectionState
	// shard is the attesting one, or zero for a closure check. address is that of the end, or empty for a read of an inbox record.
	shard   uint32
	address string
}

// attestedRecord has an empty record if there is none, and no attestation unless that has a leaf.
type attestedRecord struct {
	record      *wire.MessageRecord
	attestation *wire.MessageAttestation
	// needsClosureCheck means that the executors may have attested the record although a minority has closed their copy.
	needsClosureCheck bool
}

func (c *Client) readMessageRecord(ctx context.Context, target *collectionState, key []byte) (attestedRecord, error) {
	shard := uint32(ledger.ComputeShard(key, c.engine.directory.ShardCount))
	batchKey := messageBatchKey{target: target, shard: shard}
	if bytes.HasPrefix(key, []byte(channel.OutboxPrefix)) {
		batchKey.address, _ = channel.ParseOutboxKey(string(key)) // A departure refuses the queries of its channel.
	}
	return c.messages.reads.do(ctx, batchKey, key, func(ctx context.Context, keys [][]byte) ([]attestedRecord, error) {
		records := make([]attestedRecord, 0, len(keys))
		for len(records) < len(keys) {
			page, err := c.readMessagePage(ctx, target, shard, keys[len(records):])
			if err != nil {
				return nil, fmt.Errorf("read collection %q: %w", target.Name, err)
			}
			records = append(records, page...)
		}
		return records, nil
	})
}

// scanMessageRecord is readMessageRecord without an attestation, so a copy that a minority has closed answers it too.
func (c *Client) scanMessageRecord(ctx context.Context, target *collectionState, key []byte) (*wire.MessageRecord, error) {
	record := &wire.MessageRecord{}
	for row, err := range c.Scan(ctx, Query{Collection: target.Name, End: string(key) + "\x00", readsMessages: true}, string(key)) {
		if err != nil {
			return nil, fmt.Errorf("read collection %q: %w", target.Name, err)
		}
		if record.UnmarshalVTUnsafe(row.Data) != nil {
			return nil, errUnexpectedResult
		}
	}
	return record, nil
}

// checkClosure returns ErrMinorityClosure if a minority had closed the company's copy of end's collection before the call.
// Executors of format 3 attest the records of such a copy, so the check must follow the attestation and precede its use.
// It submits a delivery without an attestation: such a copy refuses that as closed, and any other as invalid.
func (c *Client) checkClosure(ctx context.Context, end installedEnd) error {
	key := messageBatchKey{target: end.target, address: string(end.GetAddress())}
	_, err := c.messages.closureChecks.do(ctx, key, struct{}{}, func(ctx context.Context, requests []struct{}) ([]struct{}, error) {
		var results [1]deliveryResult
		operation := buildDeliveryCall(end, &wire.MessageDelivery{Address: end.GetAddress()}, &wire.DeliveryOptions{OmitsHandlerKeys: true})
		c.submitDeliveries(ctx, end.target, []Operation{operation}, results[:])
		return requests, results[0].err
	})
	switch getRefusalReason(err) {
	case ReasonContractFailed:
		return nil
	case ReasonCollectionClosed:
		err = ErrMinorityClosure
	}
	return fmt.Errorf("collection %q: %w", end.target.Name, cmp.Or(err, errUnexpectedResult))
}

// getRefusalReason returns the reason of the *RefusedError in err, or an empty one.
func getRefusalReason(err error) Reason {
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused {
		return refusal.Receipt.Reason
	}
	return ""
}

// readMessagePage returns the records of the first keys. The work of a page or the leaves of a block may end before the others.
func (c *Client) readMessagePage(ctx context.Context, target *collectionState, shard uint32, keys [][]byte) (records []attestedRecord, err error) {
	needsClosureCheck := len(target.Committee) > 1 && !target.getFormat().GetRules().AttestsOnlyCommonState
	answer, err := c.queryMessageRecords(ctx, target, shard, keys...)
	if err != nil {
		return nil, err
	}
	rows, err := query.AppendRows(nil, answer.Page)
	if err != nil || len(rows) > len(keys) {
		return nil, errUnexpectedResult
	}
	for index, row := range rows {
		found := attestedRecord{record: &wire.MessageRecord{}, needsClosureCheck: needsClosureCheck}
		if found.record.UnmarshalVTUnsafe(row.Data) != nil {
			return nil, errUnexpectedResult
		}
		if _, hasLeaf := channel.FindLeaf(keys[index], row.Data); hasLeaf {
			if index >= len(answer.Page.MessagePaths) || len(answer.Page.MessagePaths[index]) == 0 {
				break
			}
			found.attestation = c.buildAttestation(shard, answer.Receipts, answer.Page.MessagePaths[index])
		}
		records = append(records, found)
	}
	return records, nil
}

func (c *Client) queryMessageRecords(ctx context.Context, target *collectionState, shard uint32, keys ...[]byte) (query.Answer, error) {
	run := &queryRun{owner: c, target: target, source: target, readsMessages: true}
	answer, err := run.fetchShardAnswer(ctx, &wire.Query{Shard: shard, Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: keys}}})
	if failure, found := errors.AsType[*QueryError](err); found && failure.Reason == ReasonCollectionClosed {
		err = ErrMinorityClosure
	}
	return answer, err
}

func (c *Client) buildAttestation(shard uint32, receipts *wire.Receipts, path []byte) *wire.MessageAttestation {
	return &wire.MessageAttestation{
		Company: uint32(c.engine.company.ID), Shard: shard, Path: path, FirstReleaseKeys: c.engine.buildOwnSigner().FirstReleaseKeys,
		StatementDigest: new(ledger.ComputeStatementDigest(receipts.Statement))[:], Signature: receipts.Signature, KeyCertificate: receipts.KeyCertificate,
	}
}

// announceReleaseKeys makes the collection of end refuse the company's replaced release keys, which
// it otherwise learns from the next delivery. announced holds the certificates that it has already.
func (c *Client) announceReleaseKeys(ctx context.Context, end installedEnd, announced map[string]bool) error {
	for shard := range uint32(c.engine.directory.ShardCount) {
		answer, err := c.queryMessageRecords(ctx, end.target, shard, []byte(channel.KeyPrefix))
		if err != nil {
			return err
		}
		if certificate := string(answer.Receipts.KeyCertificate); certificate != "" && !announced[certificate] {
			delivery := &wire.MessageDelivery{Address: end.GetAddress(), Attestation: c.buildAttestation(shard, answer.Receipts, nil)}
			if _, err := c.submitDelivery(ctx, end, delivery, nil); err != nil {
				return err
			}
			announced[certificate] = true
		}
	}
	return nil
}

var errDeliveryDenied = errors.New("the profile does not permit the delivery")

type deliveryResult struct {
	encodedRecord []byte
	err           error
}

func buildDeliveryCall(end installedEnd, delivery *wire.MessageDelivery, options *wire.DeliveryOptions) Operation {
	// Concatenated encodings decode as one message.
	return Call(end.contract, contract.DeliveryFunction, wire.AppendEncoded(wire.Encode(delivery), options))
}

// submitDelivery returns the message's record after delivery, without its data. options may be nil.
func (c *Client) submitDelivery(ctx context.Context, end installedEnd, delivery *wire.MessageDelivery, options *wire.DeliveryOptions) (*wire.MessageRecord, error) {
	if delivery.Verdict == wire.MessageVerdict_MESSAGE_VERDICT_REJECTED {
		options = c.addMarkerOptions(end, delivery.Nonce, options)
	}
	key := messageBatchKey{end.target, delivery.GetAttestation().GetShard(), string(delivery.Address)}
	result, err := c.messages.deliveries.do(ctx, key, buildDeliveryCall(end, delivery, options),
		func(ctx context.Context, operations []Operation) ([]deliveryResult, error) {
			results := make([]deliveryResult, len(operations))
			c.submitDeliveries(ctx, end.target, operations, results)
			return results, nil
		})
	if err == nil {
		err = result.err
	}
	record := &wire.MessageRecord{}
	if err == nil && record.UnmarshalVTUnsafe(result.encodedRecord) != nil {
		err = errUnexpectedResult
	}
	if err != nil {
		return nil, fmt.Errorf("deliver to collection %q: %w", end.target.Name, err)
	}
	return record, nil
}

// submitDeliveries sets results, which is aligned with operations. It halves a transaction that fails, since
// the operations may exceed a limit only together, and one of them must not hold back the others.
func (c *Client) submitDeliveries(ctx context.Context, target *collectionState, operations []Operation, results []deliveryResult) {
	receipt, err := c.Submit(ctx, Transaction{Collection: target.Name, Operations: operations})
	switch {
	case err == nil && len(receipt.Values) == len(operations):
		for index, value := range receipt.Values {
			results[index].encodedRecord = value.Data
		}
	case len(operations) > 1:
		var group sync.WaitGroup
		half := len(operations) / 2
		group.Go(func() { c.submitDeliveries(ctx, target, operations[:half], results[:half]) })
		c.submitDeliveries(ctx, target, operations[half:], results[half:])
		group.Wait()
	case err == nil:
		results[0].err = &RefusedError{receipt}
	default:
		// The caller's own transaction has applied, so its error must wrap no *NotSentError or *UnknownError.
		results[0].err = fmt.Errorf("%v", err) //nolint:errorlint // See above.
		if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown && unknown.denial != "" {
			results[0].err = fmt.Errorf("%w: %s", errDeliveryDenied, unknown.denial)
		}
		if ctx.Err() != nil {
			results[0].err = ctx.Err()
		}
	}
}
