//go:build !linux

package host

func restoreTimerSlack() {}
