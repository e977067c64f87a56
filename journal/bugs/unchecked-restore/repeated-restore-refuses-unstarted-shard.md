# A repeated restore advised omitting a whole tier

- **Found by:** a model-run test of restores.
- **Symptom:** After a restore, only the seat's shard was started, and the operator started over. The plan refused the other shard's orderers, and said to omit reports. That led to a plan with position 0.
- **Cause:** An orderer discards its abandoned blocks when it starts. The plan did not tell such an orderer from a store that has missed the restore.
- **Fix:** The report shows that the orderer has the restart in its configuration. The refusal then says to start it once, and to repeat the procedure.
- **Not built:** Planning with that store. Its report has no attested header at the restart's height.
- **Cost:** None.
- **Test:** `TestOrdererThatHasNotRunSinceARestoreIsToldToStart`.
