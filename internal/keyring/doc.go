// Package keyring defines what an executor holds of a collection key: it deals that from a collection secret, and loads
// it from the executor's configuration. See docs/internals/keys.md.
//
// Invariants:
//   - For a key epoch of format 2, an executor holds one share and the MAC key, and never the secret that they derive from.
//   - Every cluster has its own polynomial, so shares of different clusters do not combine.
package keyring
