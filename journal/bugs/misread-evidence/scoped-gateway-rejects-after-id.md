# A scoped gateway answered 403 to a partner's ID in `after`

- **Found by** a model-run test of the gateway.
- **Symptom:** An ID that listed a dependency outside the profile's scope got `no_credential`.
- **Cause:** The gateway did not count `unauthorized` as an unreadable entry.
- **Fix:** It ignores such an entry in the brackets.
- **Tests:** `TestAfterIgnoresOnlyPositionsThatCannotBeReadStale`.
