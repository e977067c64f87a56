package client

import "sync/atomic"

// maxPendingBytes bounds the encoded transactions that are pending in one queue.
const maxPendingBytes = 128 << 20

// queueSize counts the transactions that are pending in one route, or that wait for one collection's contracts.
// Each is bounded separately, so that a stalled one does not block others.
type queueSize struct {
	pendingCount, pendingBytes atomic.Int64
	// exemptCount counts the pending steps of resolvers, which the fields above omit.
	exemptCount atomic.Int64
}

// addCall counts a transaction, and reports whether the queue is still within its limits.
func (s *queueSize) addCall(byteCount int, countLimit int64) bool {
	pendingCount, pendingBytes := s.pendingCount.Add(1), s.pendingBytes.Add(int64(byteCount))
	return pendingCount <= countLimit && pendingBytes <= maxPendingBytes
}

func (s *queueSize) removeCall(byteCount int) {
	s.pendingCount.Add(-1)
	s.pendingBytes.Add(-int64(byteCount))
}
