# After `company recover`, the executors refused every update

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The directory was lost after step 4 of an executor's replacement, or, together with the orderers'
updates, after only the executors and filters had applied a key rotation. `recover` succeeded, but no executor took an
update or a resharing.

**Cause.** `recover` read only orderers, which get every change last.

**Fix.** `recover` also accepts the configurations of h+1 agreeing filters, and takes their revision and public keys, which
completes a replacement. It takes a new collection from any one node, since every member has signed the descriptor.

A lost rotation is abandoned, because only the lost updates had its approval. The first update after a recovery may omit key epochs.
The executor keeps those keys, in case an orderer that `recover` did not read has offered the approval, and a resharing skips an abandoned
key that not all dealers have. `recover` skips the revisions and key epochs that the lost directory may have used.

**Cost.** The operator must also bring the filters' configurations, or the public part of an executor's. After a recovery, the
company must start the next rotation of each shared collection itself.

**Tests.** `TestOldCompanyDirectoryRecoversResharingFromFilters`, `TestRecoveryAbandonsRotationThatOnlyExecutorsHave`,
`TestRecoveryTakesCollectionThatOnlyExecutorsHave`, `TestRecoveredDirectoryAcceptsNoKeyInReservedEpoch`,
`TestOldCopyOfRecoveredDirectoryAbandonsNoKey`.
