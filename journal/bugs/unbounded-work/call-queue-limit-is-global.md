# Calls of one stalled collection filled the queue of all

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** With a full queue of calls in a shared collection, the first call in a private one was not sent.

**Cause.** One counter covered all calls that waited for any contract, and ignored their size.

**Fix.** Each collection counts those calls and their bytes, until a shard's queue takes them.

**Cost.** A client can hold that many calls per collection.

**Test.** `TestCallsOfStalledCollectionFillOnlyItsQueue`. The original script passes.
