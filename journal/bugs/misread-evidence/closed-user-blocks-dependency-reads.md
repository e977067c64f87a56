# Closing one user's client blocked every user's dependency reads

- **Found by** a model-run test of the SDK.
- **Symptom:** A user observed a position that did not exist, and was closed. The other users' reads waited for that position without end.
- **Cause:** The check of the position ended with its client, but stayed marked as running in the shared account.
- **Fix:** The check runs on the profile's client, until the connections close.
- **Tests:** `TestClosedUserDoesNotBlockDependencyReads`.
