# `cordon outcome` quoted a call's result a second time

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A call printed `"released"`, and its outcome `"\"released\""`.
- **Cause:** A stored outcome does not say which values are results of calls.
- **Fix:** The command prints a value as JSON if it is JSON and has no position, as every call's result.
- **Cost:** An imported record has no position either. If a transaction returned one that is JSON, `outcome` prints it as JSON,
  where `get` may quote it. `--json` is exact. Marking results was rejected, since it changes every call's signed result.
- **Test:** `TestOutcomePrintsCallResultAsJSON`.
