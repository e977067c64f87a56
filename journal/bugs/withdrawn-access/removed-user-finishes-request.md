# A removed user read and wrote for up to a minute

**Found by** a model-run test of the gateway's users.

**How it showed.** A user sent a request's headers before her removal, and its body 33 s after. The transaction returned a later record and overwrote it.

**Cause.** The gateway authenticated a request once, at its start. Only streams followed their caller's rights.

**Fix.** `watchAccess` follows every request. When its caller is replaced, it authenticates the token again, and cancels the request unless the rights are unchanged.

**Rejected.** A second check after the body would miss the wait for the ledger, in which a query for a future position returns later records.
Cancelling whenever the caller is replaced would break every request in progress at a profile's renewal.

**Cost.** One goroutine for each request; not measured.

**Test.** `TestRequestInProgressEndsOnlyWithItsToken`.
