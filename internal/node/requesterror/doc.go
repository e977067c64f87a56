// Package requesterror decides what a node does when it cannot read the answer to a peer's request from its store.
package requesterror
