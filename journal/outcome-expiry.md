# Outcomes that are compact and expire

`docs/internals/storage.md` describes the result.

## Problem

Every transaction left an outcome record or a read marker in the index for good. By their encoded size, outcomes were about 163
of the 360 bytes that an executor kept per transaction of `one-company`. The target was half of v0.1.0's 673.

## The compact form

| Part | Before, bytes | Now | How |
|---|---|---|---|
| Key, in the log and again in the index | 49 | 20 | A hash of the name and the idempotency key, after 4 bytes that depend only on the time |
| Result of a transfer | about 34 | 12 | Values of the transaction's own position keep only their data |
| Transaction digest | 34 | 34 | `named-outcomes.md` says why it is not truncated |
| Expiry, in the log and in the index | 0 | 5 | A merge must see it without reading the log |

These sizes are computed. On real processes, 601,086 transactions of that mix and 100,000 reads on one shard added 174 MB of value
log and index, which is 290 bytes per transaction. v0.1.0 added 390 to 391 MB of tables and blob files, or 650 bytes, so the ratio is
0.45. These are two runs each. Neither figure counts what was still in a memtable, nor the write-ahead logs or the bundles.

A plain hash as the key would defeat the prefix filters, and a day's 350 million outcomes would then need 525 MB of key filters.
Wrong guess: that the filters' old prefix of 25 bytes could go. An upgraded collection still looks for an outcome of format 1
with every transaction, so the filter now has both lengths.

## Who may still need an expired record

| Reader | Bound |
|---|---|
| This executor after a crash | It resumes at or after its last synced checkpoint |
| A query whose bundle is computed again | Bundles are kept since the previous stable checkpoint, so that block's log time is the horizon of the merges |
| A sibling shard that asks for the values of an earlier cross section | None that this cluster knows. A read marker lasts only a minute |

The options for the sibling were compared by argument, and only the last was built.

| Option | Why not |
|---|---|
| Never drop the records of cross-shard transactions | Up to 15% of them would stay |
| Siblings report their stable checkpoints, and the lowest bounds the horizon | It needs periodic messages in idle collections, and one stopped cluster would stop the expiry on all shards |
| Search the value log for a key | To show that a key was absent, each request would read a day of the log |
| A block records which unexpired records its cross section loaded (chosen) | |

Nearly every lookup finds nothing, so nearly no block has such a load record. An answer to a sibling needs no clock, and the
request carries none. A record that has left the index is found by its position, with a binary search over block records. The first
draft bounded that search by the request's height. A faulty sibling could then have made the search fail, which counts as corruption.

## Costs and limits

- An idempotency key used to hold for ever, although only 24 hours were promised. It now ends after about 25.
- The value log keeps every record, since the state digest covers it: about 80 bytes per outcome and 40 per marker.
- A run loses its expired entries only when it is merged. Each of the few oldest runs can keep up to a day's worth for much longer.
- Outcomes of format 1 have no expiry, and stay.

## Tests

`TestLaggingShardAgreesOnRetriesAtTheExpiry` stops a whole shard, retries a cross-shard payment in the outcome's last second and
in the next two, and restarts the shard once the other has dropped the outcome. About one random seed in 40 begins with 25 hours
of virtual time, retries its first transactions after 24, and submits them as new ones after the expiry.

## Random idempotency keys, for days

A key that does not begin with the time needs the full filters of every run. `BenchmarkOutcomeDays` models 3,000 such keys a second on a machine with 8 GiB, with the outcomes and the memory divided by 64.
These are single runs on a busy machine, in microseconds per lookup. The first ran longest, partly beside a test suite, so its later figures are too high by an unknown factor.

| After | Half a day | 1 day | 2 days | 3 days | 4 days |
|---|---|---|---|---|---|
| A table cache of 192 MiB | 1.2 | 9.5 | 40 | 72 | 76 |
| A cache that follows the memory: 1.2 GiB | 0.9 | 1.5 | 1.8 | 3.0 | 16.2 |
| And no search of runs whose outcomes have all expired | 0.9 | 1.5 | 1.7 | 2.0 | 3.6 |

Separate tables for each period could also be deleted whole, but would add a second kind of run to every read, merge and snapshot. The index therefore still has 145 bytes per live outcome after four days.

## What the disks store and write

`experiments/largestate/disks.sh` ran 45% puts of 200 bytes and 55% transfers on one cluster, on four cores. At 1,250 tx/s an orderer stored 607 and 637 bytes per transaction in two runs, and wrote 2,300 and 2,700.
An executor stored 280 and 294, and wrote about 460. At 6,250 tx/s, which gave larger blocks, the orderer stored 521 and 546, and wrote about 570. Its extra writes therefore come with each block, not with each transaction. [A later measurement](orderer-disk.md) found that they also grow with its age.
