# A refused approval removed the company's confirmed one

- **Found by:** an independent model-run test of format 2, before its release.
- **Symptom:** After an approval was refused for an outdated review, the company's earlier approval no longer counted.
- **Cause:** The SDK's tentative approval replaced the confirmed one before the refusal.
- **Fix:** A tentative approval is stored beside the confirmed one, which only the confirmation replaces. The promise
  checker's model, which had copied the defect, now expects that too.
- **Cost:** Up to two pending approvals per member and contract.
- **Tests:** `TestTentativeApprovalKeepsTheConfirmedOne`.
