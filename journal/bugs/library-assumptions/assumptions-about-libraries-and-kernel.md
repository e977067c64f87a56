# Assumptions that disagreed with a library or the kernel

A model-written reading of the dependencies inferred these. The first two were then reproduced.

## Frames of a failed sync were adopted as durable

After a failed fsync, Linux can keep the unwritten pages cached and marked as clean. The process stops, but its successor read those
frames, indexed them, synced without an error, and recorded their end as synced. With that behavior added to `MemoryDirectory`, the next power
loss gave "the log is intact up to offset 0, but was synced up to 3806" (`TestBatchesOfFailedSyncAreDurableAfterNextProcessSyncs`).
The kernel's side was not reproduced on a failing device.

| Option | Result |
|---|---|
| Drop everything past the synced end at the start | Every killed executor would execute again from its last checkpoint |
| Evict the pages before reading them | `FADV_DONTNEED` is only a hint, and macOS lacks it |
| **Write those bytes again before the first sync** | Chosen. It covers at most the last segment of each log, and opening a store for reading writes nothing |

An orderer never reads past a segment's recorded length, and Pebble copies its replayed log into a new table, so neither has the fault.

## A contract's error depended on Go's Unicode tables

Starlark's scanner calls `unicode.IsLetter`. With U+1C89 added to the table, as in Unicode 16, four sources had another message or position,
which is part of a signed refusal (`TestCompileErrorsDoNotDependOnUnicodeVersion`).

Giving both errors one text would need a new format, and would leave the positions different. A scanner of our own would duplicate the library's
rules for strings and comments. Instead, letters that Unicode 15.0 lacks are replaced by a non-letter for a first parse. Every toolchain then
gives the released formats' stable message. Format 1 signed the library's own text, which for such a letter still depends on the toolchain.

## Smaller ones

- Linux counts free blocks in `f_frsize`, and not `f_bsize`.
- ext4 and XFS report damage as `EUCLEAN` or `EBADMSG` too, also when a file is opened. Both now start a repair, like `EIO`.
- circl's `Scalar.SetBytes` uses `math/big`, so shares are loaded with `UnmarshalBinary`.
- A test fails when Pebble's version changes, and lists the internals to check again.
