# Voting again after the loss of a disk

**Problem.** An emptied orderer replayed every block before it voted. That took 4.4% of the ledger's age, or 16 days after a
year, and its cluster had no spare voter meanwhile.

**Choice.** It starts at an attested block 1,024 heights below the tip, and fetches the earlier blocks before it reports ready.
[docs/internals/protocol.md](../docs/internals/catch-up.md#starting-with-an-empty-disk) has the rules. The alternatives were rejected on paper.

| Decision | Alternative | Reason |
|---|---|---|
| Start 1,024 blocks below the tip, and replay those | Start at the tip, with a list of the last digests | A voter also needs the recent recovery batches, and a header does not show that a list of them is complete |
| Fetch the anchors before any log exists | Let a running log skip ahead | Every part of a log keeps heights of its own. Writing the anchor and then starting as after a restart reuses tested code |
| Backfill from the newest block | From the genesis | The hash chain then authenticates each block, one number describes the gap, and the blocks that the firewall or a dependent collection may need come first |
| Ask only the own cluster | Ask the voters | Its orderers had the same role in every epoch, so they store exactly the same parts, and only they hold the remote bodies |
| Wait for 2f answers, without a timeout | Replay from the genesis after a timeout | An orderer that started during a partition would then need the 16 days again |

**Measurement.** These are virtual times from the scenarios in `internal/sim/scenarios/anchor_test.go`, with one seed. The network
dropped every page of the backfill until the first vote.

| Blocks in the log | Voter: time to its first vote, and blocks sent to it | Follower: the same for its first availability vote |
|---|---|---|
| 1,333 to 1,443 | 1.0 s, 1,040 to 1,043 | 0.35 s, 1,024 to 1,030 |
| 3,080 to 3,102 | 1.05 s, 1,044 | 0.35 s, 1,024 |

In one run on real processes, on a busy machine with two shards and about 15,000 tx/s, a follower and a voter were emptied at block 2,247.
They were ready within 4 and 6 s, most of which went to the last 1,024 blocks. Nothing has been measured on separate machines. A peer serves a backfill at most
64 MiB/s, with a charge of 8 KiB per block.

A simulation seed has about 200 blocks. Seeds therefore ran with `BatchLifetimeBlocks` set to 24: 500 passed, in which peers sent
118,000 backfilled blocks. One run on real processes upgraded the fixture of version 0.1.0, added 1,030 blocks to each collection, replaced the
disks of one company's eight orderers in turn, and passed the audit. That run is not a committed test.

## Serving a catch-up

Stored blocks were read on the event loop. They are now read in two jobs, one for the records and one for the bodies, because only
the loop knows which bodies are still in memory. The reader first waits for a sync, so that a missing record always means damage.

Two filters share one source of blocks. A single read-ahead buffer would let a filter that keeps rewinding take every read from the
other, so each round reads one step for every waiting sender, and keeps nothing afterwards.

## What remains

- An orderer with an old disk still replays all that it missed before it votes.
- An anchor carries one proof per ended epoch, and there is none after 1,024 epochs.
- The headers for a returning voter's attestations are still read on the event loop, 32 at a time.
