# A withdrawn first proposal could not be read

- **Found by:** an independent model-run test of contracts.
- **Symptom:** `contract show --digest` reported an unknown contract, and the gateway answered 404.
- **Cause:** `LoadContract` required the name's entry, which the withdrawal had deleted.
- **Fix:** With a digest, it no longer does.
- **Cost:** None.
- **Tests:** `TestContracts/commands`.
