# A confirmed block was not durable

**Found by** three independent model-run tests of recovery.

**How it showed.** A maker recalled a lot and had the receipt. All nodes were killed 20 s later, and only the maker's restarted. Its
private collection then read the lot as released, and `cordon audit` omitted the recall and exited with 0. With two shards, collections
without the absent partner stopped.

**Cause.** A voter attested a block once its content was synced. The finalization, the commit record and the attestations reached the
store without a sync, and an idle orderer never synced again. Forming the finalization again needs the partners' votes.

**Fix.** A voter attests only after it has synced the commit, so an honest orderer of the company can prove every delivered block.
The vote log also syncs every other write within about a second.

The same change closes a gap of the audit, which reads the orderers' stores and relied on a wait of 1.5 s. A block with a receipt is
now in the stores of f+1 of them before the receipt exists, and the audit fails if one does not answer. The wait remains only for
blocks that have committed and have no receipt yet.

**Failed attempt.** Syncing every flush also worked, but would have added a sync per 256 KiB to a catch-up.

**Cost.** One more sync between a commit and its delivery. It was not timed by itself.

**Tests.** `TestAttestationFollowsSyncOfCommit` and `TestIdleOrdererSyncsItsDelivery` fail without the fix. The three original
reproducers and that of the audit pass. `TestAtomicWritesReachTheStoreTogether` counted unsynced batches after 2 s, and so relied
on the missing sync. It now counts them after 0.9 s, and also requires that the batch has both records.
