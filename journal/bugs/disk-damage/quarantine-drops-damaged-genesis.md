# Two flipped bits made an executor drop all imported records

- **Found by:** an independent model-run test of an earlier fix, before its release.
- **Symptom:** Two executors had one flipped bit in each of two genesis tables, and the third lost its disk. The collection
  halted, although every chunk had an intact copy.
- **Cause:** Damage within an hour of a repair quarantined the whole store, and a quarantine keeps only an intact genesis.
- **Fix:** The first damage to each genesis table is always repaired by itself, so the table stays as salvage. The new test then
  showed that reading a chunk also read the next chunk's first record, and failed if that was damaged. It now stops at its last key.
- **Cost:** One restart of the store per damaged table. A repair within an hour of another keeps no copy of the store.
- **Test:** `TestSecondDamagedGenesisTableKeepsIntactChunks`. The original script passes.

## A quarantine for another cause

- **Cause:** It dropped a damaged or incomplete genesis, whose chunk list and bounds only the corrupt key-value store had.
- **Fix:** Two `chunks` files repeat them. A quarantine installs the tables that match the list, and keeps all others as salvage.
- **Cost:** Two small files per import.
- **Tests:** `TestQuarantineKeepsIntactChunksOfDamagedGenesis` and `TestSalvageInstallsIntactTablesOfIncompleteGenesis`.
