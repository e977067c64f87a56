# With slow disks, voters replaced every leader before it could commit

**Found by** an independent model-run test of the ordering.

**How it showed.** With every sync of a cluster's orderers delayed by 1 s, one put had no receipt after 60 s and 18 leader changes.

**Cause.** The leader timeout followed only the time from a vote to its notarization, which starts after the voter's sync. A new
term needs three syncs in sequence, and each commit reset the timeout's growth.

**Fix.** The timeout is at least 6 times the median of the voter's own last three syncs.

**Cost.** With syncs slower than 50 ms, a silent leader is replaced later, by up to 12 s.

**Sibling.** The first fix left the fixed 3 s timeout for a ready configuration change, and a second independent test showed that a key
rotation then stopped the collection. That timeout now includes the leader timeout and restarts with each term
(`TestChangeCommitsAlthoughBlockTakesLongerThanChangeTimeout`).

**Test.** `TestSlowDisksDoNotReplaceEveryLeader` fails without the fix, and the reproducer passes.
