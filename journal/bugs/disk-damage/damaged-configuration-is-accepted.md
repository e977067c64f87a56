# A node ran with a damaged `config.json`

**Found by** an independent model-run test, by reading the code.

**How it showed.** In a Go test, a node's machine started with one flipped bit in a fault bound, the checkpoint interval, another
node's public key, its signing seed or its release share. It would then have been a faulty node without an error that says why.

**Cause.** The file had no checksum, and no signature covers those fields.

**Fix.** Every write stores a SHA-256 of the directory and of those keys, and every read verifies it. Addresses, paths and other
settings can still be edited.

**Cost.** Version 0.1.0 cannot read a configuration that this version has written.

**Two gaps, fixed later.** Both showed on the program: the node started with a flipped bit, and now exits with an error.

- A file of v0.1.0 has no checksum until its first update. Its signing seed or release share is now compared with the public key in
  its directory. A replacement or a recovery can still read such a file. Every configuration that v0.1.0 wrote at each step of an
  orderer's replacement, a resharing and a key rotation still loads.
- The checksum omitted a collection key that v0.1.0 had rotated, although an executor has no public key to compare it with. It now covers those.

**Still open.** In a file of v0.1.0, nothing else depends on the checkpoint interval, a rotated collection key, or the public key of another
orderer outside every seat. With a flipped bit there, it can be a valid file of another deployment, so no check of the file alone can refuse it
(`TestKnownBugDamagedNodeConfigWithoutChecksumIsAccepted`). A comparison with the peers would need a new message, and was not attempted.
By the code, the first update keeps a rotated key that is already damaged.

**Tests.** `TestDamagedNodeConfigIsRefusedOrUnchanged`, `TestDamagedPrivateKeyWithoutChecksumIsRefused`, `TestChecksumCoversRotatedKeyOfFormat1`.

**Regression.** An independent model-run test showed that covering the rotated keys made executors refuse an intact file whose checksum an
earlier unreleased version had written. That checksum is accepted too (`TestChecksumWithoutRotatedKeysIsAccepted`).
