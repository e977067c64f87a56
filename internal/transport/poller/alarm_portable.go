//go:build !linux || portable_poller

package poller

import "time"

// Alarm wakes one waiting goroutine at a deadline.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns an alarm without a deadline.
func NewAlarm() (*Alarm, error) {
	a := &Alarm{time.NewTimer(time.Hour)}
	a.CancelDeadline()
	return a, nil
}

// SetDeadline replaces the deadline.
func (a *Alarm) SetDeadline(deadline time.Time) { a.timer.Reset(time.Until(deadline)) }

// CancelDeadline removes the deadline.
func (a *Alarm) CancelDeadline() { a.timer.Stop() }

// AwaitDeadline blocks until a deadline has passed.
func (a *Alarm) AwaitDeadline() { <-a.timer.C }

// Close releases an alarm that no goroutine awaits.
func (*Alarm) Close() error { return nil }
