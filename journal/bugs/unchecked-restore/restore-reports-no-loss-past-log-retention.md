# A restore printed "nothing is lost" for a shared collection whose missing blocks were deleted

**Found by** a model-run test of restores.

**How it showed.** With backups that were older than the log retention, the orderers never became ready.

**Cause.** The plan assumed that the other members hold every later block.

**Fix.** No member deletes a block that this company has not released, so its own retention bounds the age. The plan says so if a tier of a cluster has no younger report.

**Cost.** The collection stays lost at that company. The plan cannot ask the partners, so it also warns if they have deleted nothing yet.

**Test.** `TestRestoreNamesBackupsOlderThanTheLogRetention`.
