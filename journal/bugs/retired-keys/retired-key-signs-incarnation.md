# A retired key made its delegated replacement stop voting

**Found by** an independent model-run test of the incarnations, by reading the code.

**Symptom.** In a Go test, a status message with an incarnation by the replaced orderer's key made the replacement start a recovery.

**Cause.** In the first epoch, the descriptor's key and the delegated one both sign for that index.

**Fix.** A voter ignores an incarnation without a delegation if its directory has one for the signer.

**Limit.** Partners know no delegation of another company, and accept that incarnation as they accept the key's votes. It affects only
its own index, and a stolen key [counts against f](../../../docs/internals/epochs.md#epochs) until its replacement has committed.

**Cost.** None.

**Test.** `TestRetiredKeyStartsNoRecoveryOfDelegatedVoter` fails without the fix.
