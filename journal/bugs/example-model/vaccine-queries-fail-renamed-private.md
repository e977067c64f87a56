# The example failed with a renamed private collection

**Found by** an independent model-run test of the vaccine example.

**How it showed.** `trace`, `events` and every private step failed with `unknown collection "maker"`.

**Cause.** They used the company's name as that of its private collection.

**Fix.** They call the SDK's new `GetPrivateCollection`.

**Cost.** One more method in the SDK.

**Tests.** `TestRenamedPrivateCollection`.
