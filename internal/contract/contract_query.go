package contract

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// With Rules.QueriesContracts, a get that comes with an Inspection may read the manifest and the sources. Unlike an Inspection
// alone, it can name a position and a dependency, so a client can evaluate a call of a collection whose other members are down.

// ManifestKey is the key of the encoded ContractManifest in such a get.
const ManifestKey = string(rune(manifestTag))

// FormatSourceKey returns the key of the source with digest in such a get.
func FormatSourceKey(digest []byte) string { return string(buildSourceKey(digest)) }

// selectsContractRecords reports whether query is a get of only the manifest and sources.
func selectsContractRecords(query *wire.Query) bool {
	keys := query.GetGet().GetKeys()
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key []byte) bool {
		return string(key) != ManifestKey && (len(key) != 1+sha256.Size || key[0] != sourceTag)
	})
}

// NewContractInspection returns the Inspection of such a get. dependencyCredential is nil unless it reads a dependency.
func NewContractInspection(dependencyCredential []byte) *wire.Inspection {
	inspection := &wire.Inspection{}
	inspection.ProtoReflect().SetUnknown(wire.Encode(&wire.DependencyInspection{Credential: dependencyCredential}))
	return inspection
}

func getDependencyCredential(inspection *wire.Inspection) []byte {
	var decoded wire.DependencyInspection
	if decoded.UnmarshalVTUnsafe(inspection.ProtoReflect().GetUnknown()) != nil {
		return nil
	}
	return decoded.Credential
}

// CheckCallSizes applies the limits that executors enforce outside a call of the named contract, to a transaction with only that call.
func CheckCallSizes(name string, loadedBytes, writtenBytes int, value []byte, events []script.Event) error {
	resultBytes := len(value)
	for _, event := range events {
		resultBytes += ComputeEventCharge(&wire.Event{Contract: name, Name: event.Name, Data: event.Data})
	}
	checkSize := func(subject string, byteCount, limit int) error {
		if byteCount <= limit {
			return nil
		}
		return fmt.Errorf("%s of %d bytes exceed %d", subject, byteCount, limit)
	}
	return cmp.Or(checkSize("declared records", loadedBytes, MaxLoadedBytes),
		checkSize("result and events", resultBytes, ledger.MaxResultBytes),
		checkSize("written values", writtenBytes, MaxWrittenBytes))
}
