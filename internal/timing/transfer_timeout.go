package timing

import "time"

// maxTransferTimeout bounds a TransferTimeout.
const maxTransferTimeout = 16 * time.Second

// TransferTimeout is the timeout of a series of requests for large responses, on a link of unknown bandwidth.
// It doubles at each expiry, and stays above the duration of recent responses. The zero value knows of neither.
type TransferTimeout struct {
	recentDuration time.Duration
	expiryCount    int
}

// GetTimeout returns the timeout of the next request, which is at least minimum.
func (t *TransferTimeout) GetTimeout(minimum time.Duration) time.Duration {
	return max(ComputeBackoff(max(minimum, 3*t.recentDuration), maxTransferTimeout, t.expiryCount), minimum)
}

// NoteExpiry doubles the timeout until the next response.
func (t *TransferTimeout) NoteExpiry() { t.expiryCount++ }

// NoteResponse takes the time from a request to its useful response. Each faster response
// halves the estimate, so one of three peers in turn cannot keep raising it by answering late.
func (t *TransferTimeout) NoteResponse(duration time.Duration) {
	t.recentDuration, t.expiryCount = max(min(duration, maxTransferTimeout), t.recentDuration/2), 0
}
