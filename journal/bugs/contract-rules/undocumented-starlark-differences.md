# Built-in functions differed from standard Starlark

- **Found by:** an independent model-run test of contracts.
- **Symptom:** 15 expressions gave other results than go.starlark.net. `list(None)` was empty, so a call with a missing
  record applied.
- **Cause:** `None` counted as an omitted argument, and several optional parameters were missing.
- **Fix:** Versions installed in format 2 get corrected functions. A version records its dialect, because executors and
  clients run its top level again, and so an installed contract does not change its behavior at the format change.
  go.starlark.net's own test files were not run.
- **Cost:** A contract that relies on the old results needs a change at its next upgrade.
- **Tests:** `TestEdgeCasesAgreeWithStandardStarlark`, `TestVersionKeepsTheDialectOfItsInstallation`.
