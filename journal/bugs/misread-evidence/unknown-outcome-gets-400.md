# The gateway answered 400 for an unknown outcome

- **Found by** a model-run check of the clients' record.
- **Symptom:** A forbidden call of a function that an upgrade had removed got HTTP 400, which means not sent, with the outcome `unknown`.
- **Cause:** The status came from the error's wrapped cause.
- **Fix:** An unknown outcome has only the statuses 403, 422, 500 and 504.
- **Tests:** `TestUnknownOutcomeNeverHasStatusOfUnsentTransaction`.
