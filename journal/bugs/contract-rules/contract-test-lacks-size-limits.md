# `contract test` passed calls that every cluster refuses

- **Found by:** an independent model-run test of contracts.
- **Symptom:** A test passed a call that writes 9 records of 256 KiB.
- **Cause:** Executors check the sizes outside the call, and the test runner ran only the call.
- **Fix:** The runner checks the loaded, written and returned bytes, and deducts an approval's fixed steps from those of
  the top level.
- **Cost:** None.
- **Tests:** `TestCallsHaveTheSizeLimitsOfACluster`.
