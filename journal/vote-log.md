# One sync for a vote

**Problem.** Every group commit of an orderer took two serial `fdatasync` calls: one of Pebble's write-ahead log, and one of
`SYNCED-PREFIXES`, which [tells damage from a torn write](bugs/disk-damage/damage-after-power-loss-undetected.md). A transaction waits for up to
three group commits. Disk calls and Pebble's log writer were a sixth of an orderer's CPU time.

## Options

Only the last was built. The others were rejected on paper.

| Option | Decision |
|---|---|
| Do not sync `SYNCED-PREFIXES` | It reopens that bug: a damaged last vote would pass for a torn write |
| Two copies of each record in one write | Damage to both copies, which share a page, would again pass for a torn write |
| A log of records above the key-value store | Backups, salvage, repair and the audit would each have to replay it. Pebble can also be ahead of such a log, so every batch would need a sequence record |
| A second durable location for the end of Pebble's own log | Built, as `LOG-TAIL`. `Open` moves its bytes to the log before Pebble reads anything, so no other code knows of it |

## Safety argument

The file has 2,048 sectors of 512 bytes. Each has a checksum, a random ID of the file, its own index, the index at which its write began,
and a *base*: the number and synced length of the log that it continues. The assumption is that **a power loss leaves each sector
either old or new**. `SYNCED-PREFIXES` already needed that. A disk that breaks it causes a report of corruption, and no lost vote.

1. All sectors are written and synced before `SYNCED-PREFIXES` records the ID. While it has the ID, a missing file or one of another run is corruption.
2. A base is used only after a full sync has put it in `SYNCED-PREFIXES`. The next full sync covers all bytes of the tail, so it lengthens the
   prefix if the tail has any. The sectors of an earlier base therefore never match again.
3. The writes of one base are consecutive, share no page, and each starts after the previous one is synced. All synced bytes are therefore in a run of sectors
   from index 0 that have the current base.
4. That run ends at a valid sector of another base, which is an unwritten or torn part of an unsynced write, or at an invalid sector, which is reported.
   Pebble drops an incomplete last record, as before.

Damage after the end of the run is harmless, and the next start writes the file again. A write that the disk acknowledged and dropped is detected if a later write
exists. The last one is not, whereas the two syncs detected the loss of one of their two writes. Such a disk is an [old disk](old-disks-and-false-data.md).

A full sync still happens when the tail is full, which is after at most 256 syncs, for a log's first sync, and during a backup.

## Gain

`smoke` at 1,000 tx/s on a 32-core AMD EPYC virtual machine, alternately, with passing histories. The host withheld 1.6 to 5.4 cores.

| Version | Local p50, ms | Local p99, ms | Cluster blocks/s | CPU per block and cluster, ms | Of which orderers |
|---|---|---|---|---|---|
| Two syncs | 97, 116, 113 | 169, 196, 197 | 911, 807, 815 | 20.5, 20.1, 20.0 | 10.3, 9.9, 10.0 |
| Log tail | 76, 76, 77 | 130, 153, 150 | 1,037, 1,048, 1,038 | 16.7, 16.7, 16.6 | 8.2, 8.2, 8.3 |

The pacer spent the gain on more blocks, so the nodes used no fewer cores. Those blocks are smaller, which explains why the other roles' cost per block fell too.

## Review

An independent model-written review read the code and found no counterexample. It asked whether a salvage could read stale votes. It cannot: it
opens the store by the same path, which either restores the tail or fails.

## Tests with orderers

`internal/orderer/power_loss_test.go` runs four orderers on this store. Power fails on all of them during each sync of a tail, and every sent vote and
delivered block must survive. That test fails if a finalize vote precedes its sync. Another flips a bit in the write that preceded a finalize vote, and fails if the store
takes that for a torn write.
