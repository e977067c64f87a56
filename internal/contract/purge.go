package contract

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// NewPurge returns the operation that deletes key and erases its versions.
func NewPurge(key []byte) *wire.Operation {
	deletion := &wire.Delete{}
	deletion.ProtoReflect().SetUnknown(wire.Encode(&wire.Purge{Key: key}))
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: deletion}}
}

// DecodePurge returns nil unless deletion, which may be nil, is that of a well-formed purge.
func DecodePurge(deletion *wire.Delete) *wire.Purge {
	var purge wire.Purge
	if deletion == nil || len(deletion.Key) > 0 || purge.UnmarshalVT(deletion.ProtoReflect().GetUnknown()) != nil {
		return nil
	}
	return &purge
}

// HasOnlyPurges reports whether t has operations, and each is a purge.
func (t *Transaction) HasOnlyPurges() bool {
	return t.HasPurge && !slices.ContainsFunc(t.operations, func(o *wire.Operation) bool { return DecodePurge(o.GetDelete()) == nil })
}

// errWriteAfterPurge keeps every purge visible in the feed, which shows only a key's last value in a transaction.
var errWriteAfterPurge = errors.New("an earlier operation purges a key that this one may write; write it in a later transaction")

func (t *Transaction) declareDeletion(deletion *wire.Delete) error {
	if len(deletion.GetKey()) > 0 {
		return t.declareOverwrite(deletion.Key)
	}
	purge := DecodePurge(deletion)
	if purge == nil {
		return errors.New("the purge is malformed")
	}
	t.HasPurge = true
	return t.declareKey(Key{Name: purge.Key, IsWritten: true, IsOverwritten: true, IsPurged: true})
}

// purgeRecord deletes the record, and sets e.protector if its contract has not declared it purgeable.
func (e *execution) purgeRecord(key uint16) {
	e.records[key] = &wire.Value{Position: e.Position}
	name := e.keys[key].Name
	if protector := e.Registry.findProtector(name); protector != "" && e.Rules.ProtectsFromPurges && e.Registry.installed[protector].program.ProtectsFromPurge(name) {
		e.protector = protector
	}
}
