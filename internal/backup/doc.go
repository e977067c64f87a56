// Package backup keeps a copy of a store's files in a backup directory, and knows nothing of their contents.
//
// A backup directory has a manifest, a copy of the manifest's report as JSON, and the files' chunks under their
// SHA-256 hashes. A store sends its files as a stream, which omits the contents that the manifest already has.
//
// Invariants:
//
//   - Every chunk that the manifest names is durable before the manifest is, and is deleted only after its replacement.
//     A killed update therefore leaves the previous backup.
//   - No byte of a manifest or a chunk is used before its hash is verified.
package backup
