# A trace showed a partner's recall of an invented lot as confirmed

- **Found by:** a model-written review of the [fix for recalls of another lot](trace-shows-recall-of-another-lot.md).
- **Symptom:** A supplier captured a recall of a pack with an invented lot. A company that had never held the pack showed it as `(recalled)`.
- **Cause:** A claim was marked only if a released lot refuted it. An unknown lot prevents that, so that a false released lot
  cannot refute the maker's recall.
- **Fix:** A claim that the contract neither confirms nor refutes is shown as `recalled; unconfirmed by the maker`, unless the maker captured it.
- **Cost:** A true recall of a lot outside the contract has that mark too, if only others have captured it.
- **Test:** `TestEventAttachesRecallOfAnotherLot`.
