# A state larger than memory, on separate machines

## Question

On one machine, all nodes share a page cache of 125 GB and a disk, and a rebuild uses no network. With 62.5 million records on machines of 2 cores and 8 GB:
does a snapshot cause a commit gap of over 1 s at 50,000 inserts a second, and does an emptied executor rejoin within 5 minutes under that load? What does it wait for?

## Method

`experiments/largestate/trial.py` ran `workloads/large-state-inserts.json` on 11 AMD EPYC virtual machines with 2 cores and 8 GB each, and a generator with 4 cores. The round trip was 2 ms.
The machines lost CPU time to other tenants, and their network runs through tunnels that use their cores. Each executor stored 14 GB at the start and 21 GB at the end.
One executor lost its data directory after 110 s. The snapshots of 3.2 and of 12 million records were computed, and the first was certified, while the load lasted. The first run had an earlier build.
v0.4.0 ran once on the same machines, for 480 s instead of 420, with the same generator.

## Results

Nothing was dropped, and the four histories passed their check.

| | Run 1 | Run 2 | Run 3 | v0.4.0 |
|---|---|---|---|---|
| Longest commit gap, ms | 259 | 115 | 890 | 134 |
| Median and p99, ms | 68, 575 | 76, 153 | 120, 635 | 74, 225 |
| From the loss of the disk until ready, s | 152 | 142 | 196 | 273 |
| Most space that the rebuild took, GB | 18.5 | 17.9 | 18.5 | 22.6 |
| Most resident memory of an executor, GB | 1.9 | 1.6 | 1.7 | 1.7 |

In run 3, other tenants took 0.8 of the 2 cores of one remaining executor during the rebuild, while every receipt needed it. The worst windows of 10 s were during the rebuild in every run.
The p99 misses the goal of 100 ms, and is no better than that of v0.4.0. After run 2, a killed executor had opened its store again after 1.0 to 1.2 s, three times.

**v0.4.0 met both bounds too, which we had not expected.** Its snapshots read each value at random, but only those written since the genesis. These were at most 4 GB, and mostly still in the page cache.
Two shorter runs took the cache away, and emptied no executor. With 5.5 GB held by another process, its longest gap was 132 ms. With that and 3,000 disk operations a second, it was 830 ms,
at the snapshot of 3.2 million records; that history was not checked. This workload therefore does not show the gain of [the external sort](snapshots.md#random-keys-beyond-the-page-cache),
which needs more written data than memory. The machines' disks had no room for the next snapshot, of 15 GB.

## Where the rebuild's time goes

There is one receiver, so there is no tail. Cores are of run 2.

| Stage | GB | Runs 1, 2 and 3, s | v0.4.0, s | Receiver's cores: process, other tenants, idle | Each peer's process | Waits for |
|---|---|---|---|---|---|---|
| Deleting the files, and the start | | 4, 5, 3 | 4 | | | The disk |
| The genesis | 14 | 111, 103, 144 | 159 | 0.68, 0.38, 0.34 | 0.95 | The peers' pauses: each serves 64 MiB/s while it is busy |
| Block records through the checkpoint | 3.3 to 3.8 | 33, 29, 38 | 67, with a snapshot | 1.05, 0.05, 0.34 | 0.8 | The receiver's cores |
| The blocks since | 0.6 to 1.1 | 4, 6, 11 | 43, with the history | 1.14, 0.13, 0.27 | 0.65 | The same |

Under 0.05 cores waited for the disk. The rest of the two cores, 0.4 to 0.6, ran the tunnel. Half of the receiver's process time for the genesis was its writes to the page cache.
The load alone takes 0.55 cores of a peer.

**The limit** is the link, at the 210 MB/s that such machines have reached: 86 s for 18 GB. The runs took 1.8, 1.7 and 2.3 times that. Peers that served faster would delay the receipts, which all need both of them.

## Readers

The same machines took 30,000 writes of 200 bytes a second. One more machine with 2 cores ran each reader in turn, behind a round trip of 100 ms. [The note on reading ahead](read-ahead.md#on-separate-machines) has the results.

## A snapshot beyond the page cache

### Question

Do the bounds hold, and does v0.4.0 miss them, if the values of the last snapshot exceed the memory that the page cache can use?
One machine cannot answer that for a rebuild, and has so far imitated it by evicting files.

### Method

The machines and the workload were as above, with `--empty-at 110 --held-memory-mb 5400` for both versions: another process held 5.4 of each executor's 8.4 GB. That left a page cache of at most 2.4 GB.
The disks were not capped, and nothing evicted files. The last snapshot came after about 300 s, with 14 to 15 million records and 3.8 to 4.1 GB. Packets between tiers that are not adjacent were dropped.

**That snapshot is certified after 420 to 460 s, so a load of 420 s may end before its checkpoint.** We learned that from the first run of v0.4.0, and lengthened the workload to 460 s. The earlier trial had the shorter load too.
The longer runs had a generator with 2 cores instead of 4, which also checked the previous history during the first minute of run 3.

### Results

| | Run 1 | Run 2 | Run 3 | v0.4.0, run 1 | v0.4.0, run 2 |
|---|---|---|---|---|---|
| Load, s | 420 | 460 | 460 | 420 | 460 |
| Longest commit gap, ms | 127 | 157 | 118 | 76 | **Over 49,000** |
| Dropped | 0 | 0 | 0 | 0 | 11% |
| Median and p99, ms | 73, 336 | 79, 371 | 115, 169 | 103, 238 | 92, unbounded |
| From the loss of the disk until ready, s | 145 | 132 | 190 | **Over 320** | 300 |
| The last snapshot's root | Computed | Computed | Computed | Not computed | Awaited |
| A remaining executor's disk reads after 310 s, GB | 16 | 17 | 17 | 27 to 30 | 49 to 58 |
| History | Passed | Passed | Passed | Passed | 1,984 outcomes unknown |

In its second run, v0.4.0 gave no receipt from 421 s until the load ended at 470, and each executor reported that it waited for its snapshot. The nodes were stopped 15 s later, so the gap's length is unknown.
The new code computed that root after about 400 s. Its p99 misses the goal of 100 ms; most of the worst windows of 10 s were during the rebuild.

One further start is void: the nodes of a run met those of the previous one, which had yet to stop, and accepted their checkpoint.
