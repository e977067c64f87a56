# A member's event makes a trace show another lot's recall

- **Found by:** a model-written review of the trace.
- **Symptom:** A supplier captured an event that gave the maker's pack the number of a recalled lot. The maker's trace of
  that pack then showed the recall as confirmed, although the pack's own lot was released.
- **Cause:** `Trace` looks up the status of every lot that an event gives the pack, besides those that the contracts recorded.
- **Fix:** Only the contracts' records, the argument and the maker's events confirm a lot, and a record of the maker overrides
  its events. The recall of any other lot stays in the trace, with that lot's number, as unconfirmed for the pack. Omitting
  it would let a sender's false shipment record hide a true recall.
- **Elsewhere:** The test reproduced three more forms. The trace trusted `shipment/` in collections where any client can write it.
  A recalled lot that an event named as a raw material looked like the pack's own. A false, released lot marked the maker's
  recall of a lot outside the contract as unconfirmed.
- **Cost:** A company that knows a pack's lot only from events of others than the maker must compare the lot with the label.
- **Test:** `TestEventAttachesRecallOfAnotherLot`.
