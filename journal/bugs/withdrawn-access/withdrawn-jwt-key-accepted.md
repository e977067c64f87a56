# The gateway kept accepting a signing key that its provider had withdrawn

**Found by** a model-run test of the gateway's users.

**How it showed.** 70 s after the withdrawal, and after a SIGHUP, a new JWT of the withdrawn key wrote a record. A JWT that had been used once worked until its own expiry.

**Cause.** The library's key set never expires, and is fetched again only for a JWT that no cached key verifies. The gateway's cache of callers did not record which key had signed.

**Fix.** `providerKeys` fetches the keys every 10 s. Each caller ends with its key, and so do its streams and requests. Keys that no fetch has confirmed for 45 s are dropped.

**Rejected.** A new key set of the library every minute would end all streams that often, since it does not tell which keys it holds.

**Failed attempt.** At first, a feed that reconnected during such an outage got the status 503, which stops an EventSource for good. A model-run test of the change found that.
It now gets a `problem` event (`TestProviderOutageKeepsAnEventSourceReconnecting`).

**Cost.** One request to the provider every 10 s. After 45 s of a provider's outage, JWTs get 503; listed users are not affected.

**Tests.** `TestWithdrawnProviderKeyEndsAccessWithinAMinute` and `TestProviderOutageCannotHideAWithdrawal`.
