# A member stays behind if the load is spread over several shared collections

**Found by** an independent model-run test of [fetching in turns](slow-downlink-repeats-block-fetches.md). **Open.**

**Symptom.** On real processes, a member of four shared collections had a downlink of 20 Mbit/s, and puts of 256 KiB to each in turn took
28% of it. 70 s after a partition of 10 s, it lagged by 125 blocks in total, its downlink was still full, and 7 of its last 20 puts got a receipt
within 10 s. The other members kept ordering. No data was lost.

**Cause.** Each collection fetches by itself, and discards its turns and learned timeout as soon as no block is missing. If the others still fill
the link, it misses its next block, and its four voters request independently again. In the simulator, these duplicates explain the lag.
On real processes they explain only a part. The rest is probably turns that expire behind other collections' responses, which was not confirmed.

**Failed attempts.** In each, a fetch resumed the turns of one that had ended in the last 10 s, with that one's timeout up to 2 s.
With that alone, the simulated member caught up within 60 s in all 12 runs on 13 to 20 Mbit/s. Keeping only the turns or only the timeout did not suffice.

| Real processes, load average of about 300 on 32 cores | Lag after 70 s, by run | Receipts for the last 20 puts |
|---|---|---|
| No change | 125 | 7 |
| Resumed turns | 51, 79 | 14, 8 |
| The same, and small responses do not shorten the timeout below 2 s | 147 | 11 |
| Resumed turns, and a turn timeout of at least 1 s | 46, 38 | 10, 15 |
| Resumed turns, and a turn timeout of at least 4 s | Caught up after 57 s | 20 |

None was kept. The last passed its only run, but a faulty voter then costs 4 s at each of its turns: with silent sources, the member in
`TestMemberCatchesUpUnderLoadDespiteFaultyVoter` took 29 s, against 8 s with resumed turns alone.
A bound on an orderer's outstanding requests over all collections was not tried.

**Test.** `TestKnownBugMemberStaysBehindUnderLoadOnSeveralCollections` is an expected failure. Resumed turns alone remove its lag, so check
a fix on real processes too, with a put of the lagging member every second.
