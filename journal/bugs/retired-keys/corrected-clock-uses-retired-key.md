# After its clock was set back, a client encrypted to a retired key

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A gateway's clock was corrected by an hour. A put 5 s after a key rotation was sent under the old key first.
- **Cause:** The key's last confirmation was a wall time, which now lay in the future and covered every transaction.
- **Fix:** The monotonic clock orders transactions, confirmations and the orderers' reports. A lease or report ends when either
  clock says so.
- **Cost:** None measured.
- **Test:** `TestKeyValidityFollowsNoCorrectionOfTheClock`.
