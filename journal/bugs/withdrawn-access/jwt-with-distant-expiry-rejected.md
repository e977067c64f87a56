# Every request with a JWT that expires in the year 9999 failed

**Found by** a model-run test of the gateway, after the [fix for requests in progress](removed-user-finishes-request.md).

**How it showed.** Reads got 401 and writes 503, because the JWT had "expired during the request".

**Cause.** The time until the expiry saturates at 292 years, and adding the grace period overflowed.

**Fix.** The grace period is added to the time, not to the duration.

**Cost.** None.

**Test.** `TestJWTWithDistantExpiryEndsNoRequest`.
