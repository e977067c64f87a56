# Bundles lacked the approvals of later supersets

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A newcomer accepted two agreements and then bundled its machines. Its earlier collections answered
reads of the later one with `dependency_pending`.

**Cause.** Only `WriteUpdates` approved added dependencies.

**Fix.** `WriteBundles` approves them too.

**Cost.** None measured.

**Tests.** `TestBundleApprovesLaterSupersets`.
