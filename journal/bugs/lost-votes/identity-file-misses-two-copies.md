# The identity file missed two kinds of copies

**Narrowed, and still open.** **Found by** a model's reading, with [the detection of copied files](../../old-disks-and-false-data.md), and reproduced in unit tests.

**Symptom.** The check at an orderer's start took two copies for the original directory: one without an identity file, as v0.2.0 left it, and one that was taken and written back in place within one run
that a kill ended. Unless its peers knew [a later incarnation](old-copy-goes-undetected.md), that orderer counted against f unnoticed.

**Cause.** A directory without the file counted as new. Only a start or an orderly stop replaces the file, and a write in place keeps its inode.

**Fix.** A store without the file counts as a copy if it has a vote or a block, and a record that the orderer would trust. Provisioned and restored stores have none of one or the other.
For the second kind, a file `HEARTBEAT` holds the identity file's change time, which no program can set back. `rsync` skips an unchanged file, so the orderer also rewrites `HEARTBEAT` every second.
A write gives it equal modification and change times, and both a replacement and a restored modification time make them differ. The check applies only to the run that did not stop in order.

**Failed attempt.** The file's content was constant at first. A model-written review showed that `rsync -rc` then skips it, whatever the copy's age. It now also holds its own inode and the time of its last write.
That time may lag by 2 minutes, since a power loss can keep an inode's times and lose the data since the last sync.

| Option | Verdict |
|---|---|
| The change time inside the identity file | Impossible: writing it changes it. v0.3.0 must also keep reading that file |
| Replace the identity file every second | Rejected: two syncs a second at every idle orderer, and `cp` would still miss the last second |
| Compare the database's file times with a time in its last record | Rejected: a torn last write looks the same, at all orderers after a power loss |
| Trust no voting record after any crash | Rejected: a power loss with one stopped orderer would halt the cluster |

**The last second.** A copy from after the last heartbeat differs only in the store's files. An earlier argument held that detecting it needs a second sync for every vote. That overlooked that every sync
already writes `LOG-TAIL` or `SYNCED-PREFIXES` in place, and that the store never renames or links either. After a crash they get the same check of their two times, before anything opens the store. It costs no write.
A model-run test showed that `node backup` and `node report` at first opened a stopped store without that check, which erased the evidence. So did `node replay` (`TestCommandOnStoppedStoreKeepsEvidenceOfWriteBack`).

**Tools that keep no times.** The change time cannot show such a tool, since its write in place sets both times as the orderer's does. The evidence must be something that the tool does not copy.
`SYNC-MARKER` is always empty, so a tool that compares content or sizes skips it. After each sync, and before the votes that wait for it, its modification time is set to Pebble's sequence number, modulo 2^30 seconds.
After a crash, a store that opens with a lower number has lost synced writes, and counts as a copy. A tool that does write the marker also rewrites `IDENTITY` or restores times, which the other checks show.
The marker is set only after a sync, so no crash makes it too high. It costs one `utimensat` per sync. In three runs that alternated two stores on ext4, at a load average near 150,
the median sync of 2 KB took 385, 315 and 351 µs instead of 356, 288 and 317.

**What remains** needs a power loss that also loses the marker's updates since the copy. Syncing the marker would add a second serial sync to every vote. Comparing file times with the time of the boot
would make all orderers count as copies after a power loss that resets their clocks. In that case, a tool that keeps no times and writes in place leaves those files as the orderer's own writes do, so only the heartbeat's content shows it, after 2 minutes. One that keeps no times and renames its file within
the same tick of the file system's clock is noticed only after the next heartbeat. A tool that compares only sizes writes neither file back. [A volume snapshot](../../old-disks-and-false-data.md#a-volume-snapshot-from-the-last-run) has the same effect and stays undetectable.

**Cost.** The first start after v0.2.0 is a recovery, with one leader change per collection. So is a start after a crash and a `chown` or `chmod` of the directory's files; if that happens to 2f+1 orderers of a cluster,
all 3f+1 must run before it continues. Each start has three more syncs, and a running orderer rewrites about 100 bytes a second, with a sync every 30 s.

**Tests.** `TestUsedStoreWithoutIdentityFileCountsAsCopy`, `TestCopyWrittenBackAfterKillIsDetected`, which imitates each tool, `TestEachSyncChangesFileWhoseWriteBackIsDetected`, `TestInPlaceWriteBackWithoutTimesIsDetected`, `TestOnlyHigherMarkerOfCrashedRunShowsCopy` and `TestKnownBugInPlaceWriteBackWithoutTimesIsUndetected`. `harness.HideCopy` deleted the identity file to imitate a volume snapshot, and now writes a valid one.
