package contract

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A client binds a call by adding a version of the contract and the keys that this version declares. One transaction
// therefore has an encoding for each set of versions. An encoding with an unbound call, whose version is 0, is for a
// call that the installed version rejects. It gets a final refusal unless another encoding has executed.

// computeUnboundDigest returns a digest that all encodings of a transaction share.
func computeUnboundDigest(idempotencyKey []byte, operations []*wire.Operation) ledger.Hash {
	unbound := wire.Transaction{IdempotencyKey: idempotencyKey, Operations: slices.Clone(operations)}
	for index, operation := range operations {
		if call := operation.GetCall(); call != nil {
			unbound.Operations[index] = &wire.Operation{Kind: &wire.Operation_Call{
				Call: &wire.Call{Contract: call.Contract, Function: call.Function, Arguments: call.Arguments},
			}}
		}
	}
	return ComputeDigest(wire.Encode(&unbound))
}

// HasVersionsOf reports whether every call names a version that registry has had installed since before position.
func (t *Transaction) HasVersionsOf(registry *Registry, position uint64) bool {
	return !slices.ContainsFunc(t.operations, func(operation *wire.Operation) bool {
		call := operation.GetCall()
		return call != nil && !slices.ContainsFunc(registry.manifest.Contracts, func(entry *wire.ContractEntry) bool {
			installed := GetInstalledVersion(entry)
			return entry.Name == call.Contract && installed.GetNumber() == call.Version && installed.GetPosition() < position
		})
	})
}
