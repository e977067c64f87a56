# The retry of a settled transfer reported it as pending once its channel was deleted

**Found by** a model-run test of transfers.

**How it showed.** After both ends had deleted the channel's line, a retry with the idempotency key ended with exit code 5, although the lot had arrived.

**Cause.** The client read a message's records only through the installed ends, and took their absence for an incomplete delivery.

**Fix.** If the channel carries nothing any more, the client reads the outbox record by the event's address. If that is gone, it finds the destination through a replaced
version of the source, and reports the inbox's verdict. Once that version has expired, which outlasts every retry, the status is `settled`.

**Cost.** Up to two scans, only for such a channel.

**Test.** `TestSettledMessageKeepsItsStatusWithoutItsChannel`.
