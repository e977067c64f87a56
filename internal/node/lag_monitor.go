package node

import (
	"fmt"
	"time"
)

// ContributionTimeout is how long a node's stored work may trail what is required of it before the node is not ready.
const ContributionTimeout = 20 * time.Second

// DescribeStalledDisk returns the Status.UnreadyCause of a node whose write has exceeded ContributionTimeout.
func DescribeStalledDisk() string {
	return fmt.Sprintf("its disk has not finished a write in %s", ContributionTimeout)
}

// LagMonitor detects a node whose progress stays behind a target, and which therefore could not replace a peer that fails.
// It compares counters and no clocks, so it needs no knowledge of the cause.
type LagMonitor struct {
	timer   Timer
	timeout time.Duration
	// timedTarget is the target at the start of timer, or zero while the node has reached the latest one.
	timedTarget uint64
	isLagging   bool
}

// NewLagMonitor returns a monitor that allows timeout for reaching each target.
func NewLagMonitor(env Env, timeout time.Duration) *LagMonitor {
	m := &LagMonitor{timeout: timeout}
	m.timer = env.NewTimer(func() { m.isLagging = true })
	return m
}

// NoteProgress must follow each change of reached or target.
func (m *LagMonitor) NoteProgress(reached, target uint64) {
	switch {
	case reached >= target:
		m.timer.Stop()
		m.isLagging, m.timedTarget = false, 0
	case reached >= m.timedTarget:
		m.isLagging = m.isLagging && !m.timer.IsRunning()
		m.timedTarget = target
		m.timer.Reset(m.timeout)
	}
}

// IsLagging lasts from a timeout until the node has reached the latest target, or a later one in time.
func (m *LagMonitor) IsLagging() bool { return m.isLagging }
