# One read made all of a company's orderers discard their stores

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** A company was removed from `all`, and later added to `orders`, which had read `all` since. A read of `orders` from its private collection made each leader discard its store.

**Cause.** Closure raised the private collection's entry of `all` to a block that the company never gets, and the absent header counted as disk damage. An unrelated collection with the same name had the same effect.

**Fix.** No absent record discards a store. In format 4, closure copies such an entry without its block, and skips that of an unrelated collection. In format 3 the read is not orderable, so it costs no leader change, and the command refuses such an addition.

**Rejected.** Exempting every entry of a join block from closure. A new member that only lags would then read an older state of `all` than `orders` had shown it.

**Cost.** In format 3 an existing case waits for format 4. The read also waits until the company has closed `all`, since it cannot tell a removal from a delay.

**Test.** `TestReadOfCollectionThatNamesALostBlock` and `TestEntryOfAnUnrelatedCollectionIsNotCopied`.
