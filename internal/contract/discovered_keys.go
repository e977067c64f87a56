package contract

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// With Rules.HasDiscoveredKeys, a transaction with calls may end with a list of further keys, which its client has found by reading
// records. Planning treats them as any others. Everything that decides whether it has executed before comes from its static form,
// which is the encoding without that list: the canonical digests, the home shard, and the shards of its outcome records.
// All attempts therefore meet one outcome record, whatever keys they list. See journal/discovered-keys.md.
//
// The list is a last operation without a kind, which is malformed in the earlier formats.

const operationsField = 2

var errUnknownOperation = errors.New("unknown operation")

// recordID identifies a record that is no message's.
type recordID struct {
	collection ledger.CollectionID
	name       string
}

// DiscoveredKey is a key under a prefix that a call permits.
type DiscoveredKey struct {
	Collection ledger.CollectionID
	Name       string
	IsWritten  bool
}

// discovery is the part of a Transaction with discovered keys.
type discovery struct {
	// staticKeys are the Keys of the static form.
	staticKeys []Key
	// indexes holds the index in Keys of each listed key.
	indexes map[recordID]uint16
	DiscoveryOptions
}

// DiscoveryOptions are the fields of wire.DiscoveredKeys besides its lists.
type DiscoveryOptions struct {
	Failure      wire.DiscoveryFailure
	HasSpareKeys bool
}

// HasSpareKeys reports whether the client of t has listed keys that its calls may not use.
func (t *Transaction) HasSpareKeys() bool { return t.discovery != nil && t.discovery.HasSpareKeys }

// DescribeDiscoveryFailure returns the message of a refusal for failure.
func DescribeDiscoveryFailure(failure wire.DiscoveryFailure) string {
	if failure == wire.DiscoveryFailure_DISCOVERY_FAILURE_UNPREDICTABLE_KEY {
		return "the client cannot predict a key that depends on ctx.position or ctx.time_ns; derive it from an argument or a counter"
	}
	return fmt.Sprintf("the client found that the calls use more than %d keys, or too many bytes of keys or records; split the work among several transactions",
		ledger.MaxKeysPerTransaction)
}

// HasDiscoveredKeys reports whether t lists keys beyond its static form.
func (t *Transaction) HasDiscoveredKeys() bool { return t.discovery != nil }

// getStaticKeys returns the keys that select the home shard and the shards of the outcome records.
func (t *Transaction) getStaticKeys() []Key {
	if t.discovery != nil {
		return t.discovery.staticKeys
	}
	return t.Keys
}

// AddDiscoveredKeys returns the transaction that has t as its static form, and lists keys.
func (t *Transaction) AddDiscoveredKeys(keys []DiscoveredKey) (*Transaction, error) {
	return t.AddDiscovery(keys, DiscoveryOptions{})
}

// AddDiscovery is AddDiscoveredKeys with options.
func (t *Transaction) AddDiscovery(keys []DiscoveredKey, options DiscoveryOptions) (*Transaction, error) {
	if len(keys) == 0 && options.Failure == 0 {
		return t, nil
	}
	list := &wire.DiscoveredKeys{Failure: options.Failure, HasSpareKeys: options.HasSpareKeys}
	for _, key := range keys {
		name := []byte(key.Name)
		prefixIndex := slices.IndexFunc(t.Keys, func(prefix Key) bool {
			return prefix.Collection == key.Collection && !prefix.IsMessage && bytes.HasPrefix(name, prefix.Name)
		})
		if prefixIndex < 0 {
			return nil, errors.New("a discovered key has no static prefix")
		}
		list.Suffixes, list.Written = append(list.Suffixes, name[len(t.Keys[prefixIndex].Name):]), append(list.Written, key.IsWritten)
		list.PrefixIndexes = append(list.PrefixIndexes, uint32(prefixIndex))
	}
	return Parse(protowire.AppendBytes(protowire.AppendTag(slices.Clip(t.Encoded), operationsField, protowire.BytesType), wire.Encode(list)))
}

// cutDiscoveredKeys returns a nil list unless the last field of encoded is an operation that has only a list of keys.
func cutDiscoveredKeys(encoded []byte) (static []byte, _ *wire.DiscoveredKeys) {
	for rest := encoded; len(rest) > 0; {
		number, wireType, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if size < len(rest) || number != operationsField || wireType != protowire.BytesType {
			rest = rest[size:]
			continue
		}
		_, _, tagBytes := protowire.ConsumeTag(rest)
		operation, _ := protowire.ConsumeBytes(rest[tagBytes:])
		list := &wire.DiscoveredKeys{}
		if wire.ExceedsFieldLimit(list, operation, 3*ledger.MaxKeysPerTransaction+2) || list.UnmarshalVTUnsafe(operation) != nil ||
			len(list.ProtoReflect().GetUnknown()) > 0 || len(list.Suffixes) == 0 && list.Failure == 0 {
			break
		}
		return encoded[:len(encoded)-len(rest)], list
	}
	return encoded, nil
}

// RemoveDiscoveredKeys returns the encoding of the static form of a transaction.
func RemoveDiscoveredKeys(encoded []byte) []byte {
	static, _ := cutDiscoveredKeys(encoded)
	return static
}

// parseWithDiscoveredKeys takes an encoding with an unknown operation.
func parseWithDiscoveredKeys(encoded []byte, unknownOperation error) (*Transaction, error) {
	static, list := cutDiscoveredKeys(encoded)
	if list == nil {
		return nil, unknownOperation
	}
	t, err := parseTransaction(static, static)
	if err != nil {
		return nil, err
	}
	if t.setCallDigests(); !t.hasCall || t.hasUnboundCall || len(list.Written) != len(list.Suffixes) || len(list.PrefixIndexes) != len(list.Suffixes) {
		return nil, errors.New("discovered keys need a call of a version, and aligned lists")
	}
	if t.IsReadOnly() && slices.Contains(list.Written, true) {
		return nil, errors.New("a discovered write needs a static one")
	}
	t.Encoded, t.Digest = encoded, ComputeDigest(encoded)
	if err := t.declareDiscoveredKeys(list); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *Transaction) declareDiscoveredKeys(list *wire.DiscoveredKeys) error {
	static, referenceCount, keyBytes := slices.Clone(t.Keys), len(t.references), 0
	t.discovery = &discovery{staticKeys: static, indexes: make(map[recordID]uint16, len(list.Suffixes))}
	t.discovery.DiscoveryOptions = DiscoveryOptions{list.Failure, list.HasSpareKeys}
	t.keyIndexes, t.Keys = newKeyTable(len(static)+len(list.Suffixes)), make([]Key, 0, len(static)+len(list.Suffixes))
	for index := range static {
		t.assignKeyIndex(&static[index])
		t.Keys = append(t.Keys, static[index])
	}
	for index, suffix := range list.Suffixes {
		if list.PrefixIndexes[index] >= uint32(len(static)) {
			return errors.New("a discovered key has no static prefix")
		}
		prefix, isWritten := &static[list.PrefixIndexes[index]], list.Written[index]
		if prefix.IsMessage || isWritten && prefix.Collection != 0 {
			return errors.New("a discovered key is a message record, or a write of another collection")
		}
		// This check precedes the allocation, since a short suffix can name a long prefix.
		keyBytes += len(prefix.Name) + len(suffix)
		if err := CheckTotalKeyBytes(keyBytes); err != nil {
			return err
		}
		key := Key{Collection: prefix.Collection, Name: slices.Concat(prefix.Name, suffix), IsWritten: isWritten}
		if err := t.declareKey(key); err != nil {
			return err
		}
		// A call may read the record before the operation that overwrites it.
		keyIndex := t.references[referenceCount]
		t.Keys[keyIndex].IsOverwritten, t.Keys[keyIndex].NeedsData, t.references = false, true, t.references[:referenceCount]
		t.discovery.indexes[recordID{key.Collection, string(key.Name)}] = keyIndex
	}
	t.keyIndexes = nil
	return CheckTotalKeyBytes(t.countKeyBytes())
}

// BindDiscoveredKey implements script.Records. The protection comes first, so that no failure depends on the listed keys.
func (r *callRecords) BindDiscoveredKey(key script.Key, prefixIndex int) (int, error) {
	if protector := r.registry.findProtector([]byte(key.Name)); key.IsWritten && protector != "" && protector != r.call.Contract {
		return 0, fmt.Errorf("only contract %s can write the key", protector)
	}
	if r.discovery == nil {
		return 0, script.ErrKeyNotListed
	}
	reference, isListed := r.discovery.indexes[recordID{getKeyCollection(r.call, prefixIndex), key.Name}]
	if !isListed || key.IsWritten && (!r.keys[reference].IsWritten || r.keys[reference].IsPurged) {
		return 0, script.ErrKeyNotListed
	}
	if r.indexByReference == nil {
		r.indexByReference = make(map[uint16]int, len(r.references))
		for index, bound := range r.references {
			r.indexByReference[bound] = index
		}
	}
	index, isBound := r.indexByReference[reference]
	if !isBound {
		index, r.indexByReference[reference] = len(r.values), len(r.values)
		r.references, r.values = append(r.references, reference), append(r.values, r.records[reference])
	}
	return index, nil
}
