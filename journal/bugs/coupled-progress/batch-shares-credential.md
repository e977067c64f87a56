# Concurrent reads under two scopes ended `unauthorized`

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** With two scopes of one collection, about half of 200 permitted reads ended `unknown (unauthorized)`.

**Cause.** A submission has one credential, and none permitted the whole batch.

**Fix.** Transactions share a submission only if the same credential is the first that permits each.

**Cost.** One signature for each credential in use.

**Test.** `TestSDK/two_scopes`. The original script passes.
