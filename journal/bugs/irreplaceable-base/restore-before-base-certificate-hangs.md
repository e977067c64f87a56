# A restore from a fresh backup disabled three intact executors

- **Found by:** a model-run test of restores with a retention.
- **Symptom:** The plan succeeded, and every executor then waited for the state of its own blocks.
- **Cause:** The restored checkpoint had scheduled the installed base, and certified only the previous one. The transfer waited for a later checkpoint, which no executor could sign.
- **Fix:** A transfer continues from the installed base if the checkpoint has scheduled it.
- **Cost:** None.
- **Test:** `TestExecutorsContinueFromBaseThatTheCheckpointHasOnlyScheduled`.
