# A collection that could never start stopped the erasure in its dependencies

**Found by** a model-run test of retentions, on the real programs. It was the remainder of [an earlier fix](abandoned-dependent-stops-erasure.md).

**Symptom.** A company replaced two orderers of a collection that its partner had never started, and abandoned it as the manual says. Its executors erased nothing more in `all`, a rebuilt one never became ready, and the closure stayed a pending change.

**Cause.** Two of the seat's four first keys cannot commit any block, not even the closure. Executors waited for a checkpoint of every dependent.

**Fix.** An executor waits for no dependent of which it knows no block or checkpoint, if its company has approved to close it alone and has retired over f of its first keys. Orderers count no pending change there.

**Rejected.** Ignoring every abandoned collection, since one may have committed reads. A closure by the authority alone would need a restore.

**Limit.** Executors learn of a closure only once their company has approved format 4. A rebuilt executor also exempts such a collection that did start, until it hears of a block or a checkpoint of it.

**Test.** `TestDependentThatCanNeverStartDelaysNoErasure`.
