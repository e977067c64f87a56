package apply

import (
	"bytes"
	"slices"
	"time"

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

func isStepDue(horizon *wire.VersionHorizon, retentionNs, nowNs int64) bool {
	count := len(horizon.Candidates)
	return count == 0 || retentionNs > 0 && nowNs-horizon.Candidates[count-1].LogTimeNs >= retentionNs/horizonStepsPerRetention
}

// MayStartHorizonStep reports whether a step can start after position, in a block whose log time is at most logTimeNs.
func (l Loader) MayStartHorizonStep(position uint64, retention *wire.VersionRetention, logTimeNs int64) (bool, error) {
	horizon, err := l.LoadHorizon(position)
	return isStepDue(horizon, int64(retention.GetSeconds())*int64(time.Second), logTimeNs), err
}
