# Disk space for repairs

Independent model-run tests of recovery on small disks found nodes that exited with `no space left on device` at every start,
on disks that were 65% to 70% full. The cause was the same each time: a repair writes a second copy of something, and
nothing had set space aside for it.

## A missing segment of an orderer

The repair wrote frames of zeros in place of the lost bodies, because stored locations still point behind them, and then fetched
the bodies into a new segment. The segment took its space twice for good.

| Option | Result |
|---|---|
| Record the lost ranges as gaps, and shorten the file | v0.2.0 refuses a segment that is shorter than its recorded length, and a range in the middle still takes space |
| Write the same frames, with the zeros as holes | Chosen. The bytes of the file are unchanged, so no reader changes |

`TestLostBodiesTakeNoSpaceAfterRepair` replaces an expected failure that compared the file's length. It counts allocated blocks.
A file system without sparse files, and a restored backup, allocate the zeros.

## The repair reserve

An orderer that sets its store aside writes its key-value store again, which was 72 of 175 MiB after 8 minutes of `workloads/smoke.json`.
An executor deletes a salvaged segment only once all of its blocks are stored again, and all collections fetch at once. One with six
collections failed on a disk that was 70% full, and so did one with a single segment of 115 MiB on 176 MiB.

| Option | Result |
|---|---|
| Delete the damaged files first | Rejected: they may hold last copies |
| Fetch one collection at a time | Tried, and failed in 3 of 3 runs. A collection's last segment has blocks after the stable checkpoint, and outlasts the transfer |
| A reserve of a fixed size for each collection | Rejected: 1,000 idle collections would take 250 GiB |
| Refuse to start without the reserve | Rejected: an upgrade would stop a node that ran before |
| Give the reserve up to ordinary writes | Rejected: the reserve would be gone exactly when the disk is nearly full |
| An allocated file that follows the sizes of the store's files | Chosen |

The reserve counts as used space, so the alerts on free space include it. The price is that a node fills its disk earlier. To lower that
price, a value log's segments now grow with the log. With fixed segments of 256 MiB, each log below 512 MiB would have been reserved whole.

Sharing an orderer's segments with the kept store, and deleting an executor's salvage as it is fetched, both remain. Without them
the reserve would equal the store. The kept store's index is now also deleted after a repair that leaves no salvage.

The first version failed on real processes: an orderer with 17 MiB of files ran out of 22 MiB. Pebble allocates 8.8 MiB for each
write-ahead log in advance, which no file length shows. It now does so only while 1 GiB is free.

An executor on a full disk then failed before it found its damage, because opening Pebble writes a table. A start now takes that from the reserve.
Smaller segments also made a first formula wrong, which counted only the last one: the blocks after the stable checkpoint can span several.

The reserve is an estimate. It does not cover the loss of several segments of batches whose files keep their space, a second repair beside
a kept store, or segments of a value log that mix fetched history with later blocks, which stay until both are fetched.

`TestRepairFitsOnFullDisk` repairs five kinds of damage on real processes, each on a tmpfs without a free byte. It replaces an expected failure that
required an orderer to delete its kept tables. `TestRefetchOfAllCollectionsFitsRepairReserve` is the other expected failure, with the reserve as its free space.

## Snapshots

An emptied executor has no reserve, and holds a snapshot beside the history that has the same values. Each collection knew only its own
certified cost, and took the rest from one peer, which could report too little. Another program could also take the space after the check.

| Option | Result |
|---|---|
| Include the certified snapshots in every executor's repair reserve | Rejected: it takes up to the size of the current records for good, and a recovery works without a snapshot |
| Trust the largest report | Rejected: one peer could prevent every snapshot |
| Delete an installed snapshot when the disk fills | Rejected: it may be the last copy, and later blocks were executed on it |
| Sum the certified costs of all collections, and allocate that space until it is written | Chosen. No signed value changes |

A snapshot now waits for the other collections' checkpoint records, for at most 4 s. The peers' reports remain as a second check, because no
checkpoint gives the size of a genesis or of the replies of format 1. For those, and for a collection that is later than 4 s, a false report can still
admit a snapshot that does not fit.

The first version shrank that reserve whenever less than 256 MiB was free. An independent model-written review showed that any steady writer
would have drained it. It now shrinks only as the history is written. The review found no path that deletes a last copy.

`TestUnderstatedStoreCostDoesNotOverfillDisk` was an expected failure. `TestHistoryKeepsItsSpaceBesideInstalledSnapshot` replaces one that required the deletion.
