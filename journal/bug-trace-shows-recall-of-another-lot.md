# A member's event makes a trace show another lot's recall

- **Found by:** a model-written review of the trace.
- **Symptom:** A supplier captured an event that gave the maker's pack the number of a recalled lot. The maker's trace of
  that pack then showed the recall as confirmed, although the pack's own lot was released.
- **Cause:** `Trace` looks up the status of every lot that an event gives the pack, besides those that the contracts recorded.
- **Still open:** No fix was tried. Recorded lots could take precedence, but a company that never held the pack has no record,
  and a sender's false shipment record must not hide a true recall.
- **Test:** `TestKnownBugEventAttachesRecallOfAnotherLot` is an expected failure.
