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

**The index is incomplete.** v0.1.0 recorded a name only on the shards where a transaction wrote or emitted an event, so the index lacks a profile
whose transactions there were all refused. It keeps only 64 keys of a name, and its lookup selects one outcome without the retry's digest.

**Second fix.** No profile of v0.1.0 works after the upgrade. `client reissue` replaces it with one that lists every other key of its name, and so needs no index.
The index stays, since blocks of format 2 must replay, and it still covers a sibling that a recovered company directory has no record of.

| Option | Verdict |
|---|---|
| Executors refuse old credentials in format 3 | Rejected: the retries arrive in format 2, which precedes it. A scoped credential of v0.1.0 also equals one of v0.2.0, which must keep working |
| Index outcomes by the idempotency key alone | Rejected for the first of those reasons. It would also tell a client which keys other companies use |
| The SDK refuses old profiles | Built, for its clear error. It cannot recognize a scoped profile from after a key rotation of v0.1.0 |
| The upgrade's update makes the orderers reject each recorded certificate of v0.1.0 | Built. It holds for every SDK and format. A consortium that v0.2.0 upgraded is unaffected |
| Issue a new key under the old name | Rejected: without the directory's record, the client would miss even its own outcomes. A reissued profile keeps its key |

A profile can list 8 other keys. With more under one name, the command refuses, and the operator must split the name.
The SDK's proofs for wildcard credentials, `client revoke --before-upgrade`, and the profiles that v0.1.0 could read are gone, with their three tests.

**Tests.** `TestSiblingProfileFindsOutcomeOfFormat1` is the former expected failure. `TestOutcomeOfFormat1BelongsToTheClientsName` and
`TestClientIndexHasRecentIDsOfEachName` are new. On real processes, two profiles of v0.1.0 got each other's receipts on both shards and
for a cross-shard transfer, and another name's equal transaction executed.
`TestReissuedProfileFindsOutcomeOfEachSibling` replaces the two expected failures of the index. `TestProfilesOfFormat1AreRefusedUntilReissued` and
`TestUpgradeRejectsProfilesUntilTheyListTheirSiblings` check the refusals.
An independent model-written review found no way to widen a scope or undo a revocation by a reissue.
