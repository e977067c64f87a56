package contract

import (
	"errors"

	"pinegate.example/cordon/internal/wire"
)

// NewPurge returns the operation that deletes key, also under a contract's protection, and erases its versions.
func NewPurge(key []byte) *wire.Operation {
	deletion := &wire.Delete{}
	deletion.ProtoReflect().SetUnknown(wire.Encode(&wire.Purge{Key: key}))
	return &wire.Operation{Kind: &wire.Operation_Delete{Delete: deletion}}
}

func (t *Transaction) declareDeletion(deletion *wire.Delete) error {
	if len(deletion.GetKey()) > 0 {
		return t.declareOverwrite(deletion.Key)
	}
	var purge wire.Purge
	if purge.UnmarshalVT(deletion.ProtoReflect().GetUnknown()) != nil {
		return errors.New("the purge is malformed")
	}
	if err := t.declareOverwrite(purge.Key); err != nil {
		return err
	}
	t.HasPurge, t.Keys[t.references[len(t.references)-1]].IsPurged = true, true
	return nil
}
