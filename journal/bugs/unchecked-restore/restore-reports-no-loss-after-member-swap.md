# A restore printed "nothing is lost" although only a removed member had the missing blocks

**Found by** a model-run test of restores.

**How it showed.** A collection had added one member and removed its other founder since the backup. After the restore it answered at no member.

**Cause.** The plan assumed that the other members hold every later block, but an added member has none from before its addition.

**Fix.** The plan says so if an approved removal omits every other member of the recovered tip.

**Cost.** The blocks stay lost unless the removed member still serves them.

**Test.** `TestRestoreNamesBlocksThatOnlyRemovedMembersHave`.
