# Deleting old blocks at the orderers

## Problem

An orderer kept every block, so a 4 TB disk filled in 61 to 83 days at 10,000 tx/s, and an emptied orderer fetched all of it before it was ready.

## Who decides

| Option | Verdict |
|---|---|
| Each orderer deletes by age | An offline partner could never catch up, since no state crosses companies |
| A change that all members approve, and a horizon in each header | Voters would still need every cluster's progress before they delete, and the header would add a validity rule that nothing reads |
| **Each company releases only what its own retention allows** (chosen) | The progress reports then are the approval. The longest retention wins |

The executors' horizon is different: it changes the answers to queries, so it must be in the log. It is not built yet.

A cluster counts once 2f+1 orderers have released a height. Waiting for all would let one dead orderer fill every member's disks. With f+1, up to 2f honest orderers
could lose their stores at once.

## Freeing the bodies

| Option | Verdict |
|---|---|
| Segments for each collection | The group commit would sync one file for each busy collection |
| Delete the segments below the first kept block's | Wrong: a backfill writes old blocks to new segments |
| Punch holes | It would also empty the hard links of a running backup |
| **Mark and sweep, with copying** (chosen) | No cost on the write path and no new layout. Each kept record is read 8 times |

## What the horizon broke

A dependent that has read nothing for long names an old block, and closure then copies that entry into a new block of a smaller collection. Voters waited
for the named header, and would have done so for ever. Keeping all headers would not bound the disk, and holding the horizon for an idle dependent would show
partners its activity. Voters now accept an entry that a committed header already has.

Anchors carry the attestations of each epoch's end, which a rebuilt orderer used to get only through the backfill. It now stores them with the anchor.

An independent model-written review found that a rebuilt orderer dropped its peers' statuses while it fetched its anchors. On an idle collection they were never
repeated, so it waited for deleted blocks. It now announces its own status when its log starts, and a peer answers one with a lower horizon.

## Measurement

`BenchmarkRetention` ran once for 30 minutes, with one shard, an offered load of 1,000 tx/s and a retention of 1 minute, on 4 overloaded shared cores.
One orderer's segments stayed between 27 and 53 MiB, and its tables at 7 MiB or less. Its resident memory rose from 210 to 258 MiB in 12 minutes, and then
stayed there. Emptied at the end, it was ready after 3.1 s. The cost in throughput is not measured.
