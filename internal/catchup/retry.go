package catchup

import "time"

const (
	// From manyCollectionCount, a starting node needs longer than its usual retry periods to read all answers.
	manyCollectionCount = 256
	longRetryDelay      = time.Second
)

// ComputeMinRetryDelay returns how long a starting node waits before it repeats a request. All of its collectionCount
// collections ask at once, so an earlier repetition would only be queued behind the answers. The result has only
// two values, since other companies can observe it.
func ComputeMinRetryDelay(collectionCount int) time.Duration {
	if collectionCount < manyCollectionCount {
		return 0
	}
	return longRetryDelay
}
