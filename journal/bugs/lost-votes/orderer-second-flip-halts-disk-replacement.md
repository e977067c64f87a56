# Two flipped bits on one orderer halted its cluster at the next disk replacement

- **Found by:** an independent model-run test of an earlier fix, before its release.
- **Symptom:** An orderer had an unread flipped bit in each of two segments. A peer's recovery read both, and the cluster halted for good.
- **Cause:** Damage within an hour of a repair quarantined the whole store, so a second orderer lost its votes.
- **Fix:** The first damage to each segment of bodies is always repaired by itself.
- **Cost:** One restart of the store per damaged segment. A repair within an hour of another keeps no copy of the store.
- **Test:** `TestFirstDamageToEachSegmentKeepsVotes` fails without the fix. The original script passes.
- **Elsewhere:** That test showed the same halt once with a shortened `.blob` file. See [its fix](damaged-table-discards-votes.md).
