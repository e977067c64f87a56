# After the switch to format 3, the last backup before it restored no site

**Found by** a model-run test of restores.

**How it showed.** `cordon company restore` refused every collection with `a restart needs format 3`, and no later backup existed.

**Cause.** A restart had to follow a block of format 3, but the backup's tip had format 2.

**Fix.** A restart after a block of format 2 has format 3 itself, once the company has approved that. A restart after format 3 keeps it, and the approved change to format 4 follows as usual.

**Rejected.** A format change in a block of its own before the restart would leave the abandoned block at that height valid.

**Cost.** Version 0.3.0 cannot read the block, which the command says.

**Tests.** `TestRestartAfterBlockOfFormat2HasFormat3`.
