# One fetcher

## Problem

An orderer had eight mechanisms that fetched data: blocks, blocks "in turns", a proposal's batches, offered batches, committed private
batches, a follower's further sources, anchors and history. Each sent a request for a whole message and guessed from its own timer whether
the peer was slow or silent. A short timer requested again what was still in transit, and the copies filled the link. A long one helped a
faulty peer. Nine journal entries, from [the first](bugs/timer-guesses/catch-up-refetches-same-blocks.md) to
[the last](bugs/timer-guesses/several-collections-keep-member-behind.md), fixed one case each, and six expected failures remained.

## Decision

Package `fetch` keeps the queries and responses, and changes how they travel. [The protocol](../docs/internals/catch-up.md#fetching) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| How does a receiver see progress? | It pulls a response in chunks of 8 KiB | 64 KiB: a probe is one chunk, and would cost a quarter of a 256 KiB batch. A chunk above TCP's initial window also hides a round trip in the measured rate |
| What is verified? | The whole response. All its chunks come from one peer, so a failure names that peer. A batch is verified by its digest | A proof for each chunk, which would let several peers send one batch. A batch's digest is a flat hash, so that needs new signed bytes, and would not cover formats 1 and 2 |
| When is a peer too slow? | When a copy from another peer, measured with one chunk, would have arrived three times over | A fixed minimum rate: it must suit the slowest link, and a faulty peer then holds a fast link to it |
| How do the voters of a cluster share a downlink? | The first to ask claims the data, and the others fetch them from it. The same factor of three bounds the wait | Turns, which needed a mode and a timeout for each voter. Stripes of one batch for each voter, where a wrong byte names nobody |
| How does a voter avoid fetching what is pushed? | Final blocks come as headers and digests. Pushed batches are cached during a catch-up, and a push counts as an unseen first copy | A notice that stops pushes. A member that is always one block behind would never get one again |
| What does a follower do about a late voter? | It fetches the blocks from another, and moves its only stream to the voter that wins | f+1 streams, with an exclusive source when their duplicates fill the link |
| How are peers of v0.2.0 served? | The same messages without a `FetchHeader` | A second set of messages, with an adapter that translates |

## Safety

The fetcher delivers untrusted bytes, and each caller verifies them as before. Two checks are new:

- A block without its batches needs a certificate for its header, digests that match each section of that header, and a chain of parent
  hashes from a linked block to a finalization in the same response. It is therefore final. Its batches are then the bytes with those
  digests, which are the bytes that the quorum checked. A block that is only notarized is never accepted without its batches, since it may be
  abandoned, and nobody need keep them.
- A follower passes fetched deliveries through the code that takes streamed ones.

An orderer now serves committed batches of a shared collection to other members by digest. They already got the same batches in blocks.

## State transfer

An executor's state transfer had a ninth mechanism: one current peer for each collection, timeouts from 1 to 512 s, and a table of page latencies.
It now makes one request for each chunk or page, and verifies them as before. A faulty peer can no longer hold its last eight chunks, or
prolong a timeout by answering another collection. The fetcher talks only to the executors of the same cluster, so nothing new crosses the firewall.

Two things had to change in the fetcher. A caller that verifies in a job has ended its request by then, so a quick faulty peer could cancel
a slow honest response each time: an invalid response now excludes its sender. And a window of 500 ms never grew on a longer round trip.

Equal scores alone did not bound an endless record. The faulty peer overtook each of the slower honest peer's pages, and
`TestEndlessRecordGetsBoundedShareOfTransfer` was unfinished after 2 minutes. The transfer therefore still gives each peer its own turn within one record.

## Measurements

All are from the simulator. One member of four returns behind a limited downlink, under puts of 256 KiB. *Ratio* is all bytes on that link,
votes and gossip included, over the bytes of the puts.

| Link, backlog, load | First version | Final |
|---|---|---|
| 10 Mbit/s, 15 blocks, 63% | 32 blocks behind after 30 s | Caught up in 16 s, ratio 1.13 |
| 10 Mbit/s, 15 blocks, 80% | 66 behind after 60 s | 40 s, 1.08 |
| 2 Mbit/s, 5 blocks, 80% | 75 behind after 160 s | 120 s, 1.17 |
| 50 Mbit/s, 100 blocks, 80% | 393 behind after 48 s | 8 behind after 32 s, 1.06 |
| 100 Mbit/s and a round trip of 80 ms, 100 blocks, none | 37 behind after 4 s, ratio 1.66 | 3 s, 1.03 |

What was wrong in between:

| Wrong guess | Evidence | Change |
|---|---|---|
| A window per link bounds the number of transfers | Each query took one chunk of the window, so all 40 batches started at once and none finished early. Waiting voters then overtook honest claimants | A new attempt needs room for what the running ones will request. Ratio 1.66 to 1.23 |
| A copy takes its size over the rate | At 80 ms, five round trips of window growth took 20 times that | The estimate includes them |
| A late push is harmless | Pushes queued for seconds behind the fetches, and arrived after their batches had been fetched | An origin drops the copies that a quorum does not need while the link is saturated. At 80% of 10 Mbit/s, from falling behind to 50 s |
| Twelve sources are better than one | 24 flows left the pushes a seventh of the link, and probes took 25% of 2 Mbit/s | One transfer of final batches per voter and collection while the link is slow |
| Gossip is small | Certificates for a lagging member took 18% of 2 Mbit/s | Every 2 s instead of 250 ms while it fetches: 4% |
| A claimant that is overtaken once is faulty | One honest claimant in 70 was. Its claims were then ignored for 20 s, and a quarter of the link went to duplicates | Three failures, less the successes. At 50 Mbit/s, from 326 blocks behind to 8 |

## On real processes

The simulator's limited link serves its connections in turn and loses nothing. A restarted member with four collections behind `tc htb`
(16 Mbit/s, a queue of 50 ms, puts at 80%) showed a collapse that no simulation had: 2.5 copies of each batch, and almost no commit.

| Cause | Change |
|---|---|
| A probe crosses a first-in, first-out queue as one burst, so it measures the whole link and not one copy's share | The wait grows with the number of copies in transit |
| On a busy machine, a peer of the own cluster took over 100 ms, so its score put it behind other members, and its claims were ignored | The own cluster is preferred by 15 s, and claims have a record of their own. With the previous change, 1.9 copies |
| Windows of 500 ms overflowed the queue. TCP then stopped single connections for seconds, each stall started another attempt, and those caused more loss | Windows of 100 ms. Timeouts grow with a delay that f+1 peers of one cluster show. 1.1 copies |
| A joining voter asked every peer for its status every 250 ms until it had caught up, and each answer had 3 KiB | It repeats an unanswered request to another member after 2 s, and after 16 s while it fetches blocks |
| Chunks waited behind a pushed batch on the same connection, which looked like silence | They take turns with the small messages |

With the final code and puts at 70% of that link, the member caught up in 48 s in one run on a busy machine. The link carried 1.25 times the
puts' bytes, with TCP's headers and all other messages. At 80%, those took most of the rest, and the lag still grew slowly.

Chunks cost something on a fast link. On loopback and a busy machine, an emptied orderer was ready with 100 MiB after 1.6 to 1.8 s, against 1.2 s
in v0.2.0. An emptied executor took 1.8 s, against 1.6 to 1.8 s. Each figure is from three runs.

## Review

An independent model-written review found two faults. One faulty peer of the new version could send digests and then trickle the batches, while the
honest holders ran v0.2.0: a voter now accepts digests only if an honest holder must serve them. And a peer with quick, minimal responses
took 80% of a transfer's time, since its score forgot all but the last (27 pages instead of 147): short times now add up. A second review found
that one partner with a slow uplink lengthened the timeouts for all others, which now takes two.

## A query for the wrong source

One transfer serves every demand for a batch. If another cluster had offered a private batch that a proposal then named, the query to that offerer named the
block, and the offerer reported an honest voter. A simulated seed found it. Only the own cluster is now asked for a private batch by its block.

## One stall discarded most of a response

A credential that was a few bytes shorter made `TestMemberFetchesLargeBlockOnceOverSlowDownlink` carry 1.92 copies. The test had passed by chance: 9 of 24 seeds carried 1.82 to 1.92.
Another response delayed one chunk past the timeout, and a source with one chunk replaced the one with 138. A stalled attempt that is ahead is now awaited for a part of the time
that fetching its chunks again would take, at the other source's measured rate. That part halves with each stall, and is at most 4 s. A faulty peer that sends chunks and stalls thus
costs less than one more honest transfer. All 24 seeds now carry 1.14 to 1.17 copies.
