# An approval could not be withdrawn under an old installed source

- **Found by:** a model-written review of format 2, before its release.
- **Symptom:** A withdrawal approves the installed source. It was refused if v0.1.0 had installed that with mixed
  indentation, or with a top level that needs the old built-in functions.
- **Cause:** The SDK and the executors applied the rules of a new source.
- **Fix:** Both apply the rules of format 1 to the source that format 1 installed, while it is installed.
- **Cost:** The SDK reads the contract before it rejects a source that only format 1 allows.
- **Tests:** `TestWithdrawalAcceptsAnInstalledSourceOfFormat1`, `TestSourceOfFormat1IsAcceptedOnlyIfInstalled`.
