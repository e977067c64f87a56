package admission

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// reservedBytesQuota is the total of reserved results from which an orderer divides further ones among its clients.
// At f=1, the quotas of a cluster add up to what one block's bundle can return. See journal/large-value-overload.md.
const reservedBytesQuota = 4 << 20

// reservations counts the bytes that the unanswered submissions have reserved for results and steps. A read of a large value
// is small and quickly ordered, so the other limits would admit many times what the executors can return.
type reservations struct {
	bytesByClient map[ledger.NodeID]int
	totalBytes    int
	// largeAdmittedAt is when the last reservation above maxSmallResultBytes was admitted.
	largeAdmittedAt time.Time
}

// addBytes adds byteCount, which is negative for an answered submission, to the reservations of client.
func (r *reservations) addBytes(client ledger.NodeID, byteCount int) {
	r.totalBytes += byteCount
	if heldBytes := r.bytesByClient[client] + byteCount; heldBytes == 0 {
		delete(r.bytesByClient, client)
	} else {
		r.bytesByClient[client] = heldBytes
	}
}

// hasRoom reports whether client may reserve byteCount more bytes. The limits apply to what is
// already reserved, so that a stream of medium reservations cannot keep out one of the largest size.
func (r *reservations) hasRoom(client ledger.NodeID, byteCount int, now time.Time) bool {
	if r.totalBytes < reservedBytesQuota {
		return true
	}
	heldBytes := r.bytesByClient[client]
	isWithinShare := heldBytes < reservedBytesQuota/(2*len(r.bytesByClient))
	if byteCount <= maxSmallResultBytes {
		return isWithinShare
	}
	// A submission that does not decrypt gets no reply, so others' reservations must not exclude a client for long.
	if heldBytes <= maxSmallResultBytes && timing.GetRemaining(MaxBacklogAge, r.largeAdmittedAt, now) == 0 {
		return true
	}
	return isWithinShare && r.totalBytes < 2*reservedBytesQuota
}
