package votelog

import (
	"fmt"

	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
)

// StartSegmentRepair starts the repair of one segment of bodies, while no Log uses store.
func StartSegmentRepair(store kv.Store, segment uint32) (*batchlog.SegmentRepair, error) {
	lengths, err := readSegmentLengths(store)
	if err != nil {
		return nil, err
	}
	if segment == 0 || int(segment) > len(lengths) {
		return nil, fmt.Errorf("segment %d is outside 1..%d", segment, len(lengths))
	}
	return batchlog.NewSegmentRepair(store.GetFiles(), segment, lengths[segment-1]), nil
}
