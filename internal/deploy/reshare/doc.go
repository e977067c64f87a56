// Package reshare gives a cluster's executors a new generation of shares of the same collection keys, and of a new
// release key. Until the company has approved format 3, the release key stays the same too.
// The replacements among them also get the MAC keys, and the whole
// secrets of format-1 key epochs. It does no I/O.
//
// One transcript travels between the executors. Each adds an encryption key, then g+1 survivors
// add a dealing, and then each adds a confirmation. See journal/resharing.md.
//
// Invariants:
//   - No party computes a whole key, and the transcript holds no secret in clear.
//   - A dealer encrypts only to keys that the old shares or the company's request authenticate.
//   - A transcript is complete only if every executor has stored a new share that matches one
//     list of share keys. No old share is erased before that.
//   - Only a later request replaces a confirmed share.
//   - The old shares and the decryption key are erased together, by SwitchShare.
package reshare
