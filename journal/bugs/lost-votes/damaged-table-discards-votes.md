# Damage to one key-value file cost an orderer its intact votes

- **Found by:** an independent model-run test of [an earlier fix](orderer-second-flip-halts-disk-replacement.md).
- **Symptom:** A peer's recovery read a damaged file. The orderer discarded its store, and the cluster halted with two orderers without votes.
- **Cause:** A quarantine kept nothing of an orderer's store.
- **Fix:** Two orderers without votes [now recover](two-restored-orderers-halt-partners.md). A quarantine also copies each voting record that
  is still readable, which makes the orderer a witness in such a recovery. The damaged store is opened read-only, so no compaction meets the damage.
- **Rejected:** Voting at once with the copied record. Its votes promised blocks, bodies and a checkpoint that the new store lacks.
- **Cost:** None beyond one read per collection. Damage to the record's own block, the manifest or the write-ahead log still loses the record,
  since a later version may be among the lost bytes.
- **Tests:** `TestDamagedKeyValueFileKeepsIntactVotes`, and `TestClusterRecoversFromLossOfMoreThanFVotingRecords` with one empty and two salvaged stores.
