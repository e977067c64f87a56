package contract

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxNestedFieldCount bounds the memory of decoding. The largest operation, a call, has 9 fields with its first key.
const maxNestedFieldCount = 9*MaxKeyReferences + 1

var errNoOperations = errors.New("transaction has no operations")

// Parse decodes a transaction and checks it against the limits. The result aliases encoded.
func Parse(encoded []byte) (*Transaction, error) {
	if wire.ExceedsFieldLimit((*wire.Transaction)(nil), encoded, maxNestedFieldCount) {
		return nil, fmt.Errorf("transaction is malformed, or has more than %d operations or keys", MaxKeyReferences)
	}
	if hasOnlyCompactFields(encoded) {
		return parseCompactStaging(encoded)
	}
	t, err := parseTransaction(encoded, encoded)
	if errors.Is(err, errNoOperations) {
		if t, err = parseStaging(encoded); !errors.Is(err, errNoOperations) {
			return t, err
		}
		return parseClaim(encoded)
	}
	if errors.Is(err, errUnknownOperation) {
		return parseWithDiscoveredKeys(encoded, err)
	}
	if err == nil {
		t.setCallDigests()
	}
	return t, err
}

// setCallDigests sets the fields that format 1 lacks.
func (t *Transaction) setCallDigests() {
	if t.hasCall {
		digest := computeUnboundDigest(t.IdempotencyKey, t.operations)
		isUnboundCall := func(o *wire.Operation) bool { return o.GetCall() != nil && o.GetCall().Version == 0 }
		t.UnboundDigest, t.hasUnboundCall = digest[:], slices.ContainsFunc(t.operations, isUnboundCall)
	}
	t.Canonical = t.computeCanonicalDigests()
}

// parseTransaction decodes knownFields, which is encoded without the fields that its format ignores.
func parseTransaction(encoded, knownFields []byte) (*Transaction, error) {
	if len(encoded) > ledger.MaxSubmissionBytes {
		return nil, fmt.Errorf("transaction of %d bytes exceeds %d", len(encoded), ledger.MaxSubmissionBytes)
	}
	// Counting first keeps a list of empty operations from allocating many times its size.
	if HasMoreFields(encoded, maxFieldCount) {
		return nil, fmt.Errorf("transaction has more than %d operations", MaxKeyReferences)
	}
	transaction := &Transaction{Encoded: encoded}
	body := wire.Transaction{Operations: transaction.inline.operations[:0]}
	if err := body.UnmarshalVTUnsafe(knownFields); err != nil {
		return nil, errors.New("transaction is not a valid Transaction message")
	}
	if size := len(body.IdempotencyKey); size < 1 || size > ledger.MaxIdempotencyKeyBytes {
		return nil, fmt.Errorf("idempotency key of %d bytes is outside 1..%d", size, ledger.MaxIdempotencyKeyBytes)
	}
	transaction.IdempotencyKey, transaction.Digest = body.IdempotencyKey, ComputeDigest(encoded)
	transaction.Approval, transaction.Inspection, transaction.Query = body.Approval, body.Inspection, body.Query
	transaction.operations, transaction.FenceShard = body.Operations, body.FenceShard
	transaction.Keys, transaction.references = transaction.inline.keys[:0], transaction.inline.references[:0]
	if body.Revocation != nil {
		var err error
		if transaction.Revocation, err = ParseRevocation(body.Revocation); err != nil {
			return nil, err
		}
	}
	if err := transaction.checkKind(); err != nil {
		return nil, err
	}
	if err := transaction.declareOperations(body.Operations); err != nil {
		return nil, err
	}
	return transaction, nil
}

// declareOperations validates operations and declares their keys. If there are any, t must have no keys yet.
func (t *Transaction) declareOperations(operations []*wire.Operation) error {
	capacity := min(countKeyReferences(operations), MaxKeyReferences)
	if capacity > len(t.inline.keys) {
		t.Keys, t.references = make([]Key, 0, min(capacity, ledger.MaxKeysPerTransaction)), make([]uint16, 0, capacity)
	}
	if capacity > maxLinearSearchKeys {
		t.keyIndexes = newKeyTable(capacity)
	}
	for index, operation := range operations {
		if err := t.declareOperation(operation); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	t.keyIndexes = nil
	return CheckTotalKeyBytes(t.countKeyBytes())
}

// CheckTotalKeyBytes takes the size of a transaction's distinct keys.
func CheckTotalKeyBytes(byteCount int) error {
	if byteCount > MaxTotalKeyBytes {
		return fmt.Errorf("the distinct keys have %d bytes together, which exceeds %d", byteCount, MaxTotalKeyBytes)
	}
	return nil
}

func countKeyReferences(operations []*wire.Operation) (count int) {
	for _, operation := range operations {
		count += max(1, len(operation.GetCall().GetKeys())) +
			len(operation.GetTransfer().GetDestinations()) + len(operation.GetCopy().GetDestinations())
	}
	return count
}

// checkKind validates everything but the operations.
func (t *Transaction) checkKind() error {
	if t.Query != nil && t.Inspection != nil && selectsMessageRecords(t.Query) {
		t.Inspection, t.UsesMessages = nil, true
	}
	if t.Query != nil && t.Inspection != nil && selectsContractRecords(t.Query) {
		t.Inspection, t.QueriesContracts, t.DependencyCredential = nil, true, getDependencyCredential(t.Inspection)
	}
	kindCount := 0
	for _, isSet := range [...]bool{
		len(t.operations) > 0, t.Approval != nil, t.Inspection != nil, t.Revocation != nil, t.Query != nil, t.FenceShard != nil,
	} {
		if isSet {
			kindCount++
		}
	}
	switch {
	case kindCount == 0:
		return errNoOperations
	case kindCount > 1:
		return errors.New("transaction has more than one of operations, an approval, an inspection, a revocation, a query and a fence")
	case t.Query != nil:
		// The key stands for the queried collection in scope checks, minimum positions and dependency waits.
		return t.declareRead(t.Query.Collection, []byte("query"))
	case t.Approval != nil:
		if size := len(t.Approval.Source); size > script.MaxSourceBytes {
			return fmt.Errorf("source of %d bytes exceeds %d", size, script.MaxSourceBytes)
		}
		return CheckName(t.Approval.Contract)
	case t.Inspection != nil:
		if size := len(t.Inspection.SourceDigest); size != 0 && size != sha256.Size {
			return fmt.Errorf("source digest of %d bytes, expected %d", size, sha256.Size)
		}
	}
	return nil
}

// HasMoreFields reports whether a protobuf message has more than limit top-level
// fields. Input that is too long to be within limit by its size alone, and does
// not parse, counts as having more.
func HasMoreFields(encoded []byte, limit int) bool {
	const minFieldBytes = 2
	if len(encoded) <= limit*minFieldBytes {
		return false
	}
	for ; limit > 0 && len(encoded) > 0; limit-- {
		_, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return true
		}
		encoded = encoded[size:]
	}
	return len(encoded) > 0
}

// declareOperation validates operation and declares its keys, in the order in
// which execution consumes them.
func (t *Transaction) declareOperation(operation *wire.Operation) error {
	switch kind := operation.GetKind().(type) {
	case *wire.Operation_Get:
		return t.declareRead(kind.Get.GetCollection(), kind.Get.GetKey())
	case *wire.Operation_Put:
		return errors.Join(checkValue(kind.Put.GetValue()), t.declareOverwrite(kind.Put.GetKey()))
	case *wire.Operation_Delete:
		return t.declareDeletion(kind.Delete)
	case *wire.Operation_Add:
		if minimum, maximum := getBounds(kind.Add); minimum > maximum {
			return errors.New("minimum is greater than maximum")
		}
		return t.declareWrite(kind.Add.GetKey())
	case *wire.Operation_Transfer:
		if kind.Transfer.GetAmount() <= 0 {
			return errors.New("transfer amount must be positive")
		}
		return errors.Join(t.declareWrite(kind.Transfer.GetSource()), declareDestinations(kind.Transfer.GetDestinations(), t.declareWrite))
	case *wire.Operation_Require:
		condition := kind.Require.GetCondition()
		if condition < wire.Condition_CONDITION_EXISTS || condition > wire.Condition_CONDITION_UNCHANGED_SINCE {
			return errors.New("unknown condition")
		}
		return errors.Join(checkValue(kind.Require.GetValue()), t.declareKey(Key{
			Collection: ledger.CollectionID(kind.Require.GetCollection()), Name: kind.Require.GetKey(),
			NeedsData: condition == wire.Condition_CONDITION_EQUALS,
		}))
	case *wire.Operation_Copy:
		return errors.Join(t.declareRead(kind.Copy.GetCollection(), kind.Copy.GetSource()), declareDestinations(kind.Copy.GetDestinations(), t.declareOverwrite))
	case *wire.Operation_Call:
		return t.declareCall(kind.Call)
	default:
		return errUnknownOperation
	}
}

func checkValue(value []byte) error {
	if len(value) > ledger.MaxValueBytes {
		return fmt.Errorf("value of %d bytes exceeds %d", len(value), ledger.MaxValueBytes)
	}
	return nil
}

func (t *Transaction) declareRead(collection uint64, name []byte) error {
	return t.declareKey(Key{Collection: ledger.CollectionID(collection), Name: name, NeedsData: true})
}

func (t *Transaction) declareWrite(name []byte) error {
	return t.declareKey(Key{Name: name, IsWritten: true, NeedsData: true})
}

func (t *Transaction) declareOverwrite(name []byte) error {
	return t.declareKey(Key{Name: name, IsWritten: true, IsOverwritten: true})
}

func declareDestinations(names [][]byte, declareName func([]byte) error) error {
	if len(names) == 0 {
		return errors.New("no destination key")
	}
	for _, name := range names {
		if err := declareName(name); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) declareKey(key Key) error {
	if len(key.Name) < 1 || len(key.Name) > ledger.MaxKeyBytes {
		return fmt.Errorf("key of %d bytes is outside 1..%d", len(key.Name), ledger.MaxKeyBytes)
	}
	if len(t.references) == MaxKeyReferences {
		return fmt.Errorf("operations name more than %d keys, repeats included", MaxKeyReferences)
	}
	index := t.assignKeyIndex(&key)
	if index == len(t.Keys) {
		if index == ledger.MaxKeysPerTransaction {
			return fmt.Errorf("transaction has more than %d distinct keys", ledger.MaxKeysPerTransaction)
		}
		key.ShardHash = ledger.ComputeShardHash(key.Name)
		t.Keys = append(t.Keys, key)
	}
	if t.Keys[index].IsPurged && key.IsWritten && !key.IsPurged {
		return errWriteAfterPurge
	}
	t.Keys[index].IsPurged = t.Keys[index].IsPurged || key.IsPurged
	t.Keys[index].IsWritten = t.Keys[index].IsWritten || key.IsWritten
	t.Keys[index].NeedsData = t.Keys[index].NeedsData || key.NeedsData && !t.Keys[index].IsOverwritten
	t.references = append(t.references, uint16(index))
	return nil
}
