# After a closure, running clients kept calling a replaced contract version

- **Found by** a model-run test of closures.
- **Symptom:** A relay and a gateway got `dependency_closed` for every call, although the installed version no longer read the closed collection.
- **Cause:** Orderers rejected the cached version's reads, so no executor reported the upgrade.
- **Fix:** That rejection makes the client read the contracts again.
- **Tests:** `TestLongRunningClientAnswersLikeNewOne`.
