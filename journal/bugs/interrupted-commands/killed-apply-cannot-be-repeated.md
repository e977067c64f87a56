# An interrupted `node apply` could not be repeated

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** `apply` was killed between replacing `config.json` and signalling the node. The repetition said that
the node had the revision, while the process ran the old one.

**Cause.** `apply` compared the update only with the stored file.

**Fix.** If the stored configuration is the update's result, `apply` goes on with the signal and the deletion. It deletes
an update only after the signal, and never writes an initial voting state twice.

**Cost.** None.

**Tests.** `TestRepeatedApplyFinishesInterruptedOne`.
