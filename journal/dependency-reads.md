# Advance only the dependencies that are read

## Problem

Through format 2, every header names the latest position of every dependency, and voters refuse an entry that is 1 s old.
That couples each collection to all of its supersets.

- With a's seat of `all` stopped, `a+b` changed its leader 24 to 26 times in 15 s, although neither of its seats was down. Member a
  deferred b's proposals, and b refused a's as stale.
- With one shard of a stopped and a cross section in `all`, one read of `all` stopped a's private collection on a running shard. The
  vector named a block that the orderers held and the executors could not pass.

## Decision

Format 3 has two independent parts, which [protocol.md](../docs/internals/dependencies.md) specifies.

1. Validity uses only the voter's own log: entries that the block reads are fresh, and the others are minimal.
2. A gate before ordering uses unsigned announcements. A wrong result of the gate costs a wait or a leader change, and never a wrong read.

**Safety.** Exactness is unchanged, since executors still read at the header's entry. Closure is checked for every changed entry, and an
unchanged entry was closed in the parent, whose other entries have not fallen. An executed read has a minimum, because executors check that.
A batch's summary has the union of its minimums, and an honest signer of its certificate computed it. So every honest voter of the
block checked that entry's freshness, in the first block of a term too. Heights from before a restart count as old, so restarts open no gap.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an envelope declares a read | A minimum, which may be zero | A second list in envelopes and summaries. The SDK sent minimums only for reads anyway. Without a new field, a submission is valid in both formats, so the switch needs no retry and the SDK need not know the format |
| Who hears of a delivery | A voter that has a read asks. Frequent reads subscribe to the next 16 blocks | Every orderer tells every voter of every dependent. By count, that is 240 messages per block inside each company of 4 shards, as many as the consensus of 8 members takes in all |
| A shard that stopped long after the last cross section | Cross sections are also announced unasked, in one message per peer and 250 ms for all collections | Requests alone. A stopped shard answers none, so reads that worked in format 2 would have waited |
| A shard that is disconnected | It is not awaited for its own section | Awaiting it. It executes nothing, so a read cannot delay it, and a partner's reads on that shard would stop |
| The height that a read waits for | The one that the voter held at its arrival | Any fresh one, which needs no round trip. A read could then miss another client's write of half a second earlier, which format 2 showed |
| Batches whose ranges do not overlap | The highest lower bound, for all of them | Leaving the lagging shard's batch to a later block. Other shards' reads keep raising the parent's entry, so it would starve |
| Reads of a stalled dependency at their origin | Rejected after 500 ms, and no new batch is formed | Keeping them in batches. Even the 32 reads that were batched before the origin noticed a stall made a simulated orderer reject further submissions as overloaded |
| Reads in a term's first block | An honest leader omits them | Including them. Without the old exemption, a proposal that takes over 1 s to arrive would keep every term from starting |

## Measurements

`dependency-reads` at half its rate, with all 352 processes on one 32-core machine, which that load saturates. Old and new alternated.

| A read waits for | Completed tx/s, old rules | New rules | Staleness p99 in ms, old | New |
|---|---|---|---|---|
| The height at its arrival (16 s) | 12,527, 12,624, and one run that timed out for an unknown reason | 9,638, 10,819, 11,616 | 0, 0 | 0, 0, 0 |
| The height one block interval earlier (12 s) | 6,239, 9,490, 11,251 | 7,353, 9,974, 11,613 | 0, 0, 13.5 | 0, 0, 0 |

The first design lost 14% at the median. The likely cause is that other shards were still delivering the latest block, so a read often missed a block
of its own collection. The second shows no loss, but that machine became faster with every run, so a loss of a few percent would not show.
The highest staleness was 112 to 407 ms under the old rules, and 137 to 328 ms under the new ones. Separate machines were not measured.

The second design was withdrawn. An independent model-written review found, by reading, that it could miss a recall that was confirmed 40 ms before
the read, without any fault: the cached announcements of the earlier height were still valid. The first design's loss therefore remains.

## A member without its seat of the dependency

With the gate alone, `a+b` kept its leader while a's seat of `all` was down, but b's reads of `all` waited: both members must hold the
position, and a's other clusters got `all` only from that seat. Letting a's voters accept a certificate without the blocks was rejected,
because a's executors would then stall in `a+b`. Its followers now fetch and attest the blocks themselves, and only for a read, so an outage
adds no traffic for collections that nobody reads. Filters already accepted the attestations of any one cluster of their company.

A simulated read got no receipt during a silent partition of the seat. The simulated network has no heartbeats, so its links never timed out. A test
that adds the timeout found a real fault: a read whose *minimum* the follower lacked was rejected before any orderer requested announcements, so no standby
started, however often the client retried. The origin now reports that demand (`TestReadCompletesOnceConnectionsToSilentSeatTimeOut`).

## Independent model-written review

It found no fault in the validity rules, and these:

- **A leak, which it reproduced.** An orderer announced what it had learned while it checked a read. A member of `all` could poll it, and see
  when a rival's collection read `all`. An announcement now derives only from the dependency's own log and from broadcasts
  (`TestAnnouncementShowsNoReadOfAnotherCollection`).
- A leader with an emptied disk ordered no read until it had backfilled every dependency. It now needs only the blocks that it names.

## Fewer announcements

On the full topology at 40,000 tx/s, an orderer sent about 500 announcements per second. A leader with frequent reads repeated its request every 150 ms although
its subscription was running, and every orderer answered each. It now renews only a subscription that is about to end, or that has brought nothing from 2f+1 orderers of some
cluster for 150 ms. In the simulator, 60 blocks of the dependency cause 6 requests instead of 21, at the same latency. Separate machines were not measured.
Subscribing only after reads in several consecutive blocks would save about as much, by count, but would add a round trip to most reads of small collections.
