# A reload during the identity provider's outage gave JWTs 503 at once

**Found by** a model-run test of the gateway.

**How it showed.** Seconds into an outage, a role was added to the users file. Every JWT got 503, although the manual allows the provider 45 s. A renewed profile had the same effect.

**Cause.** The reload started a verifier without keys.

**Fix.** A new verifier of the same issuer starts with the last fetched keys and the time of that fetch. It refreshes them at once, so that frequent reloads cannot postpone a withdrawal.

**Cost.** One more fetch for each such reload.

**Test.** `TestReloadKeepsProviderKeysForTheirRemainingTime`.
