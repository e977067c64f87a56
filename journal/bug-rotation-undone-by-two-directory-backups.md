# Two copies of a company directory yielded the shares of a rotated key

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A copy from before the bundling and a copy from after a rotation yielded 3 of 3 shares of the new key.
v0.1.0 did not have the bug.

**Cause.** The [fix for lost updates](bug-lost-update.md) encrypted the issued shares to the release shares, which the early
copy has and which no rotation changes.

**Fix.** They are encrypted, with the existing HPKE code, to an update key of each executor. `company bundle` generates it and
stores only the public key. A resharing replaces it with one that the executor generates and that is independent of the
release shares, so that a former holder of the release secret gains nothing either.

**Still open.** For a cluster that v0.1.0 bundled, or after a recovery from a backup that predates the bundling, the directory
knows no public key of an executor except that of its release share. It uses that until the cluster's next resharing, and the bug
remains so long. Sending the update secret in an update was rejected on paper: the directory cannot tell whether that update
was applied, and after its loss another lost update would block the executors for good. That is worse than this bug, which takes
two disclosures of the directory.

**Cost.** One more secret in an executor's `config.json`. By reading, a backup from before the bundling that is bundled again,
and then used for the original nodes, has update keys that they lack. Its updates apply, but do not replace a lost one.

**Tests.** `TestDirectoryCopyDecryptsNoRotatedKey`, `TestReshareGivesEveryExecutorAnUpdateKey`.
`TestDirectoryCopyDecryptsNoRotatedKeyWithoutUpdateKeys` shows the open part as an expected failure.
