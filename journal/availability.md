# Ordering digests

**Problem.** With 8 shards, one company collapsed from 72,000 tx/s while its executors were idle. The four voters of its
private collection received, stored and forwarded every body.

**Choice.** Single-shard bodies stay in their cluster, which certifies them; `docs/internals/protocol.md` has the rules. These
details differ from the first design.

| Decision | Alternative | Reason |
|---|---|---|
| The batch states its base height | Only votes expire | A faulty origin could collect fresh votes for an old batch once its digest had left the voters' window. The same rule now covers shared and cross-shard batches |
| The voting cluster's own batches need no certificate | One path for all shards | Its orderers hold them anyway when they vote. It saves a hop, and a voter never fetches after a commit |
| The header decides which sections are remote | Send the body to the voters when a certificate is late | Under overload that fallback restores the bottleneck. A faulty voter could also serve a recovering one the digest in place of the body, until no copy was left. The price is that every cluster needs 2f+1 running orderers |
| A follower signs its recovery batch | Unsigned, as a voter's may be | Any orderer could otherwise void an honest one's votes in every block |
| Bodies are synced before their records, in two syncs | One log for votes and bodies, with one sync | Damage at the end of that log would look like a torn write, and lose votes silently. A hard-linked backup would also gain later votes |

## Measurements

`one-company` with 4 shards on 44 two-core VMs, single runs. Other roles changed between the rows too, so only the
orderers' own figures are shown. Cores are those of the whole machine, as the median and the highest of 16 orderers.
*Ordering* is the median time from a batch to its delivery, which was 27 ms at 20,000 tx/s in version 0.1.0.

| Version | tx/s | Ordering, ms | Socket writes/s | Cores |
|---|---|---|---|---|
| First: three batches per block interval, a vote for each | 20,000 | 77 | 2,658 / 4,905 | 1.27 / 1.48 |
| | 80,000 | 183 | 1,082 / 2,333 | 1.44 / 1.66 |
| Fewer messages | 20,000 | 25 | 1,046 / 2,253 | 1.14 / 1.36 |
| | 80,000 | 36 | 591 / 1,406 | 1.21 / 1.43 |
| | 110,000 | 57 | 482 / 1,136 | 1.36 / 1.55 |

**Wrong guess: that short waits give a short path.** A socket write costs about 250 µs on these machines, and the first
version was slower than the one that it replaced. The second made these changes together, so their separate gains are unknown:

- One batch per block interval, closed at common clock times, so that one sync and one vote cover four origins.
- A batch is synced while it is verified.
- A small batch goes only to the leader, which sends it with the proposal.
- A follower hears f+1 voters instead of 2f+1, and the others only after one was late.

In one profile of the second version under high load, client signatures took 72% of an orderer's process time.

When one orderer of each cluster returned after 15 s, at 45,000 tx/s, the p99 of ordering rose from 57 to 373 ms. The
probable cause is that each voter read and sent a returning follower up to 512 blocks in one event. Those streams now take
turns within a budget. Its effect on that figure has not been measured.

## Faults that a review found

A model-written review of the first version found three ways for one faulty orderer to stop or slow others. Each has a
test in `internal/orderer/mempool/faulty_sender_test.go`.

- Voters limited votes per signer. A faulty origin made honest signers exhaust that limit with batches that expired at
  once, which stopped its shard. The limit is now per signer and origin.
- One job verified all batches of a message. A batch that voters had forwarded waited behind 188,000 signatures, and they
  replaced the honest leader.
- The leader believed that a batch had reached every voter, and each block then waited for a fetch.

## A forged batch deleted certified ones

Seed 93620905 lost a committed batch and stopped its shard permanently, with one faulty orderer. A restarted orderer
verifies its stored batches again, and one forged batch deleted every unverified batch of its origin. An instrumented run
showed all three honest orderers deleting the same valid batch after a restart.

A batch that was on disk at the start is now deleted as forged only on its own verdict
(`TestForgedBatchDoesNotDeleteValidStoredBatches`). Doing so for every batch is simpler, but a faulty origin could then
have its whole queue verified after a forgery. The exception costs at most one quota of verification per origin and start.

## Getting the seat deleted certified batches

An orderer emptied its shard pool when its cluster got the seat, on the assumption that no batch outlives an epoch. A
faulty origin can state a base height up to 1,024 blocks ahead, however. If the seat came and left again by that height,
the certificate was still valid and no honest signer had the body (`TestVotedBatchOfLaterEpochSurvivesSeatChanges`). The
pool now keeps such batches until they are ordered or expire. A model-written review found this by reading the code.

## Not done

- The leader's block interval is not aligned with the waves of certificates, which costs up to one interval.
- The segment space of a batch that is never ordered is bounded by a credit per origin, and not reclaimed. Punching holes in a segment
  would damage the backups that hard-link it. A faulty orderer can also fill the disk with batches that *are* ordered, since any key
  may sign a submission, so reclaiming would not close the attack.
