# A state from before a rollback passed `collection upgrade`

**Found by** a model-run test of upgrades.

**How it showed.** A company rolled a node back, and later confirmed the states of its first attempt again. The irreversible approval of format 4 passed, although that node would stop at the format change.

**Cause.** The limit of 24 hours counted from the confirmation. A state had no time.

**Fix.** A state has the signed time of its writing, and the limit counts from that if it is earlier.

**Rejected.** Only refusing to renew an unchanged state misses one that is first confirmed late. A file's time does not survive a copy.

**Cost.** A filter or executor whose clock is a day behind must get the right time before the approval. A company directory of v0.3.0 refuses the new states, and the manual upgrades it first.
A rollback within the 24 hours still goes unnoticed.

**Test.** `TestFormatNeedsCurrentStateOfEveryNode`.
