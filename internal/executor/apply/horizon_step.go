package apply

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// StartsHorizonStep returns Run.StartsHorizonStep of the block at height, given its writes.
func StartsHorizonStep(height uint64, writes []*wire.RecordWrite) bool {
	return slices.ContainsFunc(writes, func(write *wire.RecordWrite) bool {
		var horizon wire.VersionHorizon
		return records.Namespace(write.Namespace) == records.NamespaceSystem && bytes.Equal(write.Key, horizonKey) && horizon.UnmarshalVT(write.Data) == nil &&
			slices.ContainsFunc(horizon.Candidates, func(candidate *wire.HorizonPoint) bool { return candidate.Height == height-1 })
	})
}
