# An old company directory restored a shorter log retention

**Found by** a model-run test of the operator's tools.

**How it showed.** After `--log forever`, an update from an earlier copy of the directory set 10 s again. All nodes accepted it, and the orderers deleted blocks. Such an update also made nodes trust a refused orderer key again.

**Cause.** `apply` detects an old copy by what the update lacks. A retention is replaced, so nothing was lacking, and the refused keys were not compared.

**Fix.** The directory records the revision that first issued each retention. A node at or past that revision refuses a change to it. A node also refuses an update that refuses fewer keys than it does, and `company recover` takes the last refused key of any node.

**Rejected.** A counter in `LogRetention` would be an unknown field to v0.3.0, whose nodes could then neither apply an update nor be rolled back to. The revisions are in a separate file of the update, which v0.3.0 ignores.

**Limit.** Updates that v0.3.0 writes or applies are not checked.

**Tests.** `TestOldDirectoryCannotRevertLogRetention` and `TestOldDirectoryCannotMakeNodesTrustRefusedKey`.
