package contract

import (
	"encoding/binary"
	"errors"

	"pinegate.example/cordon/internal/wire"
)

var errRetiredKey = errors.New("the attestation is signed with a release key that its cluster has replaced")

// advanceGeneration refuses a release key if the collection has seen a later one of its cluster, whose record has reference.
func (e *execution) advanceGeneration(reference uint16, generation uint32) *wire.Result {
	highest, _ := binary.Uvarint(e.records[reference].GetData())
	if uint64(generation) < highest {
		return buildDeliveryRefusal(errRetiredKey)
	}
	if uint64(generation) > highest {
		e.records[reference] = &wire.Value{Exists: true, Data: binary.AppendUvarint(nil, uint64(generation)), Position: e.Position}
	}
	return nil
}
