# After `--new-key`, a newcomer could never join

**Found by** a model-run test of changes of members.

**How it showed.** The newcomer's key message was lost, and the members sent another key before any update. The log added it under the lost key.

**Cause.** A new key dropped only the approvals that an update had withheld. The first one was never issued, so the update had both, and the log orders the lower key epoch first.

**Fix.** A new key for an addition also drops the unissued approvals of that addition, and erases their keys.

**Cost.** None known.

**Test.** `TestNewKeyReplacesUnissuedApprovalOfAddition`.
