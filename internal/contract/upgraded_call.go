package contract

import (
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// HasUpgradedCall reports whether a call names a version that has replaced another.
func (t *Transaction) HasUpgradedCall() bool {
	return slices.ContainsFunc(t.operations, func(operation *wire.Operation) bool { return operation.GetCall().GetVersion() > 1 })
}
