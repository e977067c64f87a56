# Executors accepted an update that approved another key than theirs

**Found by.** An independent model-run test of the fixes to the operators' procedures.

**How it showed.** The upgrade was repeated from a restored directory. Every node took its second update, and the log got a key that no executor had.

**Cause.** Since the [first update's shares are not kept](rotation-undone-by-two-directory-backups.md), a later update only named the key epoch.

**Fix.** An executor's update has the company's approvals, and `apply` compares their public keys with the shares'.

**Cost.** Larger updates.

**Test.** `TestExecutorRefusesUpdateThatOnlyNamesAnotherKey`.
