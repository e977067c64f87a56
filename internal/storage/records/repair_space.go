package records

import (
	"maps"
	"slices"
)

// ComputeRepairBytes returns how much of the files with sizes, by name, a repair may hold twice.
//
// A salvaged segment is deleted once its blocks are stored again, and all collections fetch at once. Each therefore has
// one segment in progress. The segments with its last unstableBytes stay too, because their blocks may follow the stable checkpoint.
func ComputeRepairBytes(sizes map[string]uint64, unstableBytes uint64) (byteCount uint64) {
	tailBytes, maxEarlierSegmentBytes := map[uint64]uint64{}, map[uint64]uint64{}
	var maxGenesisTableBytes uint64
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		switch file, _ := parseFileName(name); file.kind {
		case kindValues:
			if id := file.collection; tailBytes[id] <= unstableBytes {
				tailBytes[id] += sizes[name]
			} else {
				maxEarlierSegmentBytes[id] = max(maxEarlierSegmentBytes[id], sizes[name])
			}
		case kindGenesis:
			maxGenesisTableBytes = max(maxGenesisTableBytes, sizes[name])
		case kindBundles, kindChunks, kindSnapshot:
			byteCount += sizes[name] // These stay in the corrupt store.
		}
	}
	for id := range tailBytes {
		byteCount += tailBytes[id] + maxEarlierSegmentBytes[id]
	}
	return byteCount + maxGenesisTableBytes
}
