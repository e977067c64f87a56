# A partner's event made a trace refute the maker's recall

- **Found by:** a model-written review of the [fix for invented lots](trace-confirms-recall-of-invented-lot.md).
- **Symptom:** The maker recalled a pack by serial number, and a supplier's event gave that pack a released lot. A company without a
  record of the pack showed `unconfirmed recall; the lot is released`.
- **Cause:** An unconfirmed released lot refuted every claim, the maker's too.
- **Fix:** It refutes the maker's claim only if that names the lot.
- **Cost:** Such a company also shows a false recall by serial number as `recalled`, if a client of the maker captured it.
- **Test:** `TestEventAttachesRecallOfAnotherLot`. The original script passes.
