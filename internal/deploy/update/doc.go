// Package update applies a company's update to one node, on that node's machine.
//
// Invariants: only an update that the company has signed for the node applies. Updates apply in the order of their revisions, each once. The
// configuration is replaced atomically, and only by one that the node can load.
// An applied update is deleted, since it holds secrets and asserts that the node
// has never voted in its new collections.
package update
