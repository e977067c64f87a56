# Another profile with the same name repeated a transaction of v0.1.0

**Found by** an independent model-run test, once, and then reproduced on real processes of both versions.

**How it showed.** v0.1.0 issued two profiles with one name, and one of them added 100. After the upgrade, the other retried with the
same idempotency key, and the sum was 200. v0.1.0 does the same without an upgrade, and promised at-most-once only per profile.

**Cause.** Format 1 stores an outcome under the profile's key. Executors looked only under the keys that the credential lists. One of v0.1.0
lists only its own, and one of this version cannot list a key that is generated later.

**Fix.** A block record of format 1 has both the outcome's key and, for the change feed, the author's name. From those, each shard's first
nonempty block of format 2 writes a *client index* from names to keys. A transaction declares one more system key, which the loading shard resolves
through that index, so planning still depends on no state. A list signed by the company was rejected: it needs a new path through the log.

**Cost.** That block reads the shard's block records back to 25 hours before its last outcome, which was not measured on a large log.
Its outcome queries are repeated. In an upgraded collection, a writing transaction reads one more record per written shard, and one for each
other indexed key of its name.

**Still open.** v0.1.0 recorded a name only on the shards where a transaction wrote or emitted an event. A profile that did neither on a shard in
those 25 hours, for example because all its transactions there were refused, is not in that shard's index
(`TestKnownBugSiblingProfileMissesOutcomeOfProfileWithoutWrite`). Matching by the transaction's digest alone would swallow another name's
equal transaction. The index also keeps only the latest 64 keys of a name, and 65,536 in all. A reissued profile lists its earlier keys as before.

**Tests.** `TestSiblingProfileFindsOutcomeOfFormat1` is the former expected failure. `TestOutcomeOfFormat1BelongsToTheClientsName` and
`TestClientIndexHasRecentIDsOfEachName` are new. On real processes, two profiles of v0.1.0 got each other's receipts on both shards and
for a cross-shard transfer, and another name's equal transaction executed.
