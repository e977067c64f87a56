# An endless record held a state transfer

- **Found by** an independent model-run test of the core.
- **Symptom:** One faulty executor answered each request after 700 ms with another MiB of one record. No write got a receipt for 167 s.
- **Cause:** Peers were compared only at the end of a record, which may have 192 MiB.
- **Fix:** Within a record, the peers get equal time, and each keeps its part. Discarding it would keep a large record from ever
  crossing a slow link. A peer whose copy was not used is avoided for ten times its wait. The history uses the same code.
- **The same mistake elsewhere:** After one failed chunk, a genesis or a snapshot came from one peer, however slow. That peer is now measured and
  replaced. The recovery of a damaged genesis table waited for an endless copy. It now ends 16 s after the first complete one, and doubles that at each attempt.
- **Cost:** A record that takes over 2 s may be fetched from every peer, and each part is held in memory.
- **Still open:** A faulty peer can delay its last 8 chunks by one timeout each, and can prolong a timeout by answering other collections.
  In `TestKnownBugFaultyPeerDelaysItsLastChunks`, an expected failure, it adds 5.6 s to a transfer of 0.24 s.
  In `TestKnownBugPeerProlongsTimeoutThroughOtherCollection` it adds 5.9 s to one of 2.4 s. No fix was tried for that: an honest peer's answer
  can wait as long behind the other collections' on a slow link.
- **Failed attempt:** The timeout was not restarted once every chunk had been requested, and the test still showed the delay.
  Asking an idle peer for second copies was not tried: a request cannot be canceled, so they would cross a slow link twice.
- **Tests:** `TestEndlessRecordGetsBoundedShareOfTransfer`, `TestChunkTransferLeavesSlowPeerAfterFailedPart` and
  `TestEndlessTableCopyDoesNotDelayGenesisRecovery` fail without the fix. The original script passes.
