# The retry of a call took two round trips for each later upgrade

**Found by** a model-run check of histories on an overloaded machine, where retries of calls exceeded their timeouts.

**Symptom.** After 40 upgrades, a retry ordered 87 transactions in sequence.

**Cause.** The SDK tried the replaced versions latest first, although the lookup had returned the outcome's position.

**Fix.** If the key's outcomes have one disclosed position, the SDK first tries the versions that were installed there. A refusal that may be stale, or a pruned outcome, keeps the earlier order.

**Cost.** None.

**Test.** `TestRetryOfCallTakesNoPositionsForLaterUpgrades`.
