# Deleting old versions at the executors, and erasure

## Problem

An executor kept every version and the genesis. Its disk and its rebuild time grew without a bound, and a deleted value stayed on disk.

## Options

| Question | Option | Verdict |
|---|---|---|
| Erasure | Rewrite segments, and keep each erased value's salted commitment | Not built. Copies are also in other transactions' outcomes and events, in staged values, and in unsalted genesis chunks and records of format 1. Each needs its own tracking and a new certified form |
| | **Hide the value at once, and let the horizon delete it** (chosen) | One mechanism, and no copy to find. Erasure takes as long as the retention, so a collection cannot have both ten years of history and erasure within a month |
| The base | Keep an ordinary snapshot until it is old enough | The index would keep each one's outcomes for the whole retention, and it lacks the genesis |
| | **Compute a snapshot of the old position now** (chosen) | It reuses the schedule, the chunks, the transfer and the reads across a history gap. It omits what has expired by now |
| Other snapshots | Keep them beside the base | Their content would depend on whether an executor has installed the base |
| | **None** (chosen) | An emptied executor signs only once it has all retained blocks |
| Dependents | Delete after a delay | An executor cannot tell an idle dependent from one whose blocks have not arrived. A late read would stop that collection for good |
| | Leaders advance idle dependents' vectors | A block that reads nothing would wait for another collection again |
| | **Wait for evidence in each dependent's log** (chosen) | Where a dependent does not read by itself, [the orderers submit a read](bugs/coupled-progress/idle-collection-blocks-retention.md) |

## Safety

1. The retention is in every header. The earliest position is a function of the headers, stored as a versioned system record, so all shards of all members agree on it.
   A query through a dependent uses that record as of the vector's position.
2. No result depends on whether the base is installed. Queries below the earliest position are refused before they read. A base keeps each key's position and, before format 5, its tombstone and the count
   of older versions for which a scan is charged. Execution reduces an outcome at or below that position to the form that a base holds, before any budget counts it.
3. A stable checkpoint certifies the base's root. An executor checks its own tables against that root like a peer's, before it deletes anything.
4. An executor installs a base only when the collection and every dependent have a stable checkpoint, on every shard, after which they cannot read below it.
   Vectors never decrease, and no executor executes a block before a stable checkpoint. No state crosses companies, so a partner holds nothing back.
5. A state transfer fetches [the oldest base that a peer has installed](bugs/irreplaceable-base/transfer-skips-needed-versions.md). The executor is not ready until rule 4 holds for it. Replacing one disk at a time therefore loses nothing that a reader needs.
6. The new start of the value log is durable before a segment is deleted, and no run points below it.

Rule 4 uses [tags of checkpoints](bugs/coupled-progress/slow-clock-releases-needed-versions.md) for a dependent that cannot read the collection yet, or any more. It does not cover a new dependent that an executor's configuration still lacks.

## What went wrong

- The first change of a retention also added dependency 0, because that was the default branch for a change. The simulator found it in its first block.
- With a retention of 4 s and outages of 15 s, retries came after the earliest position and never got a receipt. A base has no dependency vectors. Such a retry does not
  execute again, but a retention below 25 hours shortens the time in which it gets its receipt. `cordon collection retain` says so.
- A scan of message records was charged for older versions, which no snapshot counts for system records. A recovering executor could therefore sign another page. Such scans now count none.
- An orderer kept a segment that was at least half in use, and with it a purged value's ciphertext. If a collection allows purges, one unused byte now suffices to copy the rest out.
- `TestOperationsPurge` searches every file for the value and for samples of its ciphertext. It found two faults. Orderers reported an erasure although their sweep had skipped a segment with unwritten bodies.
  Small batches were also in Pebble's recycled write-ahead logs, so an orderer now makes no such copies once its company approves purges. That costs a sync, which is not measured.
  The test then still failed in 1 of 5 runs, and we guessed that it had sampled public bytes. The leak was real: the first flush reset the flag that disables the copies.
  The test samples only segments, so it missed the copies in most runs. `TestDisabledCopiesKeepEveryBodyOutOfStore` fails without the fix.
- An executor stopped if it installed a base while it still fetched the history before an earlier snapshot. It rightly skipped a record below the base, but returned
  the error of the lookup, `ErrHistoryMissing`. The promise check found it with an old disk. `TestRecordBelowBaseIsSkipped` fails without the fix.
- After the loss of a base's table, the store still listed the deleted genesis as complete, and the executor could not start.
- Our notes from before that leak was found: the test failed in 1 of 5 runs on a loaded machine: `000006.log` of two orderers matched a sample, although they should make no copies. Either a body still reaches the database, or the last
  sample, which lies just past the value, covers public bytes of a later batch. Neither is confirmed. The test should first report which sample matched.

## Measurement

`BenchmarkRetention` ran once for 30 minutes on 4 overloaded shared cores: one shard, 300 tx/s of eight 1,000-byte puts, and both retentions at 60 s. That offers about 4 GiB of values.

| MiB | Minute 3 | Minute 15 | Minute 30 |
|---|---|---|---|
| An executor's value log | 183 | 219 | 321 |
| Its base | 13 | 33 | 72, with an unfinished second one |
| Its resident memory | 353 | 446 | 579 |
| An orderer's segments | 177 | 186 | 182 |

The executor is not flat. Outcomes stay for 25 hours, so the base grows for that long. We suspect that a larger base takes longer to certify and install, which keeps more of the log.
The growth of the memory is unexplained. Emptied at the end, the executor was ready after 12.3 s with 361 MiB, about 30 MB/s. A peer serves at most 64 MiB/s, so the target of 100 MB/s is missed.
The cost in throughput is not measured.

A second run of 30 minutes, at bd12cbb on 32 busy cores, profiled one executor. Its resident memory went from 321 MiB in minute 3 to 533 in minute 30. The live heap grew by 67 MiB
from minute 9 to minute 27, and 62 of those were index blocks and filter pages in the table cache. That is more than all live tables hold: every base replaces the tables of the
previous one, and the cache evicts only when it is full. The growth therefore ends at the cache's bound, 192 MiB by default, which the collector doubles. We did not run it to that plateau.
The parts of a replaced run have since been removed at once, by one pass over the cache's queue (`TestCacheKeepsNoPartOfReleasedTable`).
The value log stayed at 180 to 253 MiB, and the base grew by 1.1 MiB a minute. The orderer stayed at 268 MiB of memory. Emptied, the executor was ready after 7.0 s with 288 MiB,
and the orderer after 5.2 s with 151.

## Review

One independent model-written review read the change of the headers and queries. A second one read the storage of bases, the rule for deleting, the state transfer
and the orderers' erasure, and combined them with restores and changes of members.

| Finding | Result | Test |
|---|---|---|
| After a removal, a dependent that still had the removed member could never read the collection, so its vector never passed a base. Nothing was deleted, no purge completed, and an emptied executor never became ready | Fixed. Rule 4 now takes the members from the collection's last stored header, and uses timestamps for a dependent with any other member. Voters refuse that dependent's reads. If it reads again, its position is fresh or follows a join block | `TestChangeOfMembersDoesNotBlockErasure` |
| An added member has approved no retention, so its orderers kept copies of small batches in their database | Fixed. The log's own retention disables the copies too | `TestAddedMemberKeepsNoBodyInItsDatabase` |
| The refusal of a reused idempotency key writes the earlier outcome again, with its result. If that follows a purge, the executors report the erasure while the copy remains | [Fixed later](bugs/remaining-copies/reused-key-delays-erasure.md) | `TestErasureIsReportedOnlyAfterCopyOfOutcomeIsGone` |
| The earliest position does not move in a closed collection, so a purge shortly before a closure never completes | [Fixed in format 4](bugs/remaining-copies/closure-stops-erasure.md) | `TestPurgeCompletesInClosedCollection` |
| A restore accepts a checkpoint between the one that scheduled an installed base and the one that certified it. An executor that must then fetch that checkpoint waits for a later one | By reading, not reproduced. It needs an executor's store that is newer than the orderers' by about an eighth of the retention, and an earlier backup avoids it. Nor does a restore check the checkpoints of a base's dependents | |
| The timestamps of rule 4 assume that a dependent's quorum is less than 60 s behind in the collection. With four or more members, that quorum may omit this company | By reading, not reproduced. A staler read would stop the dependent at this company | |

`TestSiteRestoreAfterErasureOfStagedValuesAndEvents` searches the executors' files for staged values and events, and then restores a site from stores with a base.
`TestAddedMemberInstallsAndFetchesBases` exports from a base, and empties the new member's executors. Both passed at once. `cordon node replay` refuses a collection with a retention.

A modified random simulator, which is not kept, gave every collection a retention of 1 to 6 s, imitated `cordon retention advance`, and ended by waiting for the erasure.
Of 279 seeds, with 176 changes of members, 271 passed. In seven others the erasure waited for a dependent that the simulator's clients do not advance after a removal or closure;
we concluded that from their states. The eighth was [the missed closure](bugs/coupled-progress/approver-misses-closure.md), and passes with its fix. The 151 runs with a pruned retry had no check of the history.
