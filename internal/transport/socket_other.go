//go:build !linux

package transport

// configureDescriptor does nothing: without Linux's options, only keepalives detect a silent peer.
func configureDescriptor(int) error { return nil }

// bindToDevice does nothing: only development mode runs here.
func bindToDevice(int, string) error { return nil }

// getSendState never reports a stall, so TCP's own retransmission ends one.
func getSendState(int) sendState { return sendAcknowledged }
