# A node ran with a damaged `config.json`

**Found by** an independent model-run test, by reading the code.

**How it showed.** In a Go test, a node's machine started with one flipped bit in a fault bound, the checkpoint interval, another
node's public key, its signing seed or its release share. It would then have been a faulty node without an error that says why.

**Cause.** The file had no checksum, and no signature covers those fields.

**Fix.** Every write stores a SHA-256 of the directory and of those keys, and every read verifies it. Addresses, paths and other
settings can still be edited.

**Cost.** Version 0.1.0 cannot read a configuration that this version has written.

**Still open.** A file of v0.1.0 has no checksum until its first update (`TestKnownBugDamagedNodeConfigWithoutChecksumIsAccepted`).

**Test.** `TestDamagedNodeConfigIsRefusedOrUnchanged`.
