// Package migrate converts the storage of earlier releases when a node starts.
//
// Invariants:
//
//   - A conversion needs no peer, and preserves every digest and every version.
//   - It can stop at any point, also by a power loss, and the next start continues it.
//   - Old data is deleted only after its converted form is durable.
package migrate
