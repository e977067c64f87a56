# `collection accept` refused a replaced orderer with a misleading error

- **Found by:** an independent model-run test of the escrow rules, before their release.
- **Symptom:** `--from` named an updated orderer that was replaced after the upgrade, and the error asked for an updated orderer.
- **Cause:** The refusal is intended, since a replacement's escrow secret restores no earlier update's keys. The error predated that rule.
- **Fix:** It asks for an orderer that was not replaced, or for the confirmation of the executors.
- **Cost:** None.
- **Test:** `TestTwoLostUpdatesKeepKeyOfNewCollection` checks the text, and fails without the fix. The original script passes.
