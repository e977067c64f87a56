# A partner's outage stalled the gateway's streams of a private collection

- **Found by:** an independent model-run test of the [budget for streams](bug-gateway-slow-feeds-exceed-budgets.md), which caused it.
- **Symptom:** With 240 scans of a shared collection whose partner had stopped, a private feed delivered a change of 100 KB after 43 to 58 s.
- **Cause:** Rounds that waited for the silent collection held the whole common budget, one group after another, each for `--timeout`.
- **Fix:** Once any round has waited 1 s for the ledger, a round also waits for a reserve of its own collection or shard, and takes
  whichever has room first.
- **Cost:** Up to 16 MiB more, or one larger round, for each collection and each shard. A large round can wait about 2 s before it uses the reserve.
- **Test:** `TestStalledFetchesDoNotBlockOtherCollection`.
