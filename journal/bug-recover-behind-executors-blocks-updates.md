# After `company recover`, the executors refused every update

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The directory was lost after step 4 of an executor's replacement, or, together with the orderers'
updates, after only the executors and filters had applied a key rotation. `recover` succeeded, but no executor took an
update or a resharing.

**Cause.** `recover` read only orderers, which get every change last.

**Fix.** Partial. `recover` also accepts the configurations of h+1 agreeing filters, and takes their revision and public
keys, which completes a replacement. The key rotation stays open: only the executors name its key epoch, and only the
lost updates had its approval. Reading executors' configurations was rejected, because g+1 of them on one machine
disclose every key.

**Cost.** The operator must also bring the filters' configurations.

**Tests.** `TestOldCompanyDirectoryRecoversResharingFromFilters`.
