# An approval that had published its source was reported as not sent

- **Found by:** an independent model-run test of the clients.
- **Symptom:** An interrupted `contract approve` exited with "not sent", but the partner's `contract list` had the proposal.
- **Cause:** An error of the feed or of the confirmation, which follow the tentative approval, became a `NotSentError`.
- **Fix:** It is an `UnknownError`, and `Resolve` repeats the rest of the approval.
- **Cost:** None.
- **Test:** `TestApprovalIsUnknownAfterItsTentativeStep`.
