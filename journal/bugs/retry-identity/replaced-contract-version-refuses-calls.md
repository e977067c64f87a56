# A replaced contract version kept refusing calls

- **Found by** a model-run check of the clients' record.
- **Symptom:** A gateway with a cached version got `result_too_large` for every call after the upgrade that removed the cause. A retry through another client stayed `unknown`.
- **Cause:** That of [the call with two receipts](applied-call-also-refused.md). The client saw no `contract_upgraded`, and assumed that a replaced version's outcome precedes the upgrade.
- **Fix:** From format 4 the call follows the upgrade. In earlier formats the first such refusal is final, every retry returns it, and it refreshes the cache.
- **Tests:** `TestRefusalByReplacedVersionIsOnlyOutcome`, in each format.
