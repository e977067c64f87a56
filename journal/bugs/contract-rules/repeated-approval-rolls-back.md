# A repeated approval undid a later upgrade

- **Found by:** an independent model-run test of contracts.
- **Symptom:** An approval ended unknown and was repeated, and a corrected source was installed. A paused orderer then
  released the first copy, which installed the replaced source again.
- **Cause:** Each attempt has its own idempotency key, and an approval named no state that it was made for.
- **Fix:** The SDK first reads a position, and sends it as the approval's base. From format 2, executors refuse an
  approval whose base precedes an installation, or the base of an applied approval of the same company. Comparing bases,
  not the positions of execution, lets a withdrawal apply even if the delayed approval lands just before it.
- **Cost:** One more round trip for an approval that had no read before. Of two concurrent approvals of different
  sources by one company, one may be refused. `Resolve` of an approval whose read was unknown begins that approval anew.
- **Tests:** `TestDelayedApprovalChangesNothingAfterALaterOne`, `TestApprovalNamesThePositionAtWhichItBegan`. The
  original script no longer delays the approval, only the read before it. A port that delays the approval in a TCP proxy
  failed without the fix, and passed with it and without the trigger, in one run each.
