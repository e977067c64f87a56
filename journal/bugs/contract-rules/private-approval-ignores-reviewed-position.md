# A private collection ignored `--reviewed-at`

- **Found by:** a model-written review of format 2, before its release.
- **Symptom:** An approval with an outdated reviewed position installed the contract.
- **Cause:** Only shared collections took the tentative step.
- **Fix:** An explicit position takes it in a private collection too.
- **Cost:** Only for approvals that give a position.
- **Tests:** `TestContracts/reviewed_approval`.
