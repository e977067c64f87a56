//go:build !linux

package transport

// configureDescriptor does nothing: without Linux's options, only keepalives detect a silent peer.
func configureDescriptor(int) error { return nil }

// limitUnsentBytes does nothing.
func limitUnsentBytes(int, int) error { return nil }

// countUnsentBytes counts every written byte as sent.
func countUnsentBytes(int, bool) uint64 { return 0 }

// bindToDevice does nothing: only development mode runs here.
func bindToDevice(int, string) error { return nil }

// getSendState never reports a stall, so TCP's own retransmission ends one.
func getSendState(int) sendState { return sendAcknowledged }
