# A JWT worked five minutes before its validity period

**Found by** a model-run test of the gateway's users.

**How it showed.** A JWT whose `nbf` was 290 s ahead wrote a record.

**Cause.** The library has a fixed tolerance of five minutes for `nbf`.

**Fix.** The gateway checks the claim itself, with a tolerance of 30 s.

**Cost.** New JWTs of a provider whose clock is over 30 s ahead get 401 at first.

**Test.** `TestJWTIsRefusedBeforeItsValidityPeriod`.
