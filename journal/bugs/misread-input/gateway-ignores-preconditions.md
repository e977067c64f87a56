# The gateway ignored HTTP preconditions

**Found by** an independent model-run test of the clients.

**Symptom.** A `PUT` with `If-None-Match: *` overwrote a record, and one with `Content-Range` replaced it with the
fragment.

**Cause.** No code read those headers.

**Fix.** Every write with `If-Match`, `If-None-Match`, `If-Unmodified-Since` or `Content-Range` gets 400.

**Cost.** A caller must remove those headers.

**Test.** `TestWriteWithUnsupportedPreconditionIsNotSent`. The original script passes.
