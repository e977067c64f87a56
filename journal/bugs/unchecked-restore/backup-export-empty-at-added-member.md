# `cordon backup export` wrote no record from an added member's first backup

**Found by** a model-run test of restores.

**How it showed.** The command exited with 0 and an empty file, although the backup held the joined state.

**Cause.** Before its first block, the executor reported position 0, and the records of a joined state keep their later positions.

**Fix.** The report has the join block's position. For a backup of v0.3.0, position 0 selects the state before the store's first block.

**Cost.** None.

**Test.** `TestOfflineScanFindsTheGenesisOfAnAddedMember`.
