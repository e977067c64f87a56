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

Announcements per read cost such a read a round trip: its median rose from 63 to 69 ms in that row, and was 64 in the last.

## Not built

| Option | Estimate | Why not |
|---|---|---|
| Only voters announce, and followers report at fixed times | 150 fewer writes | A shard that has stopped getting the dependency within the last period would get a read, and stall. The guarantees exclude that |
| Voters relay their shards' announcements | 150 fewer | They are unsigned. A faulty voter and a faulty follower spoil two of four paths, so the leader would need three, and wait for any stalled pair |
| A finalization delivers a shared block | 8 fewer per block | A company could not prove the commit after a power loss without its partners, and filters would verify 6 to 18 signatures |
