# A retry paid twice if its profile was issued just before the upgrade

**Found by** an independent model-run test of the clients. No release had the bug.

**How it showed.** The new program issued a profile while the nodes still ran v0.1.0. After the upgrade and a reissue under the same
name, a retried payment applied again.

**Cause.** A reissued profile listed only the earlier keys that v0.1.0 had issued. Where an outcome is stored depends on the block's
format, not on the issuing program.

**Fix.** It also lists the earliest keys that this program issued under the name, up to the limit of 8. The company directory cannot
know when a format change has committed, so no more exact rule exists there.

**Cost.** In an upgraded consortium, a reissued credential names more keys, which executors look up while outcomes of format 1 remain.

**Elsewhere.** The profiles of `cordon dev up` [had the same effect](dev-profile-reissue-pays-twice.md).

**Test.** `TestReissuedProfileListsKeysThatThisProgramIssued` fails without the fix, and the reproducer passes.
