# A company directory from an old backup could update no node

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The directory was restored from its backup of before a key rotation. The nodes refused its updates, and
no command led on.

**Cause.** Approvals, descriptors and replaced keys existed for the company only in that directory.

**Fix.** `company recover` takes them from the configurations of f+1 orderers, which must agree.

**Cost.** One more command. It does not recover the list of clients, nor a key rotation that has not reached the
orderers.

**Tests.** `TestOldCompanyDirectoryRecoversFromOrderers`. `TestUpdateFromOldCompanyDirectoryIsRefused` covers the refusal.
