# The vaccine example's `ApproveContracts` failed with a scoped profile

- **Found by:** an independent model-run test of the clients.
- **Symptom:** With `--scope maker+supplier-a:all`, it failed with `ErrNoCredential`, which cancelled the permitted approvals.
- **Cause:** `ListCollections` includes the dependencies that the profile only reads.
- **Fix:** It skips the collections without a credential.
- **Cost:** None.
- **Test:** `TestScopedProfileApprovesItsContracts`.
