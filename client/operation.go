package client

import "pinegate.example/cordon/internal/wire"

type operationKind uint8

const (
	kindGet operationKind = iota + 1
	kindPut
	kindDelete
	kindAdd
	kindTransfer
	kindRequire
	kindCopy
	kindCall
	kindPurge
)

// Operation is one step of a transaction. Keys and values may hold any bytes.
type Operation struct {
	kind operationKind
	// collection is the one that a read names, or empty for the transaction's own.
	collection       string
	key              string
	destinations     []string
	value            []byte
	amount           int64
	minimum, maximum *int64
	condition        wire.Condition
	position         uint64
	// A call has its contract in key and its arguments in value, unless they failed to encode with err.
	function string
	err      error
}

// Get returns one value: the record under key.
func Get(key string) Operation { return Operation{kind: kindGet, key: key} }

// GetFrom is Get in a collection that the transaction's collection depends on.
func GetFrom(collection, key string) Operation { return Get(key).From(collection) }

// Put stores value under key.
func Put(key string, value []byte) Operation { return Operation{kind: kindPut, key: key, value: value} }

// Delete removes the record under key, if there is one.
func Delete(key string) Operation { return Operation{kind: kindDelete, key: key} }

// Purge is Delete that also erases every earlier version of key. Queries stop returning
// those at once, and the nodes delete them once the retention has passed. It needs the role purger and the members' approval.
// A protected key must be under its contract's PURGEABLE_PREFIXES. No later operation of the transaction may write key.
//
// If key is that of a file of package attachment, the client then also purges its chunks; see Receipt.FilesPurgedAt.
// That takes a query of every shard. If it fails, the error is an *UnknownError, although the transaction has applied.
func Purge(key string) Operation { return Operation{kind: kindPurge, key: key} }

// Add adds amount to the decimal 64-bit integer under key, which is zero if
// absent, and returns one value: the sum. See WithMinimum and WithMaximum.
func Add(key string, amount int64) Operation {
	return Operation{kind: kindAdd, key: key, amount: amount}
}

// Transfer moves a positive amount from source to each of destinations. It returns
// the new balances, the source's first, and is refused if that one would be negative.
func Transfer(source string, amount int64, destinations ...string) Operation {
	return Operation{kind: kindTransfer, key: source, amount: amount, destinations: destinations}
}

// Copy stores the record under source in collection under each of destinations,
// and returns it as one value. An empty collection means the transaction's own.
// It is refused if the record is absent.
func Copy(collection, source string, destinations ...string) Operation {
	return Operation{kind: kindCopy, collection: collection, key: source, destinations: destinations}
}

// RequireExists refuses the transaction unless key has a record.
func RequireExists(key string) Operation {
	return Operation{kind: kindRequire, key: key, condition: wire.Condition_CONDITION_EXISTS}
}

// RequireAbsent refuses the transaction if key has a record.
func RequireAbsent(key string) Operation {
	return Operation{kind: kindRequire, key: key, condition: wire.Condition_CONDITION_ABSENT}
}

// RequireEquals refuses the transaction unless key has a record equal to value.
func RequireEquals(key string, value []byte) Operation {
	return Operation{kind: kindRequire, key: key, condition: wire.Condition_CONDITION_EQUALS, value: value}
}

// RequireUnchangedSince refuses the transaction if key was written or deleted
// after position, which is usually the Position of a Value read earlier.
// An absent key counts as deleted at the earliest position that the collection's retention has kept, or later.
// If the key's collection has not reached position, the transaction is refused with ReasonPositionNotReached,
// or is not sent, with ErrPositionNotReached.
func RequireUnchangedSince(key string, position uint64) Operation {
	return Operation{kind: kindRequire, key: key, condition: wire.Condition_CONDITION_UNCHANGED_SINCE, position: position}
}

// From makes a Get, Require or Copy operation read collection, which the
// transaction's collection must depend on. Other operations cannot use it.
func (o Operation) From(collection string) Operation {
	o.collection = collection
	return o
}

// WithMinimum makes an Add operation refuse a sum below minimum.
func (o Operation) WithMinimum(minimum int64) Operation {
	o.minimum = &minimum
	return o
}

// WithMaximum makes an Add operation refuse a sum above maximum.
func (o Operation) WithMaximum(maximum int64) Operation {
	o.maximum = &maximum
	return o
}
