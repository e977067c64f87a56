# The gateway fetched an `https` issuer's keys over plain HTTP

**Found by** a model-run test of the gateway's JWTs, by reading. It also saw valid JWTs get 401 after the key URL had answered 200 with an error object.

**Cause.** The fetch followed any key URL or redirect, so a provider's mistake let the network choose the signing keys. An object without `keys` counted as an empty key set.

**Fix.** Every request for an `https` issuer needs TLS. An object without `keys` is a failed fetch, which keeps the keys for their 45 s.

**Cost.** A provider that publishes an `http` key URL under an `https` issuer gets 503, with the cause.

**Test.** `TestFetchRefusesUnauthenticatedOrMissingKeySet`.
