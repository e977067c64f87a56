# `dev up` ignored its timeout while nodes of v0.1.0 were running

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** Without `dev down` before the upgrade, `dev up --timeout 10s` printed nothing for 60 s.
- **Cause:** The format change waited without a deadline for an old node to load its update.
- **Fix:** `--timeout` limits that wait too, and the error names `cordon dev down`. The next `dev up` resumes the upgrade.
  Running nodes are not refused at once, since those of the current program can take the format change.
- **Cost:** The format change and the start each get the whole timeout, by default 10 minutes.
- **Test:** `TestStartTimeoutLimitsFormatChange`. The original script passes.
