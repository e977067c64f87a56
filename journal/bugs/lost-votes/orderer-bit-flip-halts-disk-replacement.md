# One flipped bit at an orderer halted its cluster at the next disk replacement

**Found by** an independent model-run test of storage faults.

**Symptom.** An emptied orderer fetched an old block from a peer with one unread flipped bit in it. The collection then halted, also after a restart.

**Cause.** The peer discarded its whole store, with its intact voting records. Two of four orderers then had none, so no recovery batch could commit.

**Fix.** An orderer now marks the delivered blocks whose bodies are lost, and rewrites the segment with the other bodies at their old offsets.
It keeps voting, serves no marked block, and fetches those with a second backfill.

Raising the log's first height past the damage would have needed less code. It was rejected, because it gives up all earlier blocks, which
several orderers may do at once. Damage to the key-value store, or to a body that is not delivered yet, still costs the whole store.

**Cost.** The repair scans all block records while the orderer is stopped, and holds one segment in memory.

**Tests.** `TestOrdererKeepsItsRecordsAfterLossOfSegment` and `TestOrderersWithDamagedBodiesKeepVotingWhileTheirPeerRecovers`. The case passes.
