package client

import "math/bits"

const (
	// The first size class ends at firstClassBytes, and each further one at four times the end of the previous one.
	firstClassBytes = 16 << 10
	queueClassCount = 5
	// Follow-up calls have classes of their own, with followUpWeight times the share, since their first parts are already sent.
	followUpWeight = 8
)

// fairRanks divides a route's bytes equally among the size classes of its calls, so that a backlog of large calls does not
// hold back a small one. A rank is the start tag of start-time fair queueing. Within a class, ranks follow arrival.
type fairRanks struct {
	// servedRank is the highest one that has left the queue.
	servedRank uint64
	// endRanks holds, by class, the rank after the bytes of its latest call.
	endRanks [2 * queueClassCount]uint64
}

func classifySize(pending *call) int {
	return min((bits.Len(uint(countTransferBytes(pending)/firstClassBytes))+1)/2, queueClassCount-1)
}

// assignRank returns a positive rank for byteCount further bytes of class.
func (f *fairRanks) assignRank(class int, isFollowUp bool, byteCount int) uint64 {
	if isFollowUp {
		class, byteCount = class+queueClassCount, byteCount/followUpWeight
	}
	rank := max(f.servedRank, f.endRanks[class]) + 1
	f.endRanks[class] = rank + uint64(byteCount)
	return rank
}
