package client

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Transaction is a list of operations that apply in order, all or nothing.
type Transaction struct {
	// Collection names the only collection that the transaction can write.
	Collection string
	Operations []Operation
	// IdempotencyKey has at most 64 bytes; if it is empty, the SDK generates one. When one
	// client name submits the same key and operations again within RetryWindow, it gets
	// the first receipt and nothing executes. Other operations are refused. A read-only
	// transaction just reads again.
	//
	// A chosen key takes one more round trip, unless it has the {tag} of the first record that the transaction writes.
	IdempotencyKey string
	// IsFirstAttempt has no effect.
	//
	// Deprecated: Leave IdempotencyKey empty, or give it a {tag}.
	IsFirstAttempt bool
}

// sortableAlphabet gives base 32 whose text sorts like its bytes.
const sortableAlphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUV"

var sortableEncoding = base32.NewEncoding(sortableAlphabet).WithPadding(base32.NoPadding)

// NewIdempotencyKey returns a unique printable key: a timestamp, so that the
// executors store recent keys together, followed by 112 random bits.
func NewIdempotencyKey() string {
	var key [6 + 14]byte
	binary.BigEndian.PutUint64(key[:], uint64(time.Now().UnixMilli())<<16)
	_, _ = rand.Read(key[6:]) // crypto/rand.Read never fails.
	return sortableEncoding.EncodeToString(key[:])
}

// buildBody returns transaction, which is for target, with calls that have no version or keys yet.
func buildBody(target *collectionState, transaction Transaction) (*wire.Transaction, error) {
	if transaction.IdempotencyKey == "" {
		transaction.IdempotencyKey = NewIdempotencyKey()
	}
	body := &wire.Transaction{
		IdempotencyKey: []byte(transaction.IdempotencyKey),
		Operations:     make([]*wire.Operation, len(transaction.Operations)),
	}
	for index := range transaction.Operations {
		operation := &transaction.Operations[index]
		source, err := target.resolveSource(operation.collection)
		if err == nil {
			body.Operations[index], err = operation.encode(uint64(source))
		}
		if err != nil {
			return nil, fmt.Errorf("operation %d: %w", index, err)
		}
	}
	return body, nil
}

// encodeBody validates body, and shares no memory with it.
func encodeBody(body *wire.Transaction) (*contract.Transaction, error) {
	if err := checkPayloadSize(body.SizeVT()); err != nil {
		return nil, err
	}
	return contract.Parse(wire.Encode(body))
}

func checkPayloadSize(byteCount int) error {
	if byteCount > submission.MaxPayloadBytes {
		return fmt.Errorf("transaction of %d bytes exceeds %d", byteCount, submission.MaxPayloadBytes)
	}
	return nil
}

// encode returns the operation with source as the ID of the collection that it reads.
func (o *Operation) encode(source uint64) (*wire.Operation, error) {
	if source != 0 && o.kind != kindGet && o.kind != kindRequire && o.kind != kindCopy {
		return nil, fmt.Errorf("cannot write to collection %q: a transaction writes only its own collection", o.collection)
	}
	if o.kind != kindAdd && (o.minimum != nil || o.maximum != nil) {
		return nil, errors.New("only an add operation has a minimum or a maximum")
	}
	if o.kind == kindCall {
		return &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{Contract: o.key, Function: o.function, Arguments: o.value}}}, o.err
	}
	key, destinations := []byte(o.key), make([][]byte, len(o.destinations))
	for index, destination := range o.destinations {
		destinations[index] = []byte(destination)
	}
	encoded := &wire.Operation{}
	switch o.kind {
	case kindGet:
		encoded.Kind = &wire.Operation_Get{Get: &wire.Get{Collection: source, Key: key}}
	case kindPut:
		encoded.Kind = &wire.Operation_Put{Put: &wire.Put{Key: key, Value: o.value}}
	case kindDelete:
		encoded.Kind = &wire.Operation_Delete{Delete: &wire.Delete{Key: key}}
	case kindPurge:
		encoded = contract.NewPurge(key)
	case kindAdd:
		encoded.Kind = &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: o.amount, Minimum: o.minimum, Maximum: o.maximum}}
	case kindTransfer:
		encoded.Kind = &wire.Operation_Transfer{Transfer: &wire.Transfer{Source: key, Destinations: destinations, Amount: o.amount}}
	case kindRequire:
		encoded.Kind = &wire.Operation_Require{Require: &wire.Require{
			Collection: source, Key: key, Condition: o.condition, Value: o.value, Position: o.position,
		}}
	case kindCopy:
		encoded.Kind = &wire.Operation_Copy{Copy: &wire.Copy{Collection: source, Source: key, Destinations: destinations}}
	default:
		return nil, errors.New("the zero Operation is invalid; use a constructor such as Get or Put")
	}
	return encoded, nil
}
