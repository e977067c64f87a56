// Package peers chooses among the peers that could serve a request, and compares their speeds.
//
// It is deterministic, and reads no clock.
package peers
