# One crash stopped a cluster during an executor's replacement

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** With the replacement ready and the last update not yet applied, a survivor was killed, and no
transaction got a receipt.

**Cause.** The survivors signed only with the old generation of shares and the replacement only with the new one.

**Fix.** From its confirmation to the update, a survivor signs each release with both shares. A last-row filter keeps
both, and combines whichever generation has a quorum. Switching the survivors earlier was rejected on paper: replies would
stop between the first survivor's update and the second's.

**Cost.** One more BLS signature and 50 bytes per release on a survivor, until a resharing is finished.

**Tests.** `TestReshareToleratesFaultBeforeLastUpdate`.
