# A large capture timed out on a healthy cluster

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A document of 5,000 events of 200 packs failed after a minute with `block_steps_exhausted`. That case already
passed with format 2 and its SDK; which change did that was not isolated. Nine concurrent captures with one profile still all failed.

**Cause.** Calls drain at the client's rate of steps, and the timeout of any one call ended the capture while others completed.

**Fix.** A call that times out is sent again with its idempotency key, if another call got a receipt meanwhile. The nine captures
then succeeded, in a run of 79 s.

**Cost.** An outage is reported after up to two minutes instead of one. Retries for lack of steps are still ordered and stored.

**Tests.** `TestCaptureTimesOutOnlyWithoutProgress`.
