# After `recover`, the only orderer with a lost update refuses all updates

**Found by** an independent model-run test of the operator's tools.

**How it shows.** The company directory and the remaining updates of a key rotation are lost after at most f orderers have applied theirs.
Those refuse every update of the recovered directory, which lacks their approval.

**Cause.** `recover` refused orderers' files of different revisions, and took approvals only from f+1 equal files.

**Fix.** It takes the highest revision that f+1 orderers of one cluster have, and adds the approvals of all other files, which the company's
authority has signed. It keeps one key per epoch, and the latest seat. The orderer's error asks for its own file, which also works after a
recovery without it.

**Cost.** None.

**Tests.** `TestRecoveryAdoptsApprovalOfSingleOrderer` and `TestRecoveryAdoptsNoSecondKeyOfOneEpoch` fail without the fix.
