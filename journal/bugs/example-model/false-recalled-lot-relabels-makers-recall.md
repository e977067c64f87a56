# A wrong scan made a trace attribute the maker's recall to another lot

- **Found by:** an independent model-run test of the clients.
- **Symptom:** One event of the maker recalled a pack, or its lot that the contract does not know, together with a second lot. A partner's
  event gave the pack that second lot. The trace then showed only `lot L is recalled; unconfirmed that the pack belongs to it`.
- **Cause:** Every event that names an unconfirmed recalled lot got that label, whatever else it names.
- **Fix:** The maker's event keeps the label `recalled` if it names the pack, a container of it or a confirmed lot, unless the contract has the pack's lot as released.
- **Cost:** None.
- **Test:** `TestEventAttachesRecallOfAnotherLot`.
