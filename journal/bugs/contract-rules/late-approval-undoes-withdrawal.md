# A delayed approval undid a confirmed withdrawal

- **Found by:** an independent model-run test of contracts.
- **Symptom:** An approval ended unknown and was withdrawn. Its delayed copy then applied, and the partner installed the
  source.
- **Cause:** That of [the repeated approval](repeated-approval-rolls-back.md). A withdrawal also left no state, and
  could delete the contract's entry.
- **Fix:** The same. The manifest keeps each company's last 64 bases outside the entries, and the highest evicted one.
- **Cost:** Up to about 5 KiB of manifest per member.
- **Tests:** `TestDelayedApprovalChangesNothingAfterALaterOne`. The original script no longer delays the approval, only
  the read before it. A port that delays the approval in a TCP proxy failed without the fix, and passed with it and
  without the trigger, in one run each.
