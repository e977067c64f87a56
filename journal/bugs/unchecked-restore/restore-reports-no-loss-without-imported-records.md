# A restore printed "nothing is lost" although no store had a collection's imported records

**Found by** a model-run test of restores.

**How it showed.** The collection was created after the last backup. Its executors then waited for their genesis, and every read timed out.

**Cause.** The plan considered only the log, which holds no imported record.

**Fix.** The company directory has the roots of each genesis. If one is not empty, or is a join block's, and no executor of that shard reports the collection, the plan names the shard and the procedure that supplies the records.

**Cost.** A recovered directory lacks the roots, so the plan then names every such shard.

**Test.** `TestRestoreNamesImportedRecordsThatNoStoreHas`.
