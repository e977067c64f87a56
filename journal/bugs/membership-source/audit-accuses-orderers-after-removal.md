# After a removal, the audit accused every honest orderer

**Found by** a model-run test of the operator's tools, on v0.3.0.

**Symptom.** Each orderer was named with `the certificate lacks a quorum`.

**Cause.** The approvers alone certify a removal, and the audit took them from the operator's files, which were older.

**Fix.** The audit takes the company's own signature from the block. A block that still needs later files, as after an addition, gives an error that says so, and no finding.

**Cost.** One faulty orderer can cause that error, which names it.

**Test.** `TestAuditWithFilesFromBeforeAChangeOfMembersAccusesNobody`.
