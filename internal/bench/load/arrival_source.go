package load

import "pinegate.example/cordon/internal/bench/workload"

// arrivalSource merges the streams that one goroutine offers in one phase.
type arrivalSource struct {
	phase   *workload.Phase
	startNs int64
	streams []*workload.Stream
	// nextArrivals holds each stream's next arrival, or nil after its last.
	nextArrivals []*workload.Arrival
	// isCutOff is set if the remaining arrivals are to be dropped.
	isCutOff bool
}

// takeArrival returns the earliest remaining arrival. It returns nil after the last one, and with an error.
func (s *arrivalSource) takeArrival() (first *workload.Arrival, scheduledNs int64, err error) {
	for _, stream := range s.streams[len(s.nextArrivals):] {
		arrival, err := stream.DrawArrival()
		if err != nil {
			return nil, 0, err
		}
		s.nextArrivals = append(s.nextArrivals, arrival)
	}
	var firstIndex int
	for index, arrival := range s.nextArrivals {
		if arrival != nil && (first == nil || arrival.Offset < first.Offset) {
			first, firstIndex = arrival, index
		}
	}
	if first == nil {
		return nil, 0, nil
	}
	if s.nextArrivals[firstIndex], err = s.streams[firstIndex].DrawArrival(); err != nil {
		return nil, 0, err
	}
	return first, s.startNs + int64(first.Offset), nil
}
