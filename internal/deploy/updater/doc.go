// Package updater is the privileged service on a node's machine that applies the updates from an operator host, and its client.
//
// A node cannot modify its own configuration. It forwards the requests under daemon.UpdaterPath from its operator
// listener to the updater's Unix socket, so the updater needs no network.
//
// Invariants: the updater trusts neither the operator host nor the node. It stores nothing before it has verified the
// company's signature, and then at most the signed size, in a directory that only its user can access. It holds one
// update at a time, and finishes applying that even if the caller disconnects. Every request can be repeated.
package updater
