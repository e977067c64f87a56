package harness

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/timing"
)

// Timeout bounds each wait. It detects a stall, and is no latency requirement.
const Timeout = 90 * time.Second

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
)

// WaitUntil polls check until it returns nil. After Timeout it fails the test with the last error.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	waitWithTimeout(t, Timeout, check)
}

func waitWithTimeout(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	backoff := timing.Backoff{Initial: minPollInterval, Max: maxPollInterval}
	for {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: %v", timeout, err)
		}
		time.Sleep(backoff.GetNextDelay())
	}
}
