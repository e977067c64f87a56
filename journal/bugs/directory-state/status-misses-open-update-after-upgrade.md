# `company status` listed no open step in the middle of an upgrade

**Found by** a model-run test of the operator's tools.

**Symptom.** After `collection upgrade` in a directory of v0.2.0, the status said `No step is open`, although no node had the approval.
It missed revocations and retentions likewise.

**Cause.** The status compares a digest of the directory with that of the last update, and skipped the comparison if v0.2.0 had written that update.

**Fix.** Opening such a directory computes the digest, before any command changes it. If it already has an approval of format 3, then v0.3.0 has changed it since
the last update, and the status says so. Other changes that v0.3.0 made in that state cannot be detected.

**Cost.** None.

**Test.** `TestStatusListsUpdateAfterChangeOfDirectoryWithoutIssuedDigest`.
