# Deleted keys end with the retention

A base kept every tombstone. After 300,000 erased deletes, a scan for the only remaining record of a prefix took 89 log positions, and that grew without bound.

## What an absent key's position is

| Option | Verdict |
|---|---|
| Zero, as for a key that was never written | `require-unchanged-since` would hold although the key was deleted after its position: a lost update |
| Zero, and refuse every condition before the earliest position on an absent key | A program that passes the position that it has read would fail for ever |
| **The earliest position, for every absent key** (chosen) | The condition's code does not change, and reading again always helps. `require-unchanged-since KEY 0` stops holding, which no option can avoid |

The rule follows from the horizon of the collection that is read, not from the format of the block that reads. The first design used the reader's format.
A dependent in format 4 would then have seen the tombstone on one executor, and not on another that had installed the base.

## What a scan is charged

A page must be equal on an executor that has installed the base and on one that has not, so an omitted tombstone must be free on both.

| Option | Verdict |
|---|---|
| All expired tombstones are free | Until the installation, at least an eighth of the retention later, one page passes all of them. With 1,000 deletes a second and a retention of 30 days, that is 650 million keys in one block |
| A scan waits for the installation | A dependent that is behind would stop the collection |
| Skip them with metadata in the index | A tombstone and the version that it hides are in different runs, and runs mix positions from both sides of the earliest one |
| **Charge a random sample of one in 64, and sample that again at the next move** (chosen) | A page passes about 65,000 expired keys. Three moves remove all of them |

The sample is seeded with a later block's log time, so a client cannot pick keys that avoid it. The bound needs the previous base to be installed.

## A base that is held back

A dependent can hold back the installation for any number of moves. A scan for one record then took 10,004 iterator moves after 5,000 deletes, and 100,004 after 50,000. It now takes under 300 with either.

| Option | Verdict |
|---|---|
| Thin the sample only after the installation | The executors of a cluster install at different times, and no log records that |
| Let the base's builder list the omitted ranges | They hold only through the base's position. One run of the index mixes that with the later writes |
| Remember the ranges that a scan has passed | The first scan still waits |
| **Find the ranges in the background, and split them at each flush** (chosen) | It changes no result and no format, and costs a pass over the index for each base once two are outstanding |

The ranges are not stored: with 650 million tombstones, each flush would write an estimated 13 MB of them. After a restart, scans are therefore slow until the first pass has ended.
`TestPagesDoNotDependOnDeletedRanges` failed with each of five planted faults: no split of the ranges or of an unfinished pass, no stop at a memtable's key in either direction, and ranges for an earlier expiry.

## Traps

- The index is rewritten one run at a time after an installation. A put whose tombstone was already gone came back to life. Reads now ignore every indexed user version that the base replaces.
- Skipping those inside the iterator would make a reverse scan quadratic, since each of its seeks would pass all later ones. They appear as tombstones at position 0 instead.
- A scan was charged for a key's older versions, and a base counted them. Both differed once an older tombstone was gone, so neither counts versions through the earliest position.
- A fetched base can be newer than the horizon at which a dependent still reads. Such a read now waits like one of missing history.

`TestPagesAndBasesDoNotDependOnInstalledBase` compares pages and roots between a store that installs no base, one that installs each, and one that installs every other, at every step of the rewrite.

## Review (model-written)

A scan's page said that it held since its newest visible version, which no longer included an expired tombstone. If one shard answered the first round more than a retention after another,
the reader used that page at the other's position, and silently omitted the records that were deleted in between. A page now holds no earlier than the expiry, so that scan ends with `history_pruned`.
Reading found no path on which a condition, a dependent's read or an added member depends on an expired tombstone.
