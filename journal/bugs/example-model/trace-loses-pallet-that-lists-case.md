# A scan of a pallet did not confirm a pack if it also listed the pack's case

- **Found by:** an independent model-run test of the previous fix. No release had the bug.
- **Symptom:** The trace omitted the damage to the pallet before that scan.
- **Cause:** Any case on the pallet at the time of the scan counted as brought back there.
- **Fix:** That needs an ADD after the pack seemed to leave the pallet.
- **Cost:** None measured.
- **Test:** `TestScanOfPackAndItsCaseConfirmsThePallet`.
