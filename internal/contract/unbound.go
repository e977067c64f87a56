package contract

import (
	"slices"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A client binds a call by adding a version of the contract and the keys that this version declares. One transaction
// therefore has an encoding for each set of versions. An encoding with an unbound call, whose version is 0, is for a
// call that the installed version rejects. It keeps all encodings from executing, and gets a final refusal unless one has.

// computeUnboundDigest returns a digest that all encodings of a transaction share.
func computeUnboundDigest(idempotencyKey []byte, operations []*wire.Operation) ledger.Hash {
	e := unboundEncoderPool.Get().(*unboundEncoder)
	defer unboundEncoderPool.Put(e)
	// The concatenation of two messages is the encoding of all their fields.
	e.part = wire.Transaction{IdempotencyKey: idempotencyKey}
	e.encoded = wire.AppendEncoded(e.encoded[:0], &e.part)
	for _, operation := range operations {
		if call := operation.GetCall(); call != nil {
			e.call = wire.Call{Contract: call.Contract, Function: call.Function, Arguments: call.Arguments}
			e.kind.Call, e.operation.Kind, operation = &e.call, &e.kind, &e.operation
		}
		e.part = wire.Transaction{Operations: append(e.operations[:0], operation)}
		e.encoded = wire.AppendEncoded(e.encoded, &e.part)
	}
	*e = unboundEncoder{encoded: e.encoded}
	return ComputeDigest(e.encoded)
}

// unboundEncoder saves the allocations of computeUnboundDigest.
type unboundEncoder struct {
	encoded    []byte
	part       wire.Transaction
	operations [1]*wire.Operation
	operation  wire.Operation
	kind       wire.Operation_Call
	call       wire.Call
}

var unboundEncoderPool = sync.Pool{New: func() any { return new(unboundEncoder) }}

// HasVersionsOf reports whether every call names the version that was installed before position, or a contract that had
// none yet. No other encoding of t can then have applied at position.
func (t *Transaction) HasVersionsOf(registry *Registry, position uint64) bool {
	return !slices.ContainsFunc(t.operations, func(operation *wire.Operation) bool {
		call := operation.GetCall()
		return call != nil && !slices.ContainsFunc(registry.manifest.Contracts, func(entry *wire.ContractEntry) bool {
			return entry.Name == call.Contract && excludesOtherVersions(entry, call.Version, position)
		})
	})
}

// HasSettledVersions reports whether every call names the installed version, which is the contract's first or older than
// VersionRetention at logTimeNs. No other encoding of t can then have applied within the retry period.
func (t *Transaction) HasSettledVersions(registry *Registry, logTimeNs int64) bool {
	return !slices.ContainsFunc(t.operations, func(operation *wire.Operation) bool {
		call := operation.GetCall()
		return call != nil && !slices.ContainsFunc(registry.manifest.Contracts, func(entry *wire.ContractEntry) bool {
			version := GetInstalledVersion(entry)
			return entry.Name == call.Contract && version != nil && version.Number == call.Version &&
				(version.Number == 1 || logTimeNs-getLogTimeNs(version) > int64(VersionRetention))
		})
	})
}

// excludesOtherVersions reports whether entry shows that no version except number could execute at position.
func excludesOtherVersions(entry *wire.ContractEntry, number, position uint64) bool {
	for _, version := range slices.Backward(entry.Versions) {
		if version.Position < position {
			return version.Number == number
		}
	}
	// Unless the list starts with version 1, an expired version may have been installed at position.
	return len(entry.Versions) > 0 && entry.Versions[0].Number == 1
}
