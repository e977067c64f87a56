# A call's retry with other JSON escapes is refused (open)

**Found by** an independent model-run test of the clients.

**Symptom.** The retry of an applied call, serialized with other string escapes, gets `idempotency_key_reused`. A new key would apply it twice.

**Cause.** `client.Call` keeps the escapes of raw JSON, and the transaction's digest covers them.

**No fix was attempted**, for lack of time. By the code, normalizing escapes in `Call` would refuse a byte-identical retry of a
v0.1.0 call, and make `IsProofOf` reject its receipt. Both would need to accept two encodings.

**Test.** `TestKnownBugStringEscapeChangesCall` shows the differing operations, without a cluster.
