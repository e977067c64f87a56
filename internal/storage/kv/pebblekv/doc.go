// Package pebblekv implements kv.Store on Pebble.
//
// The Pebble key of an entry is
//
//	key | 0x00 | ^version (8 bytes, big-endian) | 0x09
//
// The comparer splits it after the 0x00, so bloom filters index keys without
// their versions. Range bounds and index separators end at the 0x00.
//
// Invariants:
//
//   - Sync commits an empty, synced log record. Pebble writes its log in commit
//     order and syncs a log file before it opens the next, so that record covers
//     every earlier batch.
//   - A failed write or fsync never reaches Pebble or the caller: it goes to
//     Options.OnFatal, and the failed call does not return.
//   - Open returns kv.ErrCorrupt if a manifest or a log lacks bytes that the file
//     SYNCED-PREFIXES records as durable. A directory must therefore not be copied
//     while in use. Damage to a table or a blob file gives kv.ErrCorrupt when it is read, or from VerifyFiles.
//   - After EnableLogTail, the end of the newest log may be durable only in the file LOG-TAIL.
//     Open and Close move it to the log. Open returns kv.ErrCorrupt if it may be incomplete.
//   - Errors and log lines are redacted.
//   - An idle store runs no timer.
//
// Besides Pebble's files, the directory holds those of GetFiles, SYNCED-PREFIXES, and
// an empty file CORDON-FORMAT-<n> that names the format version. Store.MarkApprovedFormat adds others.
package pebblekv
