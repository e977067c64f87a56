# An orderer's socket writes at the peak

## Problem

On [352 machines](flow-lanes-trial.md) at 40,000 tx/s, an orderer spent twice as much on messages as on computing. It handled 385 blocks a second, most of them with one transaction,
and made 2,900 writes. Each write costs its two machines about 200 µs.

## The least that a block needs

Counts are writes per block in one company, at f=1 with four shards and three or more members.

| Step | Before | Needed | Why |
|---|---|---|---|
| Two rounds of votes, through relays | 16 | 16 | Every voter must learn both certificates |
| Attestations within the seat | 8 | 8 | Each voter must hear an honest peer |
| To the followers | 24 | 12 | One copy with f+1 attestations each |
| To row 0 | 32 | 16, or about 0 if no local client waits | f+1 copies for each filter |

## Each change by itself

`experiments/fullsize` ran `pinegate` in [virtual time](full-size-model.md), with seed 1 and 3 s each of warm-up and peak. Each row adds one change. Cells are means over the maker's nodes.
Its latencies compare versions only, and differences of 2 ms are noise.

| Change | Orderer: writes/s; cores | Row 0; row 1: writes/s | Private, p50 / p99 ms | Shared cross-shard |
|---|---|---|---|---|
| Before | 3,384; 1.23 | 1,452; 1,652 | 87 / 161 | 75 / 139 |
| [Deferred deliveries](deferred-blocks.md) to row 0 | 2,986; 1.17 | 1,183; 1,369 | 86 / 160 | 75 / 137 |
| Followers get a relayed or a partner's block with its attestations | 2,690; 1.08 | 1,202; 1,392 | 81 / 157 | 71 / 136 |
| Announcements per read | 2,424; 1.05 | 1,184; 1,347 | 81 / 154 | 72 / 132 |
| Streamed batches share any write, and followers leave a slow voter | 2,363; 1.03 | 1,043; 1,109 | 78 / 147 | 70 / 138 |
| Acknowledgements every 250 ms, with the gossip and the broadcasts | 2,326; 1.02 | 1,036; 1,105 | 76 / 147 | 69 / 132 |
| Two members use relays from 7 blocks per second, or from a commit latency of 16 ms. Its baseline, with newer pacing, had 2,298; 1.01 and 78 / 147 | 1,999; 0.92 | 1,027; 1,093 | 77 / 145 | 72 / 131 |

Announcements per read cost such a read a round trip: its median rose from 63 to 69 ms in that row, and was 64 in the last two.

## Relays for two members

Relays cost a block two more hops within a cluster, and save 72 of its 112 votes. They pay when the machines are busy, but a voter must not use its cluster's load: the
partner would see the route change with a rival's activity. The collection's own block rate and its own commit latency are known to both members. A lone transaction between near members keeps the direct route.

The route of attestations follows the timestamps of the last four blocks instead. Voters that disagree about it cost a follower 10 ms, and they would disagree near any threshold of a local estimate.

The model also ran `national-network-45` at 12,000 tx/s, with 70 ms between three sites and two cores for every orderer. Figures are those of the first hub, from one run each of 3 s.

| Two members use relays | Orderer: writes/s; cores | Private, p50 / p99 ms | Shared |
|---|---|---|---|
| From an interval of 32 ms | 3,917; 1.69 | 114 / 179 | 226 / 451 |
| By the new rule | 2,777; 1.35 | 69 / 108 | 194 / 301 |

A lone transaction is no slower. With `smoke` at 10 tx/s and almost no stalls, the median of each class was within 1 ms before and after these changes, in two seeds.

## What stands in the way of half

The aim was half of the 3,384 writes, and 1,999 remain. No part of them has a cheap remedy.

| Writes/s | For | What fewer would cost |
|---|---|---|
| 494 | Votes and proposals | Fewer blocks, and so a wait in each small collection |
| 374 | Blocks and attestations to followers | Holding a partner's block until a fixed time would save about 75, and delay each read of it by up to 32 ms |
| 285 | Row 0 | Over 200 blocks a second are awaited |
| 268 | Announcements and their requests | A weaker guarantee; see below |
| 197 | Batches and availability votes | A longer private period |
| 158 | Attestations within the seat | Only the relay's attestation could go to all, which saves about 60. A faulty relay would then cost a timeout in each block |
| 223 | Pings, acknowledgements, gossip and receipts | Later detection of slow nodes and lost messages |

A filter's writes fell by 29% in row 0 and 34% in row 1. Row 0 still writes each release to all four orderers, 444 times a second, although only its origins have clients for it.
The others measure the firewall's delay from it for flow control, so it was not deferred. These changes leave the executors' 2,100 writes as they were, since 1,800 of them are their exchange.

In `many-collections`, the 600 tx/s of the small collections added 39.7 modelled cores before and 31.8 after, or **0.80 times as much, against an aim of 0.7**. Those committees have three to five members and
one shard, so they had relays and no followers already. Two thirds of the rest is at the orderers.

## Announcements under overload

An overload makes many reads overdue. Each of their voters and origins then requested announcements from every orderer of every member, which prolonged the overload. While a member requests a block interval,
only the leader now evaluates a read in its first second. The price is that a censored or stalled read is noticed up to 1 s later, under overload only.

The model stepped from 60,000 over 130,000 to 200,000 tx/s within 2 s, and stayed there for 3 s. Neither version kept up. Each row is one run.

| | Orderer: requests and announcements/s; writes/s | Private, p50 / p99 ms | Shared cross-shard |
|---|---|---|---|
| Before | 3,154; 4,394 | 4,053 / 5,882, and 7% had no receipt 5 s later | 2,539 / 4,715 |
| After | 926; 2,637 | 1,590 / 2,551 | 569 / 1,825 |

## The first use of 1,000 collections

An executor listed its whole data directory at each collection's first write, which was two thirds of a hub executor's profile. It now does so only if the listing at its start had a table outside the manifest.
Thirteen companies at f=g=h=0 ran as processes on four cores of a busy machine, and read each of 1,000 collections once through each member. The three programs alternated twice.

| Program | The 4,814 reads | The hub executor's CPU time, s |
|---|---|---|
| v0.4.0 | 568 and 997 had no answer after 20 s | 9.4, 10.1 |
| With the listings | 608 and 1,000 had none | 8.8, 9.9 |
| Without them | All answered, in 15 and 16 s | 4.2, 4.2 |

The four cores are then the limit: all nodes together used 59 s and 61 s of CPU time, with their start.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Only voters announce, and followers report at fixed times | 150 fewer writes | A shard that has stopped getting the dependency within the last period would get a read, and stall. The guarantees exclude that |
| Voters relay their shards' announcements | 150 fewer | They are unsigned. A faulty voter and a faulty follower spoil two of four paths, so the leader would need three, and wait for any stalled pair |
| A finalization delivers a shared block | 8 fewer per block | A company could not prove the commit after a power loss without its partners, and filters would verify 6 to 18 signatures |
| Spending the gain on a private interval of at most 16 ms | Measured: 107 more writes, and 74 / 139 ms instead of 77 / 145 | The period then follows the notarizations, and the gain is near the noise |
| A slow orderer stops being a primary sender once its peers report it | No effect in the model | An orderer that lost half of its time was not reported, since its peers also stalled |
