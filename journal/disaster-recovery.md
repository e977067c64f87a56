# Backups that restore a cluster or a site

## Problem

Backups could not bring back a private collection. With 2f+1 orderers restored, no voter could prove that it had forgotten no
vote, and the log halted. A restored cluster without the seat lacked the batches that only it had held, and one cross-shard read then
stopped the healthy shards too. Executors whose backup was older than the orderers' waited for a state that nobody had.
Each backup was a full ZIP file for one node.

## The backup

| Option | Verdict |
|---|---|
| An archive of attested blocks, and certified snapshots | It proves its own content, but needs two mechanisms. A restore would rebuild every index, and a snapshot has no history |
| A mirror of the files, appended in place | A killed run damages the only copy, and a repaired segment keeps its name with other bytes |
| **Chunks under their hashes, and one manifest** (chosen) | One mechanism for both tiers, which knows no file layout. It proves only that the bytes are those of the copy |

A file is skipped if its name, size and modification time are unchanged. A time within 2 s of the listing is not recorded, since a later write could keep it.

## Where the private log continues

| Option | Verdict |
|---|---|
| Keep all headers, and execute the lost sections as empty | Healthy shards keep their data, but cross-shard transactions would get other results at their old positions |
| Continue from the executors' state | Orderers would need a log with a permanent hole. That belongs to retention |
| **Return every shard to the last complete block** (chosen) | It loses the healthy shards' later writes, and the operator must accept that by naming the position |

The first idea was to sign the restart's certificate with the recovered orderer keys, so that no verifier would change. That forges votes, and
needs the survivors' keys. The next was to write the block only into stores. But an orderer with an empty disk replays through
consensus, which must therefore accept the authority's signature anyway. With that, orderers below H simply catch up.

Heights are reused, so old signatures are a hazard. New orderer keys would end it, but a collection of two or three members needs the old keys
to commit new ones. A new generation does not exclude the old block H+1, which has the generation of H. The restart's position therefore became
part of headers, statements and votes. docs/internals/protocol.md has the argument.

## Any order of backups

Executors can resume only from a stable checkpoint at or below their state, and orderers stored only the last one. They now keep all, at about 250 bytes
each, and a report samples them. An executor that is past the recovery point, or has dropped the bundles since the chosen checkpoint, cuts its value log as a
repair does. The cut segments serve as salvage, so the existing state transfer reaches the checkpoint exactly. Cutting at the checkpoint's
own batch looked simpler, but an executor that passed it in a state transfer has no progress record there.

The plan travels in an ordinary update and runs at the node's next start. A separate command would have let a node start with the update and without the cut.

## Measurement

`BenchmarkBackup` ran once on 4 busy shared cores, with one shard and an offered load of 400 writes of 16,000 bytes per second. The backup was on the node's own
disk, and the data fit in the page cache, so these times do not predict those of terabytes. With 2.5 MiB, no command took more than 0.34 s.

| Node | First backup | Second backup | Verify | Restore | Start until ready |
|---|---|---|---|---|---|
| Orderer | 393 MiB, 4.2 s | 35 MiB, 1.1 s | 0.5 s | 1.7 s | 0.9 s |
| Executor | 442 MiB, 3.6 s | 30 MiB, 0.7 s | 0.4 s | 2.1 s | 1.3 s |

## Review

An independent model-written review found three faults. Positions started at the larger of a fixed jump and the clock, so after one
restart the clock no longer counted, and two later restores from one backup got equal positions. A single report could name a false seat or claim
completeness. An executor kept blocks below the recovery point even if they followed a superseded restart.
