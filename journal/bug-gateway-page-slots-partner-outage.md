# A partner's outage stalled the gateway's queries of a private collection

**Found by** an independent model-run test of the gateway.

**Symptom.** Private scans took 11.6 s while callers kept scanning a silent shared collection.

**Cause.** All collections shared 64 page slots and 256 stream slots, which a request held while it waited for the
ledger.

**Fix.** Each collection that orders queries has its own slots. A page takes one of 64 common slots only once its answer
has arrived.

**Cost.** The bound on pages and streams grows with the number of the profile's collections.

**Test.** `TestSilentCollectionTakesNoSlotsOfAnother`. The original script passes.
