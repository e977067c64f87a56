# An approval from before the upgrade installed a contract with other built-in functions

- **Found by:** an independent model-run test of the upgrade, as a lead; a unit test reproduced it.
- **Symptom:** One member approved a source in format 1, and the other in format 2. The contract was installed with the
  corrected functions, in which `' a'.strip('')` has another value than the one that the first member tested.
- **Cause:** An approval names only the source, and the last one chose the dialect.
- **Fix:** An approval of format 1 is always outdated in format 2, as it already was for a source with new prefixes.
  Installing with the earlier dialect would instead differ from what the last member tested.
- **Cost:** A member repeats each approval that was pending at the upgrade.
- **Installed contracts** keep their functions. Their calls do get format 2's refusal of lossy JSON, which fails a call
  and never changes a value.
- **Tests:** `TestApprovalOfFormat1DoesNotCountForAnotherDialect`, `TestVersionKeepsTheDialectOfItsInstallation`.
