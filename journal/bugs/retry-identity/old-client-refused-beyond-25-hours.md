# In a quiet collection, a client of v0.3.0 is refused for days after a contract's upgrade

**Found by** a model-run test of retries with advanced clocks. **It is not fixed.**

**Symptom.** An upgrade moves a call's keys in a collection with one write per hour. A client of v0.3.0 gets `client_too_old` for that call for 150 hours, instead of 25. The call does not execute, and a current client can send it.

**Cause.** Executors [require the earlier shard](modified-client-executes-call-again.md) for as long as it may have an outcome, which is 25 hours of log time. That advances by at most 10 minutes per block.

| Design | Why not |
|---|---|
| End the period 25 hours of timestamps after the upgrade | Timestamps follow clock errors of any size. After one jump, a modified client could execute its call again within the retry period, which log time exists to prevent |
| Let orderers submit probes for 25 hours after an upgrade | They do not see upgrades, which are encrypted. Every idle collection would need a block each 5 minutes, for ever |
| Let the refused calls advance the log time | They already do, by up to 10 minutes each |

**Way forward.** Upgrade the client, or run `cordon retention advance` every 5 minutes. A collection with a retention of versions gets such blocks by itself.

**Test.** `TestKnownBugQuietCollectionRefusesOldClientBeyond25Hours`.

**Obsolete since v0.5.0,** to which no client of v0.3.0 connects. Its expected failure was deleted.
